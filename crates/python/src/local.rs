//! Keeps a forked child away from what it has inherited.

use pyo3::PyResult;

use crate::errors::Error;

/// A child has none of its parent's threads, but has their locks as they were, and shares their sockets and epoll. So
/// it neither uses this value nor drops it.
pub struct Local<T> {
    pid: u32,
    value: Option<T>,
}

impl<T> Local<T> {
    pub fn new(value: T) -> Local<T> {
        Local { pid: std::process::id(), value: Some(value) }
    }

    pub fn get(&self) -> PyResult<&T> {
        let value = self.value.as_ref().filter(|_| self.pid == std::process::id());
        value.ok_or_else(|| {
            Error::new_err("this client works only in the process that made it: make a new one after a fork")
        })
    }
}

impl<T> Drop for Local<T> {
    fn drop(&mut self) {
        if self.pid != std::process::id() {
            std::mem::forget(self.value.take());
        }
    }
}

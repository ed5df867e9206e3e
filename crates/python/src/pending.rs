//! A future that a thread of Python's polls. Its waker writes to a pipe, on which that thread waits.

use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::future::{BoxFuture, FutureExt};
use pyo3::prelude::*;

use crate::local::Local;
use crate::worker::Condition;

/// Each takes two of the program's file descriptors. Any further threads that wait look again now and then.
const BELLS_MAX: usize = 64;
static BELLS: AtomicUsize = AtomicUsize::new(0);

#[pyclass(frozen)]
pub struct Pending(Local<Mutex<Waiting>>);

struct Waiting {
    /// It ends in a protobuf message, which is empty where there is nothing to tell.
    future: BoxFuture<'static, PyResult<Vec<u8>>>,
    condition: Condition,
    bell: Option<Arc<Bell>>,
}

impl Pending {
    /// `future` must need no runtime. If the client stops first, that is the outcome.
    pub fn new(condition: &Condition, future: impl Future<Output = PyResult<Vec<u8>>> + Send + 'static) -> Pending {
        let watched = condition.clone();
        Pending::unguarded(condition, async move {
            tokio::select! {
                biased;
                outcome = future => outcome,
                () = watched.await_stop() => watched.check().map(|()| Vec::new()),
            }
        })
    }

    /// For a future that itself ends when the client stops.
    pub fn unguarded(
        condition: &Condition,
        future: impl Future<Output = PyResult<Vec<u8>>> + Send + 'static,
    ) -> Pending {
        Pending(Local::new(Mutex::new(Waiting { future: future.boxed(), condition: condition.clone(), bell: None })))
    }
}

#[pymethods]
impl Pending {
    /// `None` until it has ended. It must not be called after that.
    fn poll(&self) -> PyResult<Option<Vec<u8>>> {
        let Waiting { future, bell, .. } = &mut *self.0.get()?.lock().unwrap();
        let mut poll = |waker: &Waker| future.poll_unpin(&mut Context::from_waker(waker));
        if bell.is_none() {
            if let Poll::Ready(outcome) = poll(Waker::noop()) {
                return outcome.map(Some);
            }
            *bell = Bell::new().map(Arc::new);
        }
        let Some(bell) = bell else { return Ok(None) };
        bell.silence()?;
        match poll(&bell.clone().into()) {
            Poll::Ready(outcome) => outcome.map(Some),
            Poll::Pending => Ok(None),
        }
    }

    /// It becomes readable when another poll is due.
    fn descriptor(&self) -> PyResult<Option<RawFd>> {
        Ok(self.0.get()?.lock().unwrap().bell.as_ref().map(|bell| bell.reader.as_raw_fd()))
    }

    fn take_warning(&self) -> PyResult<Option<String>> {
        Ok(self.0.get()?.lock().unwrap().condition.take_warning())
    }
}

/// It keeps both ends, so a write never raises SIGPIPE. The pipe holds one byte at most, so neither end blocks.
struct Bell {
    reader: PipeReader,
    writer: PipeWriter,
    is_ringing: Mutex<bool>,
}

impl Bell {
    fn new() -> Option<Bell> {
        let (reader, writer) = (BELLS.load(Ordering::Relaxed) < BELLS_MAX).then(io::pipe)?.ok()?;
        BELLS.fetch_add(1, Ordering::Relaxed);
        Some(Bell { reader, writer, is_ringing: Mutex::new(false) })
    }

    fn silence(&self) -> io::Result<()> {
        let mut is_ringing = self.is_ringing.lock().unwrap();
        if std::mem::take(&mut *is_ringing) { (&self.reader).read_exact(&mut [0]) } else { Ok(()) }
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Bell>) {
        let mut is_ringing = self.is_ringing.lock().unwrap();
        *is_ringing = *is_ringing || (&self.writer).write_all(&[0]).is_ok();
    }
}

impl Drop for Bell {
    fn drop(&mut self) {
        BELLS.fetch_sub(1, Ordering::Relaxed);
    }
}

//! The thread and runtime of one client. Clients share nothing, so a forked child can make its own.

use std::cell::OnceCell;
use std::sync::{Arc, Weak};
use std::{fmt, io, panic, thread};

use pyo3::{PyErr, PyResult};
use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;
use tracing::field::Field;
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Level, Metadata, Subscriber};

use crate::errors::Error;

thread_local! {
    /// Set on a worker's own thread.
    static OWN: OnceCell<Condition> = const { OnceCell::new() };
}

/// The thread ends when this is dropped.
pub struct Worker {
    /// A handle keeps two file descriptors open, so only the thread owns one.
    runtime: Weak<Handle>,
    pub condition: Condition,
}

#[derive(Clone, Default)]
pub struct Condition(watch::Sender<State>);

#[derive(Default)]
struct State {
    stop: Option<Stop>,
    /// The newest, until Python has logged it.
    warning: Option<String>,
}

#[derive(Clone)]
enum Stop {
    Closed(&'static str),
    Panicked(String),
}

impl Worker {
    pub fn start() -> io::Result<Worker> {
        let runtime = Builder::new_current_thread().enable_io().enable_time().build()?;
        let handle = Arc::new(runtime.handle().clone());
        let worker = Worker { runtime: Arc::downgrade(&handle), condition: Condition::default() };
        let condition = worker.condition.clone();
        thread::Builder::new().name("scree".into()).spawn(move || {
            OWN.with(|own| own.set(condition.clone())).ok();
            runtime.block_on(condition.await_stop());
            // A name may still be being looked up.
            runtime.shutdown_background();
            drop(handle);
        })?;
        Ok(worker)
    }

    pub fn runtime(&self) -> PyResult<Arc<Handle>> {
        self.condition.check()?;
        self.runtime.upgrade().ok_or_else(|| Error::new_err("the client is closed"))
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.condition.close("the client is closed");
    }
}

impl Condition {
    pub fn close(&self, words: &'static str) {
        self.stop(Stop::Closed(words));
    }

    pub fn is_closed(&self) -> bool {
        matches!(self.0.borrow().stop, Some(Stop::Closed(_)))
    }

    /// Fails once the worker has stopped.
    pub fn check(&self) -> PyResult<()> {
        self.0.borrow().stop.clone().map_or(Ok(()), |stop| Err(stop.into()))
    }

    /// It is also woken by each warning.
    pub async fn await_stop(&self) {
        self.0.subscribe().wait_for(|state| state.stop.is_some()).await.ok();
    }

    pub fn take_warning(&self) -> Option<String> {
        let mut warning = None;
        self.0.send_if_modified(|state| {
            warning = state.warning.take();
            false
        });
        warning
    }

    fn stop(&self, stop: Stop) {
        self.0.send_modify(|state| _ = state.stop.get_or_insert(stop));
    }
}

impl From<Stop> for PyErr {
    fn from(stop: Stop) -> PyErr {
        match stop {
            Stop::Closed(words) => Error::new_err(words),
            Stop::Panicked(words) => Error::new_err(format!("a bug has stopped this client: {words}")),
        }
    }
}

/// Both hooks belong to this library's own copy of Rust, and so leave other modules alone.
pub fn install_hooks() {
    tracing::subscriber::set_global_default(Warnings).ok();
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        print(panic);
        let Some(condition) = own_condition() else { return };
        condition.stop(Stop::Panicked(panic.to_string()));
        // The workspace's release profile cannot unwind, and would end the whole program once this returns.
        if cfg!(panic = "abort") {
            loop {
                thread::park();
            }
        }
    }));
}

fn own_condition() -> Option<Condition> {
    OWN.try_with(|own| own.get().cloned()).ok()?
}

/// Keeps the Rust client's warnings for Python's `logging`.
struct Warnings;

impl Subscriber for Warnings {
    fn enabled(&self, metadata: &Metadata) -> bool {
        metadata.is_event() && *metadata.level() <= Level::WARN && metadata.target().starts_with("scree_api")
    }

    fn event(&self, event: &Event) {
        let mut words = String::new();
        event.record(&mut |_: &Field, value: &dyn fmt::Debug| words += &format!("{value:?}"));
        if let Some(condition) = own_condition() {
            condition.0.send_modify(|state| state.warning = Some(words));
        }
    }

    fn new_span(&self, _: &Attributes) -> Id {
        unreachable!("no span is enabled")
    }

    fn record(&self, _: &Id, _: &Record) {}
    fn record_follows_from(&self, _: &Id, _: &Id) {}
    fn enter(&self, _: &Id) {}
    fn exit(&self, _: &Id) {}
}

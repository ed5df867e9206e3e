//! The Rust reader, for Python's.

use std::sync::Arc;

use prost::Message as _;
use pyo3::exceptions::{PyKeyError, PyStopIteration};
use pyo3::prelude::*;
use scree_api::Pulse;
use scree_api::v1::{LocateRequest, ReadRequest};
use tokio::sync::{Mutex, mpsc, oneshot, watch};
use tonic::Status;

use crate::connection::Connection;
use crate::errors::{Error, malformed, of_status};
use crate::inbox::{Command, Inbox, serve};
use crate::local::Local;
use crate::pending::Pending;
use crate::worker::Worker;

#[pyclass(frozen)]
pub struct Reader(Local<Running>);

struct Running {
    worker: Arc<Worker>,
    inbox: watch::Sender<Inbox>,
    /// They refer to the runtime's tasks, and so keep its file descriptors open. A close drops them.
    links: std::sync::Mutex<Option<Links>>,
}

#[derive(Clone)]
struct Links {
    /// It holds one command for each call that waits.
    commands: mpsc::UnboundedSender<Command>,
    pulse: Option<Arc<Mutex<Pulse>>>,
}

#[pymethods]
impl Reader {
    #[new]
    fn new(connection: &Connection, request: &[u8], start: Option<&[u8]>, wants_heartbeats: bool) -> PyResult<Reader> {
        let (worker, channel) = connection.parts()?;
        let runtime = worker.runtime()?;
        let reader = scree_api::Reader::new(channel, ReadRequest::decode(request).map_err(malformed)?);
        let start = start.map(LocateRequest::decode).transpose().map_err(malformed)?;
        let reader = start.into_iter().fold(reader, scree_api::Reader::starting);
        let pulse = wants_heartbeats.then(|| {
            let _context = runtime.enter();
            Arc::new(Mutex::new(reader.pulse()))
        });
        let (inbox, (commands, received)) = (watch::Sender::new(Inbox::default()), mpsc::unbounded_channel());
        runtime.spawn(serve(reader, inbox.clone(), received));
        Ok(Reader(Local::new(Running { worker, inbox, links: Some(Links { commands, pulse }).into() })))
    }

    /// Gives a `LocateResponse`, for a reader that has a `start`.
    fn locate(&self) -> PyResult<Pending> {
        self.0.get()?.order(Command::Locate, |answer| answer.unwrap_or_default().encode_to_vec())
    }

    /// A `ReadResponse` with the messages that are due next, if any have come. Each stays until it is deleted.
    fn peek(&self) -> PyResult<Option<Vec<u8>>> {
        let running = self.0.get()?;
        if running.worker.condition.is_closed() {
            return Err(PyStopIteration::new_err(()));
        }
        running.worker.condition.check()?;
        running.edit(|inbox| match (inbox.encode_portion(), &inbox.end) {
            (Some(portion), _) => Ok(Some(portion)),
            (None, Some(Ok(()))) => Err(PyStopIteration::new_err(())),
            (None, _) => inbox.end.take().transpose().map(|_| None).map_err(of_status),
        })
    }

    /// Takes the message at that position. Raises `KeyError` unless it is due now.
    fn __delitem__(&self, position: u64) -> PyResult<()> {
        let running = self.0.get()?;
        let is_taken = !running.worker.condition.is_closed() && running.edit(|inbox| inbox.take(position));
        is_taken.then_some(()).ok_or_else(|| PyKeyError::new_err(position))
    }

    /// Asks for more if that is needed, and ends when another `peek` is worth it.
    fn ask(&self) -> PyResult<Pending> {
        let running = self.0.get()?;
        let (mut changes, condition) = (running.inbox.subscribe(), running.worker.condition.clone());
        let links = running.links().ok();
        running.edit(|inbox| {
            if inbox.due().is_some() || inbox.end.is_some() {
                changes.mark_changed();
            } else if !std::mem::replace(&mut inbox.is_asked, true)
                && let Some(links) = links
            {
                links.commands.send(Command::Read).ok();
            }
        });
        Ok(Pending::unguarded(&running.worker.condition, async move {
            tokio::select! {
                _ = changes.changed() => {}
                () = condition.await_stop() => {}
            }
            Ok(Vec::new())
        }))
    }

    /// Ends what `ask` has returned so far.
    fn wake(&self) -> PyResult<()> {
        self.0.get()?.inbox.send_modify(|_| {});
        Ok(())
    }

    fn confirm(&self, name: String, position: u64) -> PyResult<Pending> {
        self.0.get()?.order(|outcome| Command::Confirm { name, position, outcome }, |()| Vec::new())
    }

    /// Its age is as of the poll that gives it.
    fn heartbeat(&self) -> PyResult<Pending> {
        let running @ Running { worker, .. } = self.0.get()?;
        let pulse = running.links()?.pulse.ok_or_else(|| Error::new_err("no heartbeats were asked for"))?;
        Ok(Pending::new(&worker.condition, async move {
            pulse.lock().await.next().await.map(|heartbeat| heartbeat.encode_to_vec()).map_err(of_status)
        }))
    }

    fn close(&self) {
        if let Ok(running) = self.0.get() {
            running.worker.condition.close("the reader is closed");
            running.links.lock().unwrap().take();
        }
    }

    /// Also if a bug has stopped it.
    #[getter]
    fn is_stopped(&self) -> PyResult<bool> {
        Ok(self.0.get()?.worker.condition.check().is_err())
    }

    /// The position and digest of the last message that was taken.
    #[getter]
    fn last(&self) -> PyResult<Option<(u64, Vec<u8>)>> {
        Ok(self.0.get()?.inbox.borrow().last.as_ref().map(|(message, _)| (message.position, message.digest.to_vec())))
    }

    #[getter]
    fn fencing_token(&self) -> PyResult<Option<String>> {
        let inbox = self.0.get()?.inbox.borrow();
        Ok(inbox.last.as_ref().map_or(&inbox.fencing_token, |(_, token)| token).clone())
    }
}

impl Running {
    fn order<T: Send + 'static>(
        &self,
        command: impl FnOnce(oneshot::Sender<Result<T, Status>>) -> Command,
        encode: fn(T) -> Vec<u8>,
    ) -> PyResult<Pending> {
        let (outcome, answer) = oneshot::channel();
        self.links()?.commands.send(command(outcome)).ok();
        Ok(Pending::new(&self.worker.condition, async move {
            // Without an answer, the worker has stopped, and that tells why.
            let Ok(outcome) = answer.await else { return std::future::pending().await };
            outcome.map(encode).map_err(of_status)
        }))
    }

    /// Fails once the worker has stopped.
    fn links(&self) -> PyResult<Links> {
        let links = self.links.lock().unwrap().clone();
        self.worker.condition.check().map(|()| links.expect("a close stops the worker first"))
    }

    /// It wakes nobody.
    fn edit<T>(&self, change: impl FnOnce(&mut Inbox) -> T) -> T {
        let mut outcome = None;
        self.inbox.send_if_modified(|inbox| {
            outcome = Some(change(inbox));
            false
        });
        outcome.expect("it has been called")
    }
}

//! The Rust producer, for Python's.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use prost::Message as _;
use pyo3::prelude::*;
use scree_api::v1::{Attributes, Bookmark};
use scree_api::{Draft, Options, ProducerError, Progress};

use crate::connection::Connection;
use crate::errors::{malformed, of_producer};
use crate::local::Local;
use crate::pending::Pending;
use crate::worker::Worker;

#[pyclass(frozen)]
pub struct Producer(Local<Running>);

struct Running {
    producer: scree_api::Producer,
    worker: Arc<Worker>,
}

#[pyclass(frozen)]
pub struct Ticket {
    #[pyo3(get)]
    seq: u64,
    /// With the position, once that has come.
    answer: Local<Mutex<(scree_api::Ticket, Option<u64>)>>,
}

#[pymethods]
impl Producer {
    /// Without `after`, the name must be new.
    #[new]
    fn new(
        connection: &Connection,
        name: String,
        after: Option<&[u8]>,
        unsaved_max: usize,
        unsaved_bytes_max: usize,
    ) -> PyResult<Producer> {
        let (worker, channel) = connection.parts()?;
        let runtime = worker.runtime()?;
        let options = Options {
            after: Bookmark::decode(after.unwrap_or_default()).map_err(malformed)?,
            must_be_new: after.is_none(),
            // A program that waits says so, by a flush.
            patience: Duration::MAX,
            unsaved_max,
            unsaved_bytes_max,
        };
        let producer = {
            let _context = runtime.enter();
            scree_api::Producer::with_options(channel, name, options)
        };
        // A producer that is forgotten rather than closed goes on until all is saved.
        let (mut progress, kept) = (producer.progress(), worker.clone());
        runtime.spawn(async move {
            while progress.changed().await.is_ok() {}
            drop(kept);
        });
        Ok(Producer(Local::new(Running { producer, worker })))
    }

    /// `None` if there is no room.
    fn try_send(&self, payload: &[u8], attributes: Option<&[u8]>) -> PyResult<Option<u64>> {
        self.0.get()?.give(payload, attributes, scree_api::Producer::try_send)
    }

    fn try_submit(&self, payload: &[u8], attributes: Option<&[u8]>) -> PyResult<Option<Ticket>> {
        let taken = self.0.get()?.give(payload, attributes, scree_api::Producer::try_submit)?;
        Ok(taken.map(|(seq, ticket)| Ticket { seq, answer: Local::new(Mutex::new((ticket, None))) }))
    }

    fn room(&self) -> PyResult<Pending> {
        let Running { producer, worker } = self.0.get()?;
        let room = producer.room();
        Ok(Pending::new(&worker.condition, async {
            room.await;
            Ok(Vec::new())
        }))
    }

    fn flush(&self, seq: Option<u64>) -> PyResult<Pending> {
        let Running { producer, worker } = self.0.get()?;
        let (flush, condition) = (producer.flush(seq), worker.condition.clone());
        Ok(Pending::new(&worker.condition, async move {
            match flush.await {
                Err(error @ ProducerError::Stopped) => condition.check().and(Err(of_producer(error))),
                outcome => outcome.map(|()| Vec::new()).map_err(of_producer),
            }
        }))
    }

    fn close(&self) {
        if let Ok(running) = self.0.get() {
            running.worker.condition.close("the producer is closed");
        }
    }

    #[getter]
    fn bookmark(&self) -> PyResult<Vec<u8>> {
        self.look(|progress| progress.bookmark.encode_to_vec())
    }

    #[getter]
    fn saved_through(&self) -> PyResult<u64> {
        self.look(|progress| progress.saved_through)
    }

    #[getter]
    fn receipt(&self) -> PyResult<Vec<u8>> {
        self.look(|progress| progress.receipt.to_vec())
    }

    #[getter]
    fn obstacle(&self) -> PyResult<Option<String>> {
        self.look(|progress| progress.obstacle.clone())
    }
}

impl Producer {
    fn look<T>(&self, part: impl FnOnce(&Progress) -> T) -> PyResult<T> {
        Ok(part(&self.0.get()?.producer.progress().borrow()))
    }
}

impl Running {
    fn give<T>(
        &self,
        payload: &[u8],
        attributes: Option<&[u8]>,
        give: impl FnOnce(&scree_api::Producer, Draft) -> Result<T, ProducerError>,
    ) -> PyResult<T> {
        let attributes = attributes.map(Attributes::decode).transpose().map_err(malformed)?.map(Box::new);
        let outcome = match self.worker.condition.check() {
            Ok(()) => give(&self.producer, Draft { payload: Bytes::copy_from_slice(payload), attributes }),
            Err(_) => Err(ProducerError::Stopped),
        };
        outcome.or_else(|error| match (error, self.producer.failure()) {
            (ProducerError::Stopped, None | Some(ProducerError::Stopped)) => {
                self.worker.condition.check().and(Err(of_producer(ProducerError::Stopped)))
            }
            (ProducerError::Stopped, Some(cause)) | (cause, _) => Err(of_producer(cause)),
        })
    }
}

#[pymethods]
impl Ticket {
    /// For after a flush.
    fn position(&self) -> PyResult<Option<u64>> {
        let (ticket, position) = &mut *self.answer.get()?.lock().unwrap();
        *position = position.or_else(|| ticket.try_saved()?.position);
        Ok(*position)
    }
}

//! What each client begins with.

use std::sync::{Arc, OnceLock};

use pyo3::prelude::*;
use scree_api::{Channel, Tls};

use crate::errors::{Error, Unreachable};
use crate::local::Local;
use crate::pending::Pending;
use crate::worker::Worker;

/// Enough for 200,000 messages of 1 KB a second over a round trip of 80 ms. A slow reader buffers as much.
const WINDOW_BYTES: u32 = 16 << 20;

#[pyclass(frozen)]
pub struct Connection(Local<(Arc<Worker>, Arc<OnceLock<Channel>>)>);

#[pymethods]
impl Connection {
    #[new]
    fn new() -> PyResult<Connection> {
        Ok(Connection(Local::new((Arc::new(Worker::start()?), Arc::default()))))
    }

    /// `tls` has the authority, the certificate and the key.
    fn open(&self, address: String, stream: String, tls: Option<[Vec<u8>; 3]>) -> PyResult<Pending> {
        let (worker, slot) = self.0.get()?.clone();
        let tls = tls.map(|[ca, certificate, key]| Tls { ca, certificate, key });
        let opening = worker.runtime()?.spawn(async move {
            let channel = scree_api::connect_with_window(&address, tls.as_ref(), WINDOW_BYTES).await;
            channel.map(|channel| _ = slot.set(channel.for_stream(&stream)))
        });
        Ok(Pending::new(&worker.condition, async {
            let outcome = opening.await.map_err(|error| Error::new_err(error.to_string()))?;
            outcome.map(|()| Vec::new()).map_err(|error| Unreachable::new_err(error.to_string()))
        }))
    }
}

impl Connection {
    pub fn parts(&self) -> PyResult<(Arc<Worker>, Channel)> {
        let (worker, channel) = self.0.get()?;
        Ok((worker.clone(), channel.get().cloned().ok_or_else(|| Error::new_err("the connection is not open"))?))
    }
}

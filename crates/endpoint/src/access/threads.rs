//! The threads behind one address.
//!
//! Each connection stays on one of them with all its calls. A request takes a few microseconds, so threads that share
//! their tasks spend more on waking each other than on the work.

use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use rand::seq::IndexedRandom;
use tokio::runtime::{Builder, Handle, Runtime};

/// Ten thousand producers then return within a few seconds of a failover.
const HANDSHAKE_THREADS_MAX: usize = 8;

/// They end when this is dropped.
pub(crate) struct Threads {
    serving: Vec<Runtime>,
    /// A crowd's handshakes take seconds, for which those who are in must not wait. Nor must it wait for them.
    handshakes: Option<Runtime>,
}

/// One for each thread that serves connections.
#[derive(Clone, Default)]
pub(crate) struct Handles(pub Arc<[Handle]>);

impl Threads {
    pub fn start(name: &str, count: usize, has_tls: bool) -> io::Result<Threads> {
        let spare_cores = std::thread::available_parallelism().map_or(1, NonZero::get).div_ceil(2);
        let handshake_threads = if has_tls { spare_cores.min(HANDSHAKE_THREADS_MAX) } else { 1 };
        let handshakes = (has_tls || count > 1).then(|| start_runtime("handshakes", handshake_threads));
        let serving = (0..count).map(|_| start_runtime(name, 1)).collect::<io::Result<_>>()?;
        Ok(Threads { serving, handshakes: handshakes.transpose()? })
    }

    pub fn first(&self) -> &Handle {
        self.serving[0].handle()
    }

    pub fn for_handshakes(&self) -> &Handle {
        self.handshakes.as_ref().map_or(self.first(), Runtime::handle)
    }

    pub fn handles(&self) -> Handles {
        Handles(self.serving.iter().map(|runtime| runtime.handle().clone()).collect())
    }
}

/// Only the workers, which start first, bear the name. Later threads are for work that blocks.
fn start_runtime(name: &str, count: usize) -> io::Result<Runtime> {
    let (name, started) = (name.to_owned(), AtomicUsize::new(0));
    let next_name = move || if started.fetch_add(1, Ordering::Relaxed) < count { &name } else { "blocking" }.to_owned();
    Builder::new_multi_thread().worker_threads(count).thread_name_fn(next_name).enable_all().build()
}

impl Handles {
    /// Not in turn, since a client that opens two connections would then always get the same for its busy one.
    pub fn draw(&self) -> Handle {
        self.0.choose(&mut rand::rng()).expect("there is a thread").clone()
    }
}

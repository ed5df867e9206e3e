//! What every node does to its own process before it starts.

mod advice;
mod log;
mod memory;
mod restart;
mod resumption;

use std::io::Read;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGXFSZ};

pub use self::advice::{advice_for, dedicate_thread};
pub use self::log::{
    await_log, flush as flush_log, is_log_behind, last_words, log_to_stderr, printable, say, write_in_background,
};
pub use self::memory::return_freed_memory;
pub use self::restart::start_again;
pub use self::resumption::Lookout;

/// Gets a byte for each SIGHUP from the very start, so that none is lost while a node is still reading its files.
static HANGUPS: OnceLock<UnixStream> = OnceLock::new();
/// Whether the next SIGTERM or SIGINT ends the process.
static ENDS_AT_ONCE: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(AtomicBool::new(true)));

/// Sets up logging, limits and signals. Call it once.
///
/// SIGTERM and SIGINT end the process at once with status 0. There is nothing to flush: a node promises only what it
/// has already synced, and one way of stopping means one way of recovering.
pub fn prepare() -> Result<()> {
    write_in_background()?;
    log_to_stderr();
    raise_file_limit()?;
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register_conditional_shutdown(signal, 0, ENDS_AT_ONCE.clone())?;
    }
    // A limit on file size then fails the write, like a full disk, instead of killing the node.
    signal_hook::flag::register(SIGXFSZ, Arc::default())?;
    let (hangups, handler) = UnixStream::pair()?;
    signal_hook::low_level::pipe::register(SIGHUP, handler)?;
    hangups.set_nonblocking(true)?;
    HANGUPS.get_or_init(|| hangups);
    Ok(())
}

/// Has the first SIGTERM or SIGINT end the process only once `farewell` has run, or `patience` has run out. A second
/// one still ends it at once.
pub fn before_termination(patience: Duration, farewell: impl FnOnce() + Send + 'static) -> Result<()> {
    let (mut signals, handler) = UnixStream::pair()?;
    for signal in [SIGTERM, SIGINT] {
        signal_hook::low_level::pipe::register(signal, handler.try_clone()?)?;
    }
    thread::Builder::new().name("farewell".into()).spawn(move || {
        signals.read_exact(&mut [0]).expect("its other end stays open");
        ENDS_AT_ONCE.store(true, Ordering::SeqCst);
        let timer = thread::Builder::new().spawn(move || {
            thread::sleep(patience);
            signal_hook::low_level::exit(0)
        });
        if timer.is_ok() {
            farewell();
            log::flush();
        }
        signal_hook::low_level::exit(0)
    })?;
    ENDS_AT_ONCE.store(false, Ordering::SeqCst);
    Ok(())
}

/// As far as the system allows. The usual 1,024 are soon taken by connections.
pub fn raise_file_limit() -> Result<()> {
    let files = getrlimit(Resource::Nofile);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?)
}

/// Readable after a SIGHUP, if the process has been prepared.
pub(crate) fn hangups() -> Option<&'static UnixStream> {
    HANGUPS.get()
}

/// Returns whether there has been one since the last call.
pub(crate) fn take_hangup() -> bool {
    hangups().is_some_and(|mut hangups| hangups.read(&mut [0; 64]).is_ok())
}

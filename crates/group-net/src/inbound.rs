//! Accepts the other members' connections, and reads their frames.

use std::collections::BTreeMap;
use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustls::{ServerConnection, Stream};
use scree_base::PublicKey;
use scree_group::FRAME_BYTES_MAX;
use scree_net::Tls;

use crate::{Arrival, Channel, GREETING, LogId, PATIENCE};

/// One more closes the oldest. So callers that say nothing cannot keep a member out. Four peers with eight logs
/// make 96 calls at once.
const HANDSHAKES_MAX: usize = 128;
/// A call for a log that is not open waits so many times for it, or the caller would make handshakes without pause.
const OPENING_CHECKS: u32 = 50;
const OPENING_CHECK_GAP: Duration = Duration::from_millis(20);
/// After an error, such as too many open files.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);
/// TLS asks for 4 KiB at a time, which would take dozens of system calls for one append.
const READ_BYTES: usize = 256 << 10;

/// While a frame of the bulk lane takes longer than this, the member hears as often that it moves.
const PART_GAP: Duration = Duration::from_millis(250);
/// One record of TLS.
const PART_BYTES: usize = 16 << 10;

type Deliver = Arc<dyn Fn(Arrival) + Send + Sync>;

pub struct Listener {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    /// Such a member calls again and again, and is worth one line in the log.
    has_met_other_version: AtomicBool,
    socket: TcpListener,
    tls: Arc<Tls>,
    table: Mutex<Table>,
    /// By key, over all logs.
    live_frames: Mutex<BTreeMap<[u8; 32], u64>>,
}

#[derive(Default)]
struct Table {
    logs: BTreeMap<LogId, Log>,
    /// Oldest first. Each key has at most one for each log and channel.
    callers: Vec<Caller>,
    is_closed: bool,
}

struct Log {
    keys: Vec<PublicKey>,
    deliver: Deliver,
}

/// Dropping it ends its thread.
struct Caller {
    socket: Arc<TcpStream>,
    identity: Option<(PublicKey, LogId, Channel)>,
}

struct Wire<'a>(BufReader<&'a TcpStream>);

impl Listener {
    pub fn start(socket: TcpListener, tls: Arc<Tls>) -> io::Result<Listener> {
        let (has_met_other_version, table, live_frames) = Default::default();
        let shared = Arc::new(Shared { has_met_other_version, socket, tls, table, live_frames });
        let accepting = shared.clone();
        let thread = thread::Builder::new().name("group-listen".into()).spawn(move || accepting.accept_all())?;
        Ok(Listener { shared, thread: Some(thread) })
    }

    pub fn open(&self, log: LogId, deliver: Deliver) {
        let earlier = self.shared.table().logs.insert(log, Log { keys: Vec::new(), deliver });
        assert!(earlier.is_none(), "a log has one transport");
    }

    pub fn admit_only(&self, log: LogId, keys: Vec<PublicKey>) {
        let mut table = self.shared.table();
        table.callers.retain(|caller| caller.identity.is_none_or(|(key, its, _)| its != log || keys.contains(&key)));
        table.logs.entry(log).and_modify(|log| log.keys = keys);
    }

    pub fn live_frames_from(&self, key: &PublicKey) -> u64 {
        self.shared.live_frames().get(&key.0).copied().unwrap_or(0)
    }

    pub fn close(&self, log: LogId) {
        self.admit_only(log, Vec::new());
        let closed = self.shared.table().logs.remove(&log);
        // Outside the lock, since `deliver` may own anything.
        drop(closed);
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.shared.table().is_closed = true;
        rustix::net::shutdown(&self.shared.socket, rustix::net::Shutdown::Both).ok();
        self.thread.take().map(JoinHandle::join);
        self.shared.table().callers.clear();
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.socket.shutdown(Shutdown::Both).ok();
    }
}

impl Table {
    fn remove(&mut self, socket: &Arc<TcpStream>) -> Option<Caller> {
        self.callers.extract_if(.., |caller| Arc::ptr_eq(&caller.socket, socket)).next()
    }

    /// `None` if the connection was closed, or its key retired, during the handshake.
    fn identify(&mut self, socket: &Arc<TcpStream>, key: PublicKey, log: LogId, channel: Channel) -> Option<Deliver> {
        let mut caller = self.remove(socket)?;
        let deliver = self.logs.get(&log).filter(|log| log.keys.contains(&key))?.deliver.clone();
        caller.identity = Some((key, log, channel));
        self.callers.retain(|earlier| earlier.identity != caller.identity);
        self.callers.push(caller);
        Some(deliver)
    }

    fn awaits_log(&self, socket: &Arc<TcpStream>, log: LogId) -> bool {
        self.logs.get(&log).is_none_or(|log| log.keys.is_empty())
            && self.callers.iter().any(|caller| Arc::ptr_eq(&caller.socket, socket))
    }
}

impl Shared {
    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().expect("no thread panics while it holds the table")
    }

    fn live_frames(&self) -> MutexGuard<'_, BTreeMap<[u8; 32], u64>> {
        self.live_frames.lock().expect("no thread panics while it counts")
    }

    fn accept_all(self: Arc<Shared>) {
        while !self.table().is_closed {
            if let Err(error) = self.clone().accept() {
                tracing::debug!(%error, "cannot accept a member's connection");
                thread::sleep(ACCEPT_PAUSE);
            }
        }
    }

    fn accept(self: Arc<Shared>) -> io::Result<()> {
        let (socket, address) = self.socket.accept()?;
        let (socket, mut table) = (Arc::new(socket), self.table());
        if table.callers.iter().filter(|caller| caller.identity.is_none()).count() == HANDSHAKES_MAX {
            table.callers.extract_if(.., |caller| caller.identity.is_none()).next();
        }
        table.callers.push(Caller { socket: socket.clone(), identity: None });
        drop(table);
        let serve = move || {
            let outcome = self.read_all(&socket);
            tracing::debug!(?outcome, %address, "a connection to the members' port has ended");
            let identity = self.table().remove(&socket).and_then(|caller| caller.identity);
            if let Some((key, log, Channel::Live)) = identity {
                let deliver = self.table().logs.get(&log).map(|log| log.deliver.clone());
                deliver.iter().for_each(|deliver| deliver(Arrival::Hangup(key)));
            }
        };
        thread::Builder::new().name("group-in".into()).spawn(serve).map(drop)
    }

    fn read_all(&self, socket: &Arc<TcpStream>) -> io::Result<()> {
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(PATIENCE))?;
        let keys: Vec<_> = self.table().logs.values().flat_map(|log| log.keys.clone()).collect();
        let config = self.tls.server_config(&keys).map(Arc::new);
        let mut connection = config.and_then(ServerConnection::new).map_err(io::Error::other)?;
        let mut wire = Wire(BufReader::with_capacity(READ_BYTES, socket));
        let mut stream = Stream::new(&mut connection, &mut wire);
        if read_array(&mut stream)? != GREETING {
            if !self.has_met_other_version.swap(true, Ordering::Relaxed) {
                tracing::warn!("a member speaks another version; it takes part once both run the same release");
            }
            return Err(io::Error::other("it speaks another protocol or version"));
        }
        let log = read_array(&mut stream)?;
        let channel = scree_base::decode(&read_array::<1>(&mut stream)?).map_err(io::Error::other)?;
        // A raw public key ends with the key itself.
        let key = stream.conn.peer_certificates().and_then(|chain| chain.first()?.last_chunk().copied());
        let key = PublicKey(key.ok_or(ErrorKind::PermissionDenied)?);
        for _ in (0..OPENING_CHECKS).take_while(|_| self.table().awaits_log(socket, log)) {
            thread::sleep(OPENING_CHECK_GAP);
        }
        let deliver = self.table().identify(socket, key, log, channel).ok_or(ErrorKind::PermissionDenied)?;
        socket.set_read_timeout(None)?;
        loop {
            let length = u32::from_le_bytes(read_array(&mut stream)?) as usize;
            if length > FRAME_BYTES_MAX {
                return Err(io::Error::other("its frame is too long"));
            }
            let (mut frame, mut told_at) = (Vec::with_capacity(length), Instant::now());
            while frame.len() < length {
                if channel == Channel::Bulk && told_at.elapsed() >= PART_GAP {
                    deliver(Arrival::Part(key));
                    told_at = Instant::now();
                }
                let part = PART_BYTES.min(length - frame.len());
                if (&mut stream).take(part as u64).read_to_end(&mut frame)? < part {
                    return Err(ErrorKind::UnexpectedEof.into());
                }
            }
            if channel == Channel::Live {
                *self.live_frames().entry(key.0).or_default() += 1;
            }
            let arrival = if channel == Channel::Gossip { Arrival::Gossip } else { Arrival::Frame };
            deliver(arrival(key, frame.into()));
        }
    }
}

impl Read for Wire<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for Wire<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.get_mut().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn read_array<const BYTES: usize>(stream: &mut impl Read) -> io::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    stream.read_exact(&mut bytes).map(|()| bytes)
}

//! One channel to one peer: a bounded queue, and a thread that dials and writes.

use std::io::{self, IoSlice, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::net::{RecvFlags, sockopt};
use rustls::Connection;
use scree_base::Rope;
use scree_group::Holder;
use scree_net::{BlackHoles, Tls, call, progress};

use crate::{Channel, GREETING, LogId, PATIENCE};

/// As much as a follower takes before it has synced. Frames beyond either bound are dropped.
const QUEUE_BYTES_MAX: usize = 64 << 20;
const QUEUE_FRAMES_MAX: usize = 1024;
/// On a narrow line, minutes of short frames can gather behind the appends.
const BULK_FRAMES_MAX: usize = 16 * QUEUE_FRAMES_MAX;
/// Well under an election timeout, so that a member that starts hears its leader first.
const DIAL_PERIOD: Duration = Duration::from_millis(40);
const DIAL_TIMEOUT: Duration = Duration::from_millis(250);
/// One in so many dials in a row waits for [`PATIENCE`], in case the round trip is longer than that.
const DIALS_PER_PATIENT_DIAL: u64 = 8;

/// Dropping it ends the thread.
pub struct Link {
    frames: SyncSender<Rope>,
    queued_bytes: Arc<AtomicUsize>,
}

struct Writer {
    tls: Arc<Tls>,
    own: SocketAddr,
    peer: Holder,
    log: LogId,
    channel: Channel,
    frames: Receiver<Rope>,
    queued_bytes: Arc<AtomicUsize>,
    is_dropped: bool,
    black_holes: BlackHoles<SocketAddr>,
    /// Since the last that was answered.
    dials: u64,
}

impl Link {
    pub fn start(tls: Arc<Tls>, own: SocketAddr, peer: Holder, log: LogId, channel: Channel) -> io::Result<Link> {
        let (sender, frames) =
            mpsc::sync_channel(if channel == Channel::Bulk { BULK_FRAMES_MAX } else { QUEUE_FRAMES_MAX });
        let link = Link { frames: sender, queued_bytes: Arc::default() };
        let writer = Writer {
            tls,
            own,
            peer,
            log,
            channel,
            frames,
            queued_bytes: link.queued_bytes.clone(),
            is_dropped: false,
            black_holes: BlackHoles::default(),
            dials: 0,
        };
        thread::Builder::new().name("group-out".into()).spawn(|| writer.run()).map(|_| link)
    }

    pub fn send(&self, frame: Rope) {
        let bytes = frame.len();
        if self.queued_bytes.fetch_add(bytes, Ordering::Relaxed) >= QUEUE_BYTES_MAX
            || self.frames.try_send(frame).is_err()
        {
            self.queued_bytes.fetch_sub(bytes, Ordering::Relaxed);
        }
    }
}

impl Writer {
    fn run(mut self) {
        while !self.is_dropped {
            let next_dial = Instant::now() + DIAL_PERIOD;
            if let Err(error) = self.dial_and_write() {
                tracing::debug!(%error, address = %self.peer.address, "no connection to a member");
            }
            while self.take(next_dial.saturating_duration_since(Instant::now())).is_some() {}
        }
    }

    fn dial_and_write(&mut self) -> io::Result<()> {
        let socket = self.dial()?;
        let outcome = self.write_all(&socket);
        self.black_holes.handle_end(self.peer.address, progress(&socket));
        outcome
    }

    fn dial(&mut self) -> io::Result<TcpStream> {
        self.dials += 1;
        let timeout = if self.dials.is_multiple_of(DIALS_PER_PATIENT_DIAL) { PATIENCE } else { DIAL_TIMEOUT };
        let address = self.peer.address;
        let socket = call(self.own, address, self.dials, self.black_holes.segment_bytes_max(address))?;
        poll(&mut [PollFd::new(&socket, PollFlags::OUT)], timeout.try_into().ok().as_ref())?;
        socket.take_error()?.map_or_else(|| socket.peer_addr(), Err)?;
        self.dials = 0;
        socket.set_nonblocking(false).map(|()| socket)
    }

    /// No write is timed. The kernel gives the connection up once nothing is acknowledged.
    fn write_all(&mut self, mut socket: &TcpStream) -> io::Result<()> {
        socket.set_read_timeout(Some(PATIENCE))?;
        sockopt::set_tcp_user_timeout(socket, PATIENCE.as_millis() as u32)?;
        let mut connection = self.tls.client(&[self.peer.key]).map_err(io::Error::other)?;
        connection.complete_io(&mut socket)?;
        if connection.is_handshaking() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        write(&mut connection, socket, [&scree_base::encode(&(GREETING, self.log, self.channel))[..]].into_iter())?;
        while !self.is_dropped {
            if let Some(frame) = self.take(DIAL_PERIOD) {
                let length = (frame.len() as u32).to_le_bytes();
                write(&mut connection, socket, [&length[..]].into_iter().chain(frame.strands()))?;
            } else if rustix::net::recv(socket, &mut [0], RecvFlags::DONTWAIT) != Err(Errno::WOULDBLOCK) {
                // An idle channel must notice that its peer has restarted, or a new leader's first append is lost.
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
        }
        Ok(())
    }

    fn take(&mut self, timeout: Duration) -> Option<Rope> {
        let taken = self.frames.recv_timeout(timeout);
        self.is_dropped = matches!(taken, Err(RecvTimeoutError::Disconnected));
        self.queued_bytes.fetch_sub(taken.as_ref().map_or(0, Rope::len), Ordering::Relaxed);
        taken.ok()
    }
}

fn write<'a>(
    connection: &mut Connection,
    mut socket: &TcpStream,
    parts: impl Iterator<Item = &'a [u8]>,
) -> io::Result<()> {
    let mut slices: Vec<IoSlice> = parts.map(IoSlice::new).collect();
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        let taken = connection.writer().write_vectored(rest)?;
        IoSlice::advance_slices(&mut rest, taken);
        while connection.wants_write() {
            match connection.write_tls(&mut socket) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
    }
    Ok(())
}

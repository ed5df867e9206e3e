//! Datagrams that wake nobody.
//!
//! Much of what a relay gets are confirmations and acknowledgements, which only cancel a timer. It loses nothing by reading
//! them when it next wakes, which is at that timer at the latest, if it learns when they came. So their sender
//! [marks](super::parity::Cut::is_quiet) them, and the kernel puts them into a second socket on the same port, which is
//! read in every turn. That takes no privilege. It is waited for only while a stream has a gap, which a late one may fill.
//!
//! Nothing depends on the mark being true: what is not read is not acknowledged, and comes again without it. The time that a
//! frame has waited [falls on the link that brought it](scree_mesh::Machine::handle_late_input), unless it is a confirmation.

use std::io::{self, IoSliceMut};
use std::net::UdpSocket;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use libc::{
    BPF_ABS, BPF_ADD, BPF_ALU, BPF_AND, BPF_B, BPF_DIV, BPF_JEQ, BPF_JMP, BPF_LD, BPF_LEN, BPF_LSH, BPF_MEM, BPF_MISC,
    BPF_MOD, BPF_RET, BPF_ST, BPF_SUB, BPF_TAX, BPF_X, sock_filter, sock_fprog,
};
use nix::sys::socket::{setsockopt, sockopt};
use quinn_udp::{RecvMeta, UdpSocketState};

use super::batch::{BATCH_BYTES_MAX, Batch};
use super::parity::{BYTES_PLACE, HEADER_BYTES, PIECES_PLACE, QUIET_MARK};
use crate::listen;

const SLOTS: usize = 4;
/// A node that finds more is being flooded or is short of time, and the socket might overflow while it sleeps.
const TURN_BYTES_MAX: usize = 512 << 10;
const BATCH_WEIGHT_BYTES_MIN: usize = TURN_BYTES_MAX / 32;
/// It then has all datagrams put into one socket for this long, so a flood gains little by pausing.
const FLOOD_ALERT: Duration = Duration::from_secs(30);
/// Likewise if the kernel has dropped any, which is asked this often. A few can fill a socket that is small, or that they
/// reach in many fragments, and those with a bad checksum take room and are never read.
const DROPS_CHECK_GAP: Duration = Duration::from_millis(100);
/// Likewise while the other socket has a backlog, which this one would overtake.
const BACKLOG_ALERT: Duration = Duration::from_secs(2);

/// Each turn: `poll` until it is dry, and `end_turn`.
pub(super) struct Quiet {
    pub udp: UdpSocket,
    state: UdpSocketState,
    prefix_bytes: usize,
    alert_until: Option<Instant>,
    /// The kernel's count, and when it is next asked for.
    drops: (u32, Instant),
    slots: Vec<u8>,
    metas: [RecvMeta; SLOTS],
    /// Of those.
    unheard: Range<usize>,
    /// In this turn.
    is_drained: bool,
    turn_bytes: usize,
    /// The last turn has left some behind.
    pub has_more: bool,
}

impl Batch<'_> {
    /// The kernel may have joined several datagrams. Their length is a multiple of a marked one's only if all are marked.
    pub fn is_quiet(self) -> bool {
        let Some(header) = self.bytes.first_chunk::<HEADER_BYTES>().filter(|it| it[PIECES_PLACE] > 0) else {
            return false;
        };
        let packet_bytes = usize::from(u16::from_le_bytes([header[BYTES_PLACE], header[BYTES_PLACE + 1]]));
        let piece_bytes = packet_bytes.div_ceil(header[PIECES_PLACE].into()).next_multiple_of(2);
        self.bytes.len().is_multiple_of(HEADER_BYTES + piece_bytes + QUIET_MARK.len())
    }
}

impl Quiet {
    /// Only processes of the same user can share the port from then on, and no node would: it binds before it shares.
    pub fn beside(loud: &UdpSocket, prefix_bytes: usize, buffer_bytes: usize) -> io::Result<Quiet> {
        setsockopt(loud, sockopt::ReusePort, &true)?;
        let udp = listen::shared_udp(loud.local_addr()?)?;
        steer(&udp, &by_mark(prefix_bytes))?;
        let state = UdpSocketState::new((&udp).into())?;
        state.set_recv_buffer_size((&udp).into(), buffer_bytes)?;
        let (alert_until, metas, unheard, is_drained, turn_bytes) = Default::default();
        let (drops, slots) = ((drops(&udp)?, Instant::now()), vec![0; SLOTS * BATCH_BYTES_MAX]);
        Ok(Quiet {
            udp,
            state,
            prefix_bytes,
            alert_until,
            drops,
            slots,
            metas,
            unheard,
            is_drained,
            turn_bytes,
            has_more: true,
        })
    }

    /// The next batch, unless it came after that time of the kernel's.
    pub fn poll(&mut self, until: Duration) -> Option<(&RecvMeta, &[u8])> {
        if self.unheard.is_empty() && !self.is_drained && self.turn_bytes < TURN_BYTES_MAX {
            let mut chunks = self.slots.chunks_mut(BATCH_BYTES_MAX);
            let mut slots: [_; SLOTS] =
                std::array::from_fn(|_| IoSliceMut::new(chunks.next().expect("it has so many")));
            let count = self.state.recv((&self.udp).into(), &mut slots, &mut self.metas).unwrap_or(0);
            (self.unheard, self.is_drained) = (0..count, count < SLOTS);
        }
        let slot =
            self.unheard.clone().next().filter(|&slot| self.metas[slot].timestamp.is_none_or(|at| at <= until))?;
        let meta = &self.metas[slot];
        (self.unheard.start, self.turn_bytes) = (slot + 1, self.turn_bytes + meta.len.max(BATCH_WEIGHT_BYTES_MIN));
        Some((meta, &self.slots[slot * BATCH_BYTES_MAX..][..meta.len]))
    }

    /// `has_backlog` is about the other socket.
    pub fn end_turn(&mut self, has_backlog: bool) -> io::Result<()> {
        (self.has_more, self.is_drained, self.turn_bytes) = (!self.is_drained, false, 0);
        let (now, (earlier_drops, check_at)) = (Instant::now(), self.drops);
        if now >= check_at {
            self.drops = (drops(&self.udp)?, now + DROPS_CHECK_GAP);
        }
        let is_flooded = self.has_more || self.drops.0 != earlier_drops;
        if let Some(time) = is_flooded.then_some(FLOOD_ALERT).or(has_backlog.then_some(BACKLOG_ALERT)) {
            let earlier = self.alert_until;
            self.alert_until = earlier.max(Some(now + time));
            if earlier.is_none() {
                steer(&self.udp, &[step(BPF_RET, 0)])?;
            }
        } else if self.alert_until.take_if(|until| *until <= now).is_some() {
            steer(&self.udp, &by_mark(self.prefix_bytes))?;
        }
        Ok(())
    }
}

#[expect(unsafe_code, reason = "no library offers SO_MEMINFO safely")]
fn drops(socket: &UdpSocket) -> io::Result<u32> {
    let mut counts = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let (at, mut length) = (counts.as_mut_ptr().cast(), size_of_val(&counts) as libc::socklen_t);
    // SAFETY: any bytes are valid integers, and the kernel writes `length` of them at most.
    match unsafe { libc::getsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_MEMINFO, at, &mut length) } {
        0 => Ok(counts[libc::SK_MEMINFO_DROPS as usize]),
        _ => Err(io::Error::last_os_error()),
    }
}

/// The program returns the socket's place in the order of binding.
fn steer(socket: &UdpSocket, program: &[sock_filter]) -> io::Result<()> {
    let program = sock_fprog { len: program.len() as u16, filter: program.as_ptr().cast_mut() };
    Ok(setsockopt(socket, sockopt::AttachReusePortCbpf, &program)?)
}

/// As [`Batch::is_quiet`]. A load beyond the end, or a division by zero, returns 0.
fn by_mark(prefix_bytes: usize) -> Vec<sock_filter> {
    let load = |place: usize| step(BPF_LD | BPF_B | BPF_ABS, (prefix_bytes + place) as u32);
    let (to_x, with_x) = (step(BPF_MISC | BPF_TAX, 0), |operation| step(BPF_ALU | operation | BPF_X, 0));
    let packet_bytes = [load(BYTES_PLACE + 1), step(BPF_ALU | BPF_LSH, 8), to_x, load(BYTES_PLACE), with_x(BPF_ADD)];
    let per_piece = [step(BPF_ST, 0), load(PIECES_PLACE), to_x, step(BPF_LD | BPF_MEM, 0)];
    let rounded_up = [with_x(BPF_ADD), step(BPF_ALU | BPF_SUB, 1), with_x(BPF_DIV)];
    let around_bytes = (prefix_bytes + HEADER_BYTES + QUIET_MARK.len()) as u32;
    let datagram_bytes = [step(BPF_ALU | BPF_ADD, around_bytes + 1), step(BPF_ALU | BPF_AND, !1), to_x];
    let is_multiple = [step(BPF_LD | BPF_LEN, 0), with_x(BPF_MOD), sock_filter { jf: 1, ..step(BPF_JMP | BPF_JEQ, 0) }];
    let places = [step(BPF_RET, 1), step(BPF_RET, 0)];
    [&packet_bytes[..], &per_piece, &rounded_up, &datagram_bytes, &is_multiple, &places].concat()
}

fn step(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}

//! Datagrams that wake nobody.
//!
//! Half of what a relay gets are confirmations and acknowledgements, which only cancel a timer. It loses nothing by
//! reading them when it next wakes, which is at that timer at the latest, if it learns when they came. So their sender
//! [marks](super::parity::Cut::is_quiet) them, and the kernel puts them into a second socket on the same port, which is
//! read in every turn and never waited for. That takes no privilege.
//!
//! Nothing depends on the mark being true: what is not read is not acknowledged, and comes again without it.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use libc::{
    BPF_ABS, BPF_ADD, BPF_ALU, BPF_AND, BPF_B, BPF_JEQ, BPF_JGT, BPF_JMP, BPF_LD, BPF_LEN, BPF_LSH, BPF_MISC, BPF_MOD,
    BPF_RET, BPF_TAX, BPF_X, sock_filter, sock_fprog,
};
use nix::sys::socket::{setsockopt, sockopt};
use quinn_udp::{RecvMeta, UdpSocketState};

use super::parity::{BYTES_PLACE, HEADER_BYTES, PIECES_PLACE, QUIET_MARK};
use crate::{Batch, listen};

/// Of a marked datagram with its copies. More wake the node all the same.
const BATCH_BYTES_MAX: usize = 1536;
const SLOTS: usize = 4;
/// A node that finds so many is being flooded or is short of time, and the socket might overflow while it sleeps.
const BATCHES_PER_TURN_MAX: usize = 32;
/// It then has all datagrams put into one socket again, for this long.
const ALERT_TIME: Duration = Duration::from_secs(2);

pub(super) struct Quiet {
    udp: UdpSocket,
    state: UdpSocketState,
    prefix_bytes: usize,
    alert_until: Option<Instant>,
    slots: Box<[[u8; BATCH_BYTES_MAX]; SLOTS]>,
    /// Oldest first.
    unheard: VecDeque<(RecvMeta, Vec<u8>)>,
    /// The last read has left some behind.
    pub has_more: bool,
}

impl Batch<'_> {
    /// The kernel may have joined several datagrams. Their length is a multiple of a marked one's only if all are marked.
    pub fn is_quiet(self) -> bool {
        let Some(header) = self.bytes.first_chunk::<HEADER_BYTES>() else { return false };
        let packet_bytes = usize::from(u16::from_le_bytes([header[BYTES_PLACE], header[BYTES_PLACE + 1]]));
        let marked_bytes = HEADER_BYTES + packet_bytes.next_multiple_of(2) + QUIET_MARK.len();
        header[PIECES_PLACE] == 1
            && self.bytes.len() <= BATCH_BYTES_MAX
            && self.bytes.len().is_multiple_of(marked_bytes)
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
        let (slots, unheard) = (Box::new([[0; BATCH_BYTES_MAX]; SLOTS]), VecDeque::new());
        Ok(Quiet { udp, state, prefix_bytes, alert_until: None, slots, unheard, has_more: true })
    }

    /// One turn's worth, for `poll`.
    pub fn read(&mut self) {
        self.has_more = true;
        while self.has_more && self.unheard.len() < BATCHES_PER_TURN_MAX {
            let (mut slots, mut metas) =
                (self.slots.each_mut().map(|it| IoSliceMut::new(it)), [RecvMeta::default(); SLOTS]);
            let count = self.state.recv((&self.udp).into(), &mut slots, &mut metas).unwrap_or(0);
            self.unheard
                .extend(slots.iter().zip(metas).take(count).map(|(slot, meta)| (meta, slot[..meta.len].into())));
            self.has_more = count == SLOTS;
        }
    }

    /// The next batch, unless it came after that time of the kernel's.
    pub fn poll(&mut self, until: Duration) -> Option<(RecvMeta, Vec<u8>)> {
        self.unheard.pop_front_if(|(meta, _)| meta.timestamp.is_none_or(|at| at <= until))
    }

    /// While the other socket `has_backlog`, what is in this one would overtake it.
    pub fn end_turn(&mut self, has_backlog: bool) -> io::Result<()> {
        if has_backlog || self.has_more {
            if self.alert_until.replace(Instant::now() + ALERT_TIME).is_none() {
                steer(&self.udp, &[step(BPF_RET, 0)])?;
            }
        } else if self.alert_until.take_if(|until| *until <= Instant::now()).is_some() {
            steer(&self.udp, &by_mark(self.prefix_bytes))?;
        }
        Ok(())
    }
}

/// The program returns the socket's place in the order of binding.
fn steer(socket: &UdpSocket, program: &[sock_filter]) -> io::Result<()> {
    let program = sock_fprog { len: program.len() as u16, filter: program.as_ptr().cast_mut() };
    Ok(setsockopt(socket, sockopt::AttachReusePortCbpf, &program)?)
}

/// As [`Batch::is_quiet`].
fn by_mark(prefix_bytes: usize) -> [sock_filter; 17] {
    let load = |place: usize| step(BPF_LD | BPF_B | BPF_ABS, (prefix_bytes + place) as u32);
    [
        step(BPF_LD | BPF_LEN, 0),
        sock_filter { jt: 14, ..step(BPF_JMP | BPF_JGT, BATCH_BYTES_MAX as u32) },
        load(PIECES_PLACE),
        sock_filter { jf: 12, ..step(BPF_JMP | BPF_JEQ, 1) },
        // A piece is the packet, filled up to an even length.
        load(BYTES_PLACE + 1),
        step(BPF_ALU | BPF_LSH, 8),
        step(BPF_MISC | BPF_TAX, 0),
        load(BYTES_PLACE),
        step(BPF_ALU | BPF_ADD | BPF_X, 0),
        step(BPF_ALU | BPF_ADD, 1 + (prefix_bytes + HEADER_BYTES + QUIET_MARK.len()) as u32),
        step(BPF_ALU | BPF_AND, !1),
        step(BPF_MISC | BPF_TAX, 0),
        step(BPF_LD | BPF_LEN, 0),
        step(BPF_ALU | BPF_MOD | BPF_X, 0),
        sock_filter { jf: 1, ..step(BPF_JMP | BPF_JEQ, 0) },
        step(BPF_RET, 1),
        step(BPF_RET, 0),
    ]
}

fn step(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}

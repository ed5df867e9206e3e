//! TCP connections between kernels, each way over the [`Pipe`] that the lab uses too.

use std::time::Duration;

use bytes::Bytes;
use scree_base::NodeId;
use scree_faults::{Dial, Link, Pipe};
use scree_net::{Cookie, Ready, SocketId};

use super::kernel::Stream;
use super::{Delivery, Event, Sockets, Woken};
use crate::agenda::Alarm;

pub(super) type End = (NodeId, SocketId);

/// What goes out from one end.
pub(super) struct Flow {
    pub peer: NodeId,
    phase: Phase,
    alarm: Alarm,
    is_closed: bool,
}

enum Phase {
    Dialling(Dial, Cookie),
    /// With the far end's socket.
    Open(SocketId, Box<Pipe<Piece>>),
}

pub(super) enum Piece {
    Data(Bytes),
    /// A close, a reset or a refusal.
    End,
}

impl Flow {
    fn new(peer: NodeId, phase: Phase) -> Flow {
        Flow { peer, phase, alarm: Alarm::default(), is_closed: false }
    }
}

impl Sockets {
    pub(super) fn dial(&mut self, now: Duration, end: End, peer: NodeId, cookie: Cookie) {
        let dial = Dial::new(now, self.wires.link([end.0, peer]));
        self.flows.insert(end, Flow::new(peer, Phase::Dialling(dial, cookie)));
        self.arm(now, end);
    }

    pub(super) fn write(&mut self, now: Duration, end: End, bytes: Bytes) {
        let count = bytes.len();
        self.change_pipe(now, end, |pipe, link| pipe.push(now, link, Piece::Data(bytes), count));
    }

    /// What the kernel already holds still goes out, ahead of the news that the connection is over.
    pub(super) fn close(&mut self, now: Duration, end: End) {
        self.change_pipe(now, end, |pipe, link| pipe.push(now, link, Piece::End, 0));
        self.note_closed(now, end);
    }

    pub(super) fn reset(&mut self, now: Duration, end: End) {
        self.send_reset(now, end);
        self.note_closed(now, end);
    }

    pub(super) fn advance(&mut self, now: Duration, end: End) {
        if !self.flows.get_mut(&end).is_some_and(|flow| flow.alarm.rings(now)) {
            return;
        }
        while let Some(&mut Flow { peer, ref mut phase, .. }) = self.flows.get_mut(&end) {
            let link = self.wires.link([end.0, peer]);
            match *phase {
                Phase::Dialling(ref mut dial, cookie) => {
                    if dial.poll(now, link) {
                        self.connect(now, end, peer, cookie);
                    }
                    break;
                }
                Phase::Open(far, ref mut pipe) => {
                    let Some(piece) = pipe.pop(now, link) else { break };
                    let delay = link.delay();
                    if let Piece::Data(bytes) = &piece {
                        self.schedule(now + delay, Event::Acknowledged(end, bytes.len()));
                    }
                    self.arrive(now, [end.0, peer], Delivery::Piece((peer, far), piece));
                }
            }
        }
        self.arm(now, end);
    }

    pub(super) fn deliver(&mut self, now: Duration, end @ (node, socket): End, piece: Piece) {
        let kernel = self.kernel(node).clone();
        let mut state = kernel.lock();
        let Some(stream) = state.streams.get_mut(&socket) else {
            // The writer has not heard that this end is gone, whose kernel tells it again.
            let phase = self.flows.get(&end).filter(|flow| flow.is_closed).map(|flow| &flow.phase);
            if matches!((piece, phase), (Piece::Data(_), Some(Phase::Open(_, pipe))) if pipe.is_empty()) {
                self.send_reset(now, end);
            }
            return;
        };
        match piece {
            Piece::Data(bytes) => stream.unread.push_back(bytes),
            Piece::End => stream.is_ended = true,
        }
        let news = match stream.caller.take() {
            None => Ready::Readable(socket),
            Some((caller, cookie)) if !stream.is_ended => Ready::Accepted(socket, caller, cookie),
            Some(_) => {
                state.streams.remove(&socket);
                return self.close(now, end);
            }
        };
        if !state.ready.contains(&news) {
            state.ready.push(news);
            self.woken.push(Woken::Node(node));
        }
    }

    pub(super) fn acknowledge(&mut self, (node, socket): End, bytes: usize) {
        let mut state = self.kernels[node.index()].lock();
        let Some(stream) = state.streams.get_mut(&socket) else { return };
        stream.unacknowledged_bytes -= bytes;
        let loss = self.flows.get(&(node, socket)).map_or(0.0, |flow| self.wires.link([node, flow.peer]).shape().loss);
        stream.progress.acknowledged_bytes += bytes as u64;
        stream.progress.resent_bytes += (bytes as f64 * loss) as u64;
        if std::mem::take(&mut stream.is_blocked) {
            state.ready.push(Ready::Writable(socket));
            self.woken.push(Woken::Node(node));
        }
    }

    fn connect(&mut self, now: Duration, end @ (node, socket): End, peer: NodeId, cookie: Cookie) {
        if !self.kernel(peer).lock().is_listening() {
            self.flows.remove(&end);
            return self.deliver(now, end, Piece::End);
        }
        let far = self.kernel(peer).lock().open(Stream { caller: Some((node, cookie)), ..Stream::default() });
        for (end, (peer, far)) in [(end, (peer, far)), ((peer, far), end)] {
            let pipe = Pipe::with_segments_of(self.segment_bytes());
            self.flows.insert(end, Flow::new(peer, Phase::Open(far, pipe.into())));
        }
        self.kernel(node).lock().ready.push(Ready::Writable(socket));
        self.woken.push(Woken::Node(node));
    }

    fn send_reset(&mut self, now: Duration, end: End) {
        self.change_pipe(now, end, |pipe, link| pipe.reset(now, link, Piece::End));
    }

    /// Once both ends have closed, each kernel resets the other.
    fn note_closed(&mut self, now: Duration, end: End) {
        let Some(flow) = self.flows.get_mut(&end) else { return };
        flow.is_closed = true;
        let far = match flow.phase {
            Phase::Dialling(..) => end,
            Phase::Open(far, _) => (flow.peer, far),
        };
        if self.flows[&far].is_closed {
            for end in [end, far] {
                self.send_reset(now, end);
                self.flows.remove(&end);
            }
        }
    }

    fn change_pipe(&mut self, now: Duration, end: End, change: impl FnOnce(&mut Pipe<Piece>, &mut Link)) {
        if let Some(Flow { peer, phase: Phase::Open(_, pipe), .. }) = self.flows.get_mut(&end) {
            change(pipe, self.wires.link([end.0, *peer]));
            self.arm(now, end);
        }
    }

    fn arm(&mut self, now: Duration, end: End) {
        let Some(flow) = self.flows.get_mut(&end) else { return };
        let due = match &flow.phase {
            Phase::Dialling(dial, _) => Some(dial.wake_at()),
            Phase::Open(_, pipe) => pipe.wake_at(self.wires.link([end.0, flow.peer])),
        };
        if let Some(at) = due.map(|due| due.max(now)).filter(|&at| flow.alarm.bring_forward(at)) {
            self.schedule(at, Event::FlowDue(end));
        }
    }
}

//! Finds out when a connection with [small segments](super::black_hole) could have larger ones again.
//!
//! The size is fixed by the handshake, so a further call tries the next one. It is an inquiry, filled up to one segment, and
//! the far end's kernel answers it by acknowledging. The connection is given up only for a size that has crossed.

use std::io::{self, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use nix::sys::socket::{getsockopt, sockopt};

use crate::tcp::black_hole::Segment;
use crate::tcp::info::progress;

/// Between tries. It doubles with each.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(128);
/// It starts anew for a link that has gone this long without needing a try.
const PAUSE_MEMORY: Duration = Duration::from_secs(30);
/// The pause after larger segments have crossed, but not come back. No call can try that way, so each try costs a stall.
const RELAPSE_PAUSE: Duration = Duration::from_secs(3600);
/// Between looks at a call that is under way.
const LOOK_GAP: Duration = Duration::from_millis(10);

/// For one neighbour.
pub(super) struct Regrowth {
    due_at: Instant,
    pause: Duration,
    probe: Option<Probe>,
    /// The largest that has crossed in this try.
    proven: Option<Segment>,
    /// What the link was last dialled again with, and when.
    grown: Option<(Segment, Instant)>,
}

struct Probe {
    stream: TcpStream,
    segment: Segment,
    /// Empty once it has been written.
    preamble: Vec<u8>,
    written_bytes: u64,
    deadline: Instant,
}

impl Regrowth {
    pub fn new(now: Instant) -> Regrowth {
        Regrowth { due_at: now + PAUSE_MIN, pause: PAUSE_MIN, probe: None, proven: None, grown: None }
    }

    /// A connection with such segments has stalled on its way back.
    pub fn handle_stalled_answers(&mut self, now: Instant, segment: Segment) {
        if self.grown.is_some_and(|(grown, at)| grown == segment && now < at + PAUSE_MAX) {
            *self = Regrowth { due_at: now + RELAPSE_PAUSE, ..Regrowth::new(now) };
        }
    }

    /// For each write with `present` segments. Returns the size to dial again with. `call` gives a call and its preamble.
    pub fn poll(
        &mut self,
        now: Instant,
        (present, patience): (Segment, Duration),
        call: impl FnOnce(Segment) -> io::Result<(TcpStream, Vec<u8>)>,
    ) -> Option<Segment> {
        if now > self.due_at + PAUSE_MEMORY {
            *self = Regrowth::new(now);
        }
        if now < self.due_at {
            return None;
        }
        self.due_at = now + LOOK_GAP;
        let next = match self.probe.as_mut().map(|probe| (probe.has_crossed(), probe.segment, probe.deadline)) {
            None => present.larger(),
            Some((true, segment, _)) => self.proven.insert(segment).larger(),
            Some((false, _, deadline)) if now < deadline => return None,
            Some((false, ..)) => None,
        };
        self.probe = next.and_then(|segment| {
            let (stream, preamble) = call(segment).ok()?;
            Some(Probe { stream, segment, preamble, written_bytes: 0, deadline: now + 2 * patience })
        });
        if self.probe.is_some() {
            return None;
        }
        self.pause = PAUSE_MAX.min(2 * self.pause);
        self.due_at = now + self.pause;
        self.proven.take().filter(|&proven| proven > present).inspect(|&larger| self.grown = Some((larger, now)))
    }
}

impl Probe {
    fn has_crossed(&mut self) -> bool {
        if !self.preamble.is_empty() && self.stream.peer_addr().is_ok() {
            let mut segment = std::mem::take(&mut self.preamble);
            segment.resize(segment.len().max(getsockopt(&self.stream, sockopt::TcpMaxSeg).unwrap_or(0) as usize), 0);
            self.written_bytes = self.stream.write(&segment).unwrap_or(0) as u64;
        }
        // The count includes one for the SYN.
        self.written_bytes > 0 && progress(&self.stream).acknowledged_bytes > self.written_bytes
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn segments_whose_answers_stall_are_not_tried_again_for_long() {
        let (listener, mut now) = (TcpListener::bind("127.0.0.1:0").unwrap(), Instant::now());
        let (mut regrowth, link) = (Regrowth::new(now), (Segment::FULL.smaller(1), RELAPSE_PAUSE));
        let call = |_| Ok((TcpStream::connect(listener.local_addr()?)?, vec![0]));
        while regrowth.poll(now, link, call) != Some(Segment::FULL) {
            std::thread::sleep(LOOK_GAP);
            now += PAUSE_MIN;
        }
        regrowth.handle_stalled_answers(now, Segment::FULL);
        let mut tries = 0;
        for _ in 0..RELAPSE_PAUSE.as_secs() {
            now += Duration::from_secs(1);
            regrowth.poll(now, link, |segment| call(segment).inspect(|_| tries += 1));
        }
        assert_eq!(tries, 1);
    }
}

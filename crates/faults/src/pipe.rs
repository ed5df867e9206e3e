//! A reliable connection over a bad link: what it holds, and when each write arrives.

use std::collections::VecDeque;
use std::time::Duration;

use crate::passage::{Backoff, Passage};
use crate::{Link, quic, tcp};

/// The most that the kernel lets a send buffer grow to by default.
pub const SEND_BUFFER_BYTES_MAX: usize = 4 << 20;

/// One direction of one connection. It carries writes of any type `T`, in order, and loses none unless it is reset.
///
/// `push`, then `pop` until it is dry, then sleep until `wake_at`. Always pass the same [`Link`].
#[derive(Debug)]
pub struct Pipe<T> {
    writes: VecDeque<Write<T>>,
    /// How many of `writes`, from the front, are on the wire.
    flying: usize,
    bytes: usize,
    /// Congestion control holds the next write back until then.
    paced_until: Duration,
    backoff: Option<Backoff>,
    early_segments: u32,
    protocol: Protocol,
    /// Nothing is sent a second time.
    is_reset: bool,
}

#[derive(Debug)]
enum Protocol {
    Tcp {
        /// Until the first loss, the window grows by what is sent.
        slow_start_bytes: Option<usize>,
    },
    Quic,
}

#[derive(Debug)]
struct Write<T> {
    item: T,
    bytes: usize,
    /// When it was pushed; once it is on the wire, when it set out.
    sent: Duration,
    arrives: Duration,
    /// A segment of it reaches the far end ahead of a lost one.
    early: bool,
}

/// A TCP connection.
impl<T> Default for Pipe<T> {
    fn default() -> Pipe<T> {
        Pipe {
            writes: VecDeque::new(),
            flying: 0,
            bytes: 0,
            paced_until: Duration::ZERO,
            backoff: None,
            early_segments: 0,
            protocol: Protocol::Tcp { slow_start_bytes: Some(tcp::FIRST_WINDOW_BYTES) },
            is_reset: false,
        }
    }
}

impl<T> Pipe<T> {
    pub fn over_quic() -> Pipe<T> {
        Pipe { protocol: Protocol::Quic, ..Pipe::default() }
    }

    /// A writer to a real socket would block while this is false.
    pub fn has_room(&self) -> bool {
        self.bytes < SEND_BUFFER_BYTES_MAX
    }

    pub fn queued_bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// At least this many segments have come ahead of a lost one, as the far end's kernel would tell.
    pub fn early_segments(&self) -> u32 {
        self.early_segments
    }

    pub fn push(&mut self, now: Duration, link: &mut Link, item: T, bytes: usize) {
        self.bytes += bytes;
        self.writes.push_back(Write { item, bytes, sent: now, arrives: Duration::MAX, early: false });
        self.transmit(now, link);
    }

    /// The writer's kernel drops what it holds. What has left the wire still arrives, and what the link had queued
    /// still takes its time. `notice` follows that once, and the link may lose it.
    pub fn reset(&mut self, now: Duration, link: &mut Link, notice: T) {
        self.transmit(now, link);
        let flying = self.writes.iter().take(self.flying);
        let departed = flying.take_while(|write| write.arrives <= now + link.delay()).count();
        if self.backoff.take().is_none() && departed < self.writes.len() {
            let waiting_bytes = self.writes.iter().skip(self.flying).map(|write| write.bytes).sum();
            let queue = link.busy_until.saturating_sub(now) + link.wire_time(waiting_bytes);
            let others_until = if departed < self.flying { now } else { link.busy_until };
            link.busy_until = others_until.max(now + queue.min(link.queue_max()));
        }
        self.keep_first(departed);
        (self.is_reset, self.paced_until) = (true, now);
        if !link.loses() {
            self.push(now, link, notice, 0);
        }
    }

    /// The next write that has reached the far end.
    pub fn pop(&mut self, now: Duration, link: &mut Link) -> Option<T> {
        loop {
            self.retry(now, link);
            self.transmit(now, link);
            let first = self.writes.front().filter(|first| self.flying > 0 && first.arrives <= now)?;
            if link.stayed_up(first.sent, now) {
                self.flying -= 1;
                self.bytes -= first.bytes;
                self.early_segments += u32::from(first.early);
                return self.writes.pop_front().map(|write| write.item);
            }
            if self.is_reset {
                self.keep_first(0);
                return None;
            }
            self.backoff = Some(Backoff::new(first.sent, self.protocol.first_timeout(link)));
            self.flying = 0;
        }
    }

    /// When `pop` next has something to do. A change of the link never brings that forward.
    pub fn wake_at(&self, link: &Link) -> Option<Duration> {
        let first = self.writes.front()?;
        Some(match self.backoff {
            Some(backoff) => backoff.retry_at,
            None if self.flying > 0 => first.arrives,
            None => self.paced_until.max(link.busy_until),
        })
    }

    fn keep_first(&mut self, count: usize) {
        self.bytes -= self.writes.drain(count..).map(|write| write.bytes).sum::<usize>();
        self.flying = count;
    }

    /// Only a retransmission can find out that the link is back. It goes alone, and the rest follows its answer.
    fn retry(&mut self, now: Duration, link: &mut Link) {
        while let Some(backoff) = self.backoff.take_if(|backoff| backoff.retry_at <= now) {
            if link.stayed_up(backoff.retry_at, now) {
                self.paced_until = backoff.retry_at + 2 * link.delay();
            } else {
                self.backoff = Some(backoff.doubled());
            }
        }
    }

    /// Times count from when the wire fell free, so a late call costs no capacity.
    fn transmit(&mut self, now: Duration, link: &mut Link) {
        let mut ahead_arrives = self.flying.checked_sub(1).map(|last| self.writes[last].arrives);
        while self.backoff.is_none()
            && let Some(write) = self.writes.get_mut(self.flying)
        {
            let sent = write.sent.max(self.paced_until).max(link.busy_until);
            if sent > now {
                return;
            }
            let passage = self.protocol.passage(link, write.bytes);
            link.busy_until = sent + link.wire_time(passage.wire_bytes);
            self.paced_until = sent + passage.pause;
            write.sent = sent;
            write.arrives = link.busy_until + link.delay() + passage.stall;
            let overtakes = ahead_arrives.replace(write.arrives).is_some_and(|ahead| ahead > write.arrives);
            write.early = passage.overtaken || overtakes && link.shape().loss > 0.0;
            self.flying += 1;
        }
    }
}

impl Protocol {
    fn passage(&mut self, link: &mut Link, bytes: usize) -> Passage {
        match self {
            Protocol::Tcp { slow_start_bytes } => tcp::passage(link, bytes, slow_start_bytes),
            Protocol::Quic => quic::passage(link, bytes),
        }
    }

    fn first_timeout(&self, link: &Link) -> Duration {
        match self {
            Protocol::Tcp { .. } => tcp::first_timeout(link),
            Protocol::Quic => quic::probe_timeout(link),
        }
    }
}

#[cfg(test)]
mod tests {
    use scree_base::NodeId;

    use super::*;
    use crate::tcp::SEGMENT_BYTES;
    use crate::{LinkChange, Shape};

    const fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    fn link(shape: Shape) -> Link {
        let mut link = Link::new(NodeId::SENDER, NodeId::RECEIVER, 1);
        link.apply(ms(0), LinkChange::Shape(Shape { delay_ms: 5.0, ..shape }));
        link
    }

    fn arrivals(pipe: &mut Pipe<u32>, link: &mut Link, until: Duration) -> Vec<(u32, Duration)> {
        let mut arrivals = Vec::new();
        while let Some(now) = pipe.wake_at(link).filter(|&now| now <= until) {
            arrivals.extend(std::iter::from_fn(|| pipe.pop(now, link)).map(|item| (item, now)));
        }
        arrivals
    }

    #[test]
    fn connections_share_the_capacity() {
        let mut link = link(Shape { mbit_s: Some(12.112), ..Shape::default() });
        let (mut first, mut second) = (Pipe::default(), Pipe::default());
        first.push(ms(0), &mut link, 1, 10 * SEGMENT_BYTES);
        second.push(ms(0), &mut link, 2, 10 * SEGMENT_BYTES);
        assert_eq!(arrivals(&mut first, &mut link, ms(99)), [(1, ms(15))]);
        assert_eq!(arrivals(&mut second, &mut link, ms(99)), [(2, ms(25))]);
    }

    #[test]
    fn after_an_outage_the_connection_idles_until_its_next_retry() {
        let (mut link, mut pipe) = (link(Shape::default()), Pipe::default());
        pipe.push(ms(0), &mut link, 1, 100);
        link.apply(ms(1), LinkChange::Down);
        assert_eq!(arrivals(&mut pipe, &mut link, ms(2000)), []);
        link.apply(ms(2000), LinkChange::Up);
        pipe.push(ms(2100), &mut link, 2, 100);
        let resumed = ms(210 + 420 + 840 + 1680 + 15);
        assert_eq!(arrivals(&mut pipe, &mut link, ms(9000)), [(1, resumed), (2, resumed)]);
    }

    #[test]
    fn a_reset_drops_all_but_the_queue_of_the_link() {
        let (mut link, mut pipe) = (link(Shape { mbit_s: Some(0.524288), ..Shape::default() }), Pipe::default());
        (1..30).for_each(|item| pipe.push(ms(0), &mut link, item, 128 << 10));
        pipe.reset(ms(500), &mut link, 0);
        let [(0, heard)] = arrivals(&mut pipe, &mut link, Duration::MAX)[..] else { panic!("only the reset arrives") };
        assert_eq!(heard.as_millis(), 500 + 1000 + 1 + 5);
    }

    #[test]
    fn a_reset_is_not_repeated_after_an_outage() {
        let (mut link, mut pipe) = (link(Shape::default()), Pipe::default());
        link.apply(ms(0), LinkChange::Down);
        pipe.push(ms(1), &mut link, 1, 100);
        pipe.reset(ms(2), &mut link, 0);
        link.apply(ms(3), LinkChange::Up);
        assert_eq!(arrivals(&mut pipe, &mut link, Duration::MAX), []);
    }

    #[test]
    fn loss_stalls_and_slows_but_keeps_the_order() {
        let (mut link, mut pipe) = (link(Shape { loss: 0.015, ..Shape::default() }), Pipe::default());
        (0..100).for_each(|item| pipe.push(ms(0), &mut link, item, 10 * SEGMENT_BYTES));
        let arrivals = arrivals(&mut pipe, &mut link, Duration::MAX);
        assert!(arrivals.iter().map(|arrival| arrival.0).eq(0..100));
        assert!(arrivals[99].1 >= ms(990));
        assert!(arrivals.windows(2).any(|pair| pair[1].1 - pair[0].1 > ms(20)));
    }
}

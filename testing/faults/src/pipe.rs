//! A reliable connection over a bad link: what it holds, and when each write arrives.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::line::{Admission, LINE_QUEUE_MAX, Way};
use crate::passage::{Backoff, Loss, Passage, REORDERING_MAX};
use crate::{Link, quic, tcp};

/// The most that the kernel lets a send buffer grow to by default.
pub const SEND_BUFFER_BYTES_MAX: usize = 4 << 20;
/// What a connection that has waited so long sends ahead of the others' backlog, at a time.
const TURN_BYTES: usize = 16 << 10;

/// One direction of one connection. It carries writes of any type `T`, in order, and loses none unless it is reset.
///
/// `push`, then `pop` until it is dry, then sleep until `wake_at`. Always pass the same [`Link`].
#[derive(Debug)]
pub struct Pipe<T> {
    writes: VecDeque<Write<T>>,
    /// How many of `writes`, from the front, are on the wire.
    flying: usize,
    /// How many of those have their place on the reader's line.
    landed: usize,
    /// The reader's line is full of this connection until then.
    landing_held_until: Duration,
    bytes: usize,
    /// Congestion control holds the next write back until then.
    paced_until: Duration,
    /// Its last write had the wire until then.
    sending_until: Duration,
    backoff: Option<Backoff>,
    protocol: Protocol,
    /// Nothing is sent a second time.
    is_reset: bool,
}

#[derive(Debug)]
enum Protocol {
    Tcp {
        segment_bytes: usize,
        /// Until the first loss, the window grows by what is sent.
        slow_start_bytes: Option<usize>,
    },
    /// With so many checks for each group.
    Quic(usize),
}

#[derive(Debug)]
struct Write<T> {
    item: T,
    bytes: usize,
    /// When it was pushed; once it is on the wire, when it set out.
    sent: Duration,
    wire_bytes: usize,
    /// When its last byte comes to the reader's line, if none is lost.
    reaches: Duration,
    arrives: Duration,
    loss: Option<Loss>,
}

/// A TCP connection.
impl<T> Default for Pipe<T> {
    fn default() -> Pipe<T> {
        Pipe::with_segments_of(tcp::SEGMENT_BYTES)
    }
}

impl<T> Pipe<T> {
    /// A TCP connection on a path whose packets are not Ethernet's.
    pub fn with_segments_of(segment_bytes: usize) -> Pipe<T> {
        Pipe {
            writes: VecDeque::new(),
            flying: 0,
            landed: 0,
            landing_held_until: Duration::ZERO,
            bytes: 0,
            paced_until: Duration::ZERO,
            sending_until: Duration::ZERO,
            backoff: None,
            protocol: Protocol::Tcp {
                segment_bytes,
                slow_start_bytes: Some(tcp::FIRST_WINDOW_SEGMENTS * segment_bytes),
            },
            is_reset: false,
        }
    }

    pub fn over_quic() -> Pipe<T> {
        Pipe { protocol: Protocol::Quic(0), ..Pipe::default() }
    }

    /// For what QUIC sends from now on.
    pub fn set_checks(&mut self, checks: usize) {
        if let Protocol::Quic(chosen) = &mut self.protocol {
            *chosen = checks;
        }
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

    pub fn push(&mut self, now: Duration, link: &mut Link, item: T, bytes: usize) {
        self.bytes += bytes;
        self.writes.push_back(Write {
            item,
            bytes,
            sent: now,
            wire_bytes: 0,
            reaches: now,
            arrives: Duration::MAX,
            loss: None,
        });
        self.transmit(now, link);
    }

    /// The writer's kernel drops what it holds. What has left the wire still arrives, and what the link had queued
    /// still takes its time. `notice` follows that once, and the link may lose it.
    pub fn reset(&mut self, now: Duration, link: &mut Link, notice: T) {
        self.transmit(now, link);
        let flying = self.writes.iter().take(if self.landing_held_until > now { self.landed } else { self.flying });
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
            let first = self.writes.front().filter(|first| self.landed > 0 && first.arrives <= now)?;
            if link.stayed_up(first.sent, now) {
                self.flying -= 1;
                self.landed -= 1;
                self.bytes -= first.bytes;
                return self.writes.pop_front().map(|write| write.item);
            }
            if self.is_reset {
                self.keep_first(0);
                return None;
            }
            self.backoff = Some(Backoff::new(first.sent, self.protocol.first_timeout(link)));
            (self.flying, self.landed) = (0, 0);
        }
    }

    /// When `pop` next has something to do. A `push` can bring that forward, and a change of the link never does.
    pub fn wake_at(&self, link: &Link) -> Option<Duration> {
        let first = self.writes.front()?;
        if let Some(backoff) = self.backoff {
            return Some(backoff.retry_at);
        }
        // Others share a line, so a write has to take its place there on time. So it has if it may reveal a loss.
        let reveals = || self.writes.range(self.latest_flying()).any(|write| write.loss.is_some());
        let must_set_out = self.flying == 0 || self.flying < self.writes.len() && (link.has_line() || reveals());
        let departure = must_set_out.then(|| self.paced_until.max(link.busy_until));
        [(self.landed > 0).then_some(first.arrives), self.next_landing(), departure].into_iter().flatten().min()
    }

    /// The writes whose losses the next one can reveal. With more lost in a row, the first waits for its timeout.
    fn latest_flying(&self) -> Range<usize> {
        self.flying.saturating_sub(REORDERING_MAX)..self.flying
    }

    fn keep_first(&mut self, count: usize) {
        self.bytes -= self.writes.drain(count..).map(|write| write.bytes).sum::<usize>();
        (self.flying, self.landed) = (count, self.landed.min(count));
    }

    /// Only a retransmission can find out that the link is back. It goes alone, and the rest follows its answer.
    fn retry(&mut self, now: Duration, link: &mut Link) {
        while let Some(backoff) = self.backoff.take_if(|backoff| backoff.retry_at <= now) {
            if link.stayed_up(backoff.retry_at, now) {
                self.paced_until = backoff.retry_at + link.round_trip();
            } else {
                self.backoff = Some(backoff.doubled());
            }
        }
    }

    /// Times count from when the wire fell free, so a late call costs no capacity. Another connection's backlog waits in
    /// its writer's kernel, so it holds a write up only for as long as the link's queue is. That is modelled only on
    /// long, wide links, where replies are many. On others a backlog can hold them up for longer than a real one would.
    fn transmit(&mut self, now: Duration, link: &mut Link) {
        let ahead = self.flying.checked_sub(1).map(|last| &self.writes[last]);
        let mut ahead_reaches = ahead.map_or(Duration::ZERO, |it| it.reaches);
        let mut turn_bytes =
            if link.busy_until > self.sending_until && link.is_long_and_wide() { TURN_BYTES } else { 0 };
        while self.backoff.is_none()
            && let Some(write) = self.writes.get_mut(self.flying)
        {
            let sent = write.sent.max(self.paced_until).max(link.busy_until);
            let has_turn = sent == link.busy_until && write.bytes <= turn_bytes && now >= write.sent + link.queue_max();
            if sent > now && !has_turn {
                break;
            }
            turn_bytes = turn_bytes.saturating_sub(write.bytes);
            let passage = self.protocol.passage(link, write.bytes);
            link.busy_until = sent + link.wire_time(passage.wire_bytes);
            self.sending_until = link.busy_until;
            let line = link.line(Way::Out).map(|line| line.admit_write(sent, passage.wire_bytes)).unwrap_or_default();
            self.paced_until = (sent + passage.pause).max(line.hold_until);
            (write.sent, write.wire_bytes, write.loss) = (sent, passage.wire_bytes, passage.loss);
            write.reaches = ahead_reaches.max(sent + line.wait + link.spread(write.wire_bytes) + link.draw_delay());
            write.arrives = write.reaches + passage.stall;
            write.risk_overflow(link, &self.protocol, &line);
            ahead_reaches = write.reaches;
            for earlier in self.writes.range_mut(self.latest_flying()) {
                if let Some(loss) = &mut earlier.loss {
                    earlier.arrives -= loss.pass(ahead_reaches - earlier.reaches, passage.delivered);
                }
            }
            self.flying += 1;
        }
        self.land(now, link);
    }

    /// A write's bytes cross the reader's line as they come, so an idle line adds nothing.
    fn land(&mut self, now: Duration, link: &mut Link) {
        while let Some(due) = self.next_landing() {
            if let Some(line) = link.line(Way::In) {
                if due > now {
                    return;
                }
                let write = &mut self.writes[self.landed];
                let wire_time = line.wire_time(write.wire_bytes);
                let start = write.reaches.saturating_sub(wire_time).max(self.landing_held_until);
                let admission = line.admit_write(start, write.wire_bytes);
                write.arrives += (start + admission.wait + wire_time).saturating_sub(write.reaches);
                write.risk_overflow(link, &self.protocol, &admission);
                self.landing_held_until = admission.hold_until;
            }
            self.landed += 1;
        }
    }

    fn next_landing(&self) -> Option<Duration> {
        (self.landed < self.flying).then(|| self.writes[self.landed].reaches.max(self.landing_held_until))
    }
}

impl<T> Write<T> {
    /// A full queue loses packets in a row, which parity does not mend. What is sent again waits there again.
    fn risk_overflow(&mut self, link: &mut Link, protocol: &Protocol, admission: &Admission) {
        if link.happens(admission.loss) {
            let is_alone = self.bytes <= tcp::SEGMENT_BYTES;
            self.arrives += LINE_QUEUE_MAX + if is_alone { protocol.first_timeout(link) } else { link.round_trip() };
        }
    }
}

impl Protocol {
    fn passage(&mut self, link: &mut Link, bytes: usize) -> Passage {
        match self {
            Protocol::Tcp { segment_bytes, slow_start_bytes } => {
                tcp::passage(link, bytes, *segment_bytes, slow_start_bytes)
            }
            Protocol::Quic(checks) => quic::passage(link, bytes, *checks),
        }
    }

    fn first_timeout(&self, link: &Link) -> Duration {
        match self {
            Protocol::Tcp { .. } => tcp::first_timeout(link),
            Protocol::Quic(_) => quic::probe_timeout(link),
        }
    }
}

#[cfg(test)]
mod tests {
    use scree_base::NodeId;

    use super::*;
    use crate::tcp::SEGMENT_BYTES;
    use crate::{Lines, LinkChange, Shape};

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
    fn a_backlog_holds_another_connections_small_writes_up_only_by_the_links_queue() {
        let mut link = link(Shape::default());
        link.reshape(ms(0), Shape { delay_ms: 20.0, mbit_s: Some(80.0), ..Shape::default() });
        let (mut bulk, mut replies) = (Pipe::default(), Pipe::default());
        (0..100).for_each(|_| bulk.push(ms(0), &mut link, (), 100_000));
        let mut arrived = 0;
        for now in (0..500).map(ms) {
            while bulk.pop(now, &mut link).is_some() {}
            replies.push(now, &mut link, (), 100);
            arrived += std::iter::from_fn(|| replies.pop(now, &mut link)).count();
        }
        assert!(arrived > 400, "{arrived} of 500");
    }

    #[test]
    fn jitter_is_drawn_for_each_write_and_keeps_the_order() {
        let (mut link, mut pipe) = (link(Shape { jitter_ms: 2.0, ..Shape::default() }), Pipe::default());
        let mut late = Vec::new();
        for item in 0..1000 {
            let sent = ms(10) * item;
            pipe.push(sent, &mut link, item, 100);
            late.push(arrivals(&mut pipe, &mut link, Duration::MAX)[0].1 - sent - ms(5));
        }
        late.sort();
        assert!([0, 250, 750, 999].map(|rank| (late[rank].as_micros() + 50) / 100) == [0, 5, 15, 20], "{late:?}");
        (0..100).for_each(|item| pipe.push(ms(20_000), &mut link, item, 100));
        assert!(arrivals(&mut pipe, &mut link, Duration::MAX).iter().map(|arrival| arrival.0).eq(0..100));
    }

    /// Links of 5 ms, to or from the sender, whose line carries a write of ten segments in a millisecond. Each write is
    /// a link's number, a time and a size. Returns each link's arrivals.
    fn through_a_line(way: Way, writes: &[(u32, Duration, usize)]) -> [Vec<Duration>; 3] {
        let lines = Lines::new(5);
        lines.set(NodeId::SENDER, Some(121.12));
        let mut wires = [0, 1, 2].map(NodeId::relay).map(|relay| {
            let (from, to) = if let Way::Out = way { (NodeId::SENDER, relay) } else { (relay, NodeId::SENDER) };
            let mut link = Link::new(from, to, 1).on(&lines);
            link.reshape(ms(0), Shape { delay_ms: 5.0, ..Shape::default() });
            (link, Pipe::default(), Vec::new())
        });
        let mut writes = writes.iter().peekable();
        loop {
            let wakes = wires.iter().filter_map(|(link, pipe, _)| pipe.wake_at(link));
            let Some(now) = wakes.chain(writes.peek().map(|write| write.1)).min() else { break };
            while let Some(&(number, _, bytes)) = writes.next_if(|write| write.1 <= now) {
                let (link, pipe, _) = &mut wires[number as usize];
                pipe.push(now, link, (), bytes);
            }
            for (link, pipe, arrivals) in &mut wires {
                arrivals.extend(std::iter::from_fn(|| pipe.pop(now, link)).map(|()| now));
            }
        }
        wires.map(|wire| wire.2)
    }

    #[test]
    fn links_queue_for_their_line_each_way() {
        for way in [Way::Out, Way::In] {
            let arrivals = through_a_line(way, &[0, 1, 2].map(|number| (number, ms(9), 10 * SEGMENT_BYTES)));
            assert_eq!(arrivals, [[ms(15)], [ms(16)], [ms(17)]]);
        }
    }

    #[test]
    fn a_full_line_is_shared_and_kept_busy_and_holds_others_up_by_its_queue() {
        let bulk = (0..2000).map(|turn| (turn / 1000, ms(9), 10 * SEGMENT_BYTES));
        let writes: Vec<_> = bulk.chain([(2, ms(1000), 100)]).collect();
        for way in [Way::Out, Way::In] {
            let [first, second, small] = through_a_line(way, &writes);
            assert!((ms(1900)..ms(2100)).contains(&first[999]) && (ms(2014)..ms(2100)).contains(&second[999]));
            assert!((ms(1045)..ms(1056)).contains(&small[0]), "{small:?}");
            assert!(first.windows(2).any(|pair| pair[1] - pair[0] > ms(50)), "nothing was lost");
        }
    }

    #[test]
    fn a_full_line_does_not_ration_small_writes_that_want_little_of_it() {
        let bulk = (0..2000).map(|turn| (turn / 1000, ms(9), 10 * SEGMENT_BYTES));
        let writes: Vec<_> = bulk.chain((0..200).map(|_| (2, ms(1000), 100))).collect();
        for way in [Way::Out, Way::In] {
            let [.., small] = through_a_line(way, &writes);
            let one_loss = small.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
            assert!(one_loss < ms(300) && small[199] - small[0] - one_loss < ms(10), "{small:?}");
        }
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

    /// Each write is a time, a size and whether its last packet is lost. Gives the first one's stall.
    fn stall(mut pipe: Pipe<u32>, writes: &[(u64, usize, bool)]) -> Duration {
        let (mut link, mut arrived) = (link(Shape::default()), Vec::new());
        for &(at, bytes, is_lost) in writes {
            arrived.extend(arrivals(&mut pipe, &mut link, ms(at)));
            link = (0..).map(lossy_link).find(|link| loses_only_the_tail(link, bytes, is_lost)).unwrap();
            pipe.push(ms(at), &mut link, 0, bytes);
        }
        arrived.extend(arrivals(&mut pipe, &mut link, Duration::MAX));
        assert_eq!(arrived.len(), writes.len());
        arrived[0].1 - ms(4)
    }

    /// Its round trip takes 8 ms.
    fn lossy_link(seed: u64) -> Link {
        let mut link = Link::new(NodeId::SENDER, NodeId::RECEIVER, seed);
        link.reshape(ms(0), Shape { delay_ms: 4.0, loss: 0.01, ..Shape::default() });
        link
    }

    /// Whether the next draws lose a write's last packet once, or nothing of it.
    fn loses_only_the_tail(link: &Link, bytes: usize, is_lost: bool) -> bool {
        let segments = bytes.div_ceil(SEGMENT_BYTES);
        let mut link = link.clone();
        (0..segments + 8).all(|draw| link.loses() == (is_lost && draw == segments - 1))
    }

    #[test]
    fn later_writes_reveal_a_lost_small_write() {
        let after = |times: &[u64]| {
            let later = times.iter().map(|&at| (at, 300, false));
            stall(Pipe::default(), &[(0, 300, true)].into_iter().chain(later).collect::<Vec<_>>())
        };
        assert_eq!(after(&[1, 2, 3, 4]), ms(3 + 10));
        assert_eq!(after(&[1]), ms(6 + 10), "one may only have been reordered");
        assert_eq!(after(&[40, 80]), ms(40 + 10));
        assert_eq!(after(&[500]), ms(206 + 10));
    }

    #[test]
    fn a_lost_write_reveals_nothing() {
        let writes = [(0, 300, true), (20, 300, true), (40, 300, false)];
        assert_eq!(stall(Pipe::default(), &writes), ms(40 + 10));
        assert_eq!(stall(Pipe::default(), &writes[..2]), ms(206 + 10));
    }

    #[test]
    fn a_lost_tail_waits_for_the_next_write_or_a_timeout() {
        assert_eq!(stall(Pipe::default(), &[(0, 4000, true), (40, 4000, false)]), ms(40 + 10));
        assert_eq!(stall(Pipe::default(), &[(0, 4000, true), (500, 4000, false)]), ms(214 + 10));
    }

    #[test]
    fn a_write_that_was_held_back_reveals_a_loss_when_it_sets_out() {
        let stall = stall(Pipe::default(), &[(0, 60_000, true), (0, 4000, false)]);
        assert_eq!(stall.as_millis(), 27 + 10);
    }

    #[test]
    fn over_quic_a_loss_waits_for_the_next_write_or_a_probe() {
        for bytes in [300, 2000] {
            assert_eq!(stall(Pipe::over_quic(), &[(0, bytes, true), (5, 300, false)]), ms(5 + 9));
            assert_eq!(stall(Pipe::over_quic(), &[(0, bytes, true), (500, 300, false)]), ms(37 + 9));
        }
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

//! Shares the thread among the connections of one transport.
//!
//! A bound on bytes is no bound on time, since a peer chooses what its bytes cost. So each connection is charged the
//! time that it takes, and pays that off with the frames that it brings. Those that owe least go first, and a turn ends
//! once unpaid time and strangers have taken a millisecond of it. The rest wait for the next, which follows at once:
//! nobody is cut off for time, and nobody is slowed down while the thread has any to spare.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use scree_base::Meter;

use crate::{SocketId, System};

const UNPAID_TIME_PER_TURN: Duration = Duration::from_millis(1);
/// A turn also gets this part of the time since the last. After a pause all are heard before any timeout is judged.
const CATCH_UP_ONE_IN: u32 = 4;
const CATCH_UP_MAX: Duration = Duration::from_millis(50);
/// What a byte of a frame pays for. To fill the thread at this price takes 1 Gbit/s.
const TIME_PER_BYTE: Duration = Duration::from_nanos(8);
/// For what follows outside the turn, or on another thread: the machine's look at a frame, and the writing of answers.
const TIME_PER_FRAME: Duration = Duration::from_micros(1);
const TIME_PER_VISIT: Duration = Duration::from_micros(10);
/// A stranger owes this part of its time whatever it brings, so that strangers take turns.
const STRANGER_OWES_ONE_IN: u32 = 64;
/// Or a debt could be shed by calling anew.
const FIRST_DEBT: Duration = Duration::from_millis(5);
/// A half-life about as long as it takes to hear all of an endpoint's connections at their dearest.
const DEBT_MEMORY_S: f64 = 1.0 / std::f64::consts::LN_2;

pub(crate) struct Turns {
    system: System,
    /// In seconds, of each open socket.
    debts: BTreeMap<SocketId, Meter<Instant>>,
    /// Unpaid time that was taken since a socket's last visit, and is charged at its next.
    arrears: BTreeMap<SocketId, Duration>,
    waiting: BTreeSet<SocketId>,
    /// Of this turn, with the next at the end.
    queue: Vec<SocketId>,
    began: Instant,
    unpaid_time_left: Duration,
    /// As of the last charge.
    thread_time: Duration,
    /// What the next charge covers beside the time since then. It may be more than a young thread has had in all.
    backdated: Duration,
}

impl Turns {
    pub fn new(system: System) -> Turns {
        let (debts, arrears, waiting, queue, unpaid_time_left, thread_time, backdated) = Default::default();
        Turns { debts, arrears, waiting, queue, began: system.now(), system, unpaid_time_left, thread_time, backdated }
    }

    pub fn add(&mut self, now: Instant, socket: SocketId) {
        self.debts.entry(socket).or_default().add(now, DEBT_MEMORY_S, FIRST_DEBT.as_secs_f64());
    }

    pub fn remove(&mut self, socket: SocketId) {
        self.debts.remove(&socket);
        self.arrears.remove(&socket);
        self.waiting.remove(&socket);
        self.queue.retain(|&queued| queued != socket);
    }

    /// The socket has something to say.
    pub fn wake(&mut self, socket: SocketId) {
        self.waiting.extend(self.debts.contains_key(&socket).then_some(socket));
    }

    pub fn next_at(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then(|| self.system.now())
    }

    /// Those that owe most come first.
    pub fn waiting(&self, now: Instant) -> Vec<SocketId> {
        let mut waiting = Vec::from_iter(self.waiting.iter().copied());
        // The bits of a float that is not negative sort as the float does.
        waiting.sort_by_cached_key(|socket| std::cmp::Reverse(self.debts[socket].get(now, DEBT_MEMORY_S).to_bits()));
        waiting
    }

    pub fn begin(&mut self, now: Instant) {
        let pause = now - std::mem::replace(&mut self.began, now);
        self.unpaid_time_left = UNPAID_TIME_PER_TURN + CATCH_UP_MAX.min(pause / CATCH_UP_ONE_IN);
        self.queue = self.waiting(now);
        self.waiting.clear();
    }

    /// The next socket to read. Call `charge` when that is done.
    pub fn poll(&mut self) -> Option<SocketId> {
        if self.is_over() {
            self.waiting.extend(self.queue.drain(..));
        }
        let socket = self.queue.pop()?;
        let owed = TIME_PER_VISIT + self.arrears.remove(&socket).unwrap_or_default();
        (self.thread_time, self.backdated) = (self.system.thread_time(), owed);
        Some(socket)
    }

    /// The next charge also covers this time, which was taken before the visit.
    pub fn backdate(&mut self, time: Duration) {
        self.backdated += time;
    }

    /// For the time since `poll` or the last charge, which has brought these frames.
    pub fn charge(&mut self, socket: SocketId, frames: &[Bytes], is_kept: bool) {
        let before = std::mem::replace(&mut self.thread_time, self.system.thread_time());
        let bytes = frames.iter().map(Bytes::len).sum();
        let time = self.thread_time.saturating_sub(before) + std::mem::take(&mut self.backdated);
        self.book(socket, time + TIME_PER_FRAME * frames.len() as u32, bytes, is_kept);
    }

    /// For sending, outside the turn. The bytes pay as those of a frame do.
    pub fn charge_later(&mut self, socket: SocketId, time: Duration, bytes: usize) {
        *self.arrears.entry(socket).or_default() += time.saturating_sub(TIME_PER_BYTE * bytes as u32);
    }

    pub fn is_over(&self) -> bool {
        self.unpaid_time_left.is_zero()
    }

    fn book(&mut self, socket: SocketId, time: Duration, bytes: usize, is_kept: bool) {
        let worth = TIME_PER_BYTE * bytes as u32;
        let (paid, of_turn) = match is_kept {
            true => (worth, time.saturating_sub(worth)),
            false => (worth.min(time - time / STRANGER_OWES_ONE_IN), time),
        };
        self.unpaid_time_left = self.unpaid_time_left.saturating_sub(of_turn);
        if let Some(debt) = self.debts.get_mut(&socket) {
            debt.add(self.began, DEBT_MEMORY_S, time.as_secs_f64() - paid.as_secs_f64());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STREAM: SocketId = SocketId(1000);
    const REPORTS: SocketId = SocketId(1001);

    /// All of them always have something to say. Returns how often each of the two was heard in 10 s.
    fn heard_beside(wasters: usize, calls_anew: bool, is_kept: bool) -> [usize; 2] {
        let (mut turns, mut heard) = (Turns::new(System::default()), [0; 2]);
        let (start, sockets) = (turns.began, || (0..wasters).map(SocketId).chain([STREAM, REPORTS]));
        sockets().for_each(|socket| turns.add(start, socket));
        let mut now = start;
        while now < start + Duration::from_secs(10) {
            sockets().for_each(|socket| turns.wake(socket));
            turns.begin(now);
            while let Some(socket) = turns.poll() {
                let (micros, bytes) = match socket {
                    STREAM => (300, 192 << 10),
                    REPORTS => (20, 500),
                    _ => (2000, 1000),
                };
                turns.book(socket, Duration::from_micros(micros), bytes, is_kept || socket != STREAM);
                now += Duration::from_micros(micros);
                match socket.0.checked_sub(STREAM.0) {
                    Some(honest) => heard[honest] += 1,
                    None if calls_anew => {
                        turns.remove(socket);
                        turns.add(now, socket);
                    }
                    None => {}
                }
            }
        }
        heard
    }

    /// The stream keeps its full rate, and reports get half of what an equal share among 600 would be.
    #[test]
    fn wasters_leave_honest_links_their_share_however_many_they_are() {
        let cases = [(1, false, true), (190, false, false), (190, true, true), (600, false, true)];
        for (wasters, calls_anew, is_kept) in cases {
            let [stream, reports] = heard_beside(wasters, calls_anew, is_kept);
            assert!(
                stream * (192 << 10) > 10 * 41_000_000 && reports * 20 > 10_000_000 / 600 / 2,
                "{wasters}: {stream} and {reports}"
            );
        }
    }

    #[test]
    fn time_in_which_the_thread_does_not_run_is_not_charged() {
        let mut turns = Turns::new(System::default());
        turns.add(turns.began, STREAM);
        turns.wake(STREAM);
        turns.begin(turns.began + CATCH_UP_ONE_IN * CATCH_UP_MAX);
        assert_eq!(turns.poll(), Some(STREAM));
        std::thread::sleep(2 * CATCH_UP_MAX);
        turns.charge(STREAM, &[], false);
        assert!(!turns.is_over());
    }

    #[test]
    fn time_from_before_a_visit_is_charged_although_the_thread_has_had_less() {
        let (mut turns, socket) = (Turns::new(System::default()), SocketId(0));
        turns.add(Instant::now(), socket);
        turns.wake(socket);
        turns.begin(Instant::now() + Duration::from_secs(1));
        assert_eq!(turns.poll(), Some(socket));
        turns.backdate(2 * CATCH_UP_MAX);
        turns.charge(socket, &[], true);
        assert!(turns.is_over());
    }
}

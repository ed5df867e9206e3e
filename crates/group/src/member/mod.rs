//! One member of a group: Raft, and the rules that make it safe on disks that go back.

mod direct;
mod election;
mod events;
mod fitness;
mod leading;
mod membership;
mod mending;
mod outbox;
mod passage;
mod peer;
mod proposals;
mod receive;
mod report;
mod timeout;
mod vouching;

use std::collections::VecDeque;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use scree_base::{Incarnation, Instant, PublicKey, Verified};

use self::election::Election;
use self::events::Told;
pub use self::events::{Event, Read};
pub use self::fitness::Stranding;
use self::fitness::Yielding;
use self::leading::Reign;
use self::mending::Mending;
use self::outbox::Outbox;
pub use self::outbox::Transmit;
use self::peer::Peer;
pub use self::proposals::Refusal;
pub use self::receive::BadFrame;
pub use self::report::{MemberReport, Report, Standing, Wait};
use crate::job::{Done, Job, Step, Worker};
use crate::limits::{HEARTBEAT_TICKS, SOFT_STATE_BYTES_MAX, TICK};
use crate::replica::Replica;
use crate::roster::{BadRoster, Roster, Seat};
use crate::store::Recovered;

#[derive(Clone)]
pub struct Config {
    pub key: PublicKey,
    /// From the member's config, which outlasts its folder. A later one that the folder holds takes its place.
    pub roster: Verified<Roster>,
    /// The leader refuses batches while this much follows its snapshot. All of it is in memory.
    pub log_bytes_max: usize,
    /// This much more is kept before the snapshot, so that a follower that lags a little needs no snapshot.
    pub slack_bytes: usize,
}

/// After any `handle_*` or request, drain [`Member::poll_transmit`], [`Member::poll_job`] for both workers and
/// [`Member::poll_event`]. Call [`Member::handle_timeout`] when [`Member::poll_timeout`] says.
pub struct Member {
    config: Config,
    /// The newest roster that the application has given, and so the one that an emptied folder would start with.
    configured: Verified<Roster>,
    /// The serial below which it is known to have retired keys in its roster.
    awaited_roster: u64,
    /// The incarnation that was running at the last change of keys.
    carried_over: Option<Incarnation>,
    seat: Seat,
    stream: Option<[u8; 16]>,
    replica: Replica,
    /// By seat. This member's own stays blank.
    peers: Vec<Peer>,
    election: Election,
    mending: Mending,
    /// While it leads.
    reign: Option<Reign>,
    yielding: Yielding,
    outbox: Outbox,
    told: Told,
    soft_state: Bytes,
    directs: VecDeque<(Seat, Option<Incarnation>, Vec<Bytes>)>,
    statuses_sent: u64,
    tick: u64,
    next_tick_at: Instant,
}

impl Member {
    /// `seed` must be fresh at each start.
    pub fn new(
        now: Instant,
        mut config: Config,
        mut recovered: Recovered,
        seed: [u8; 32],
    ) -> Result<Member, BadRoster> {
        let configured = config.roster.clone();
        config.roster = membership::newer(config.roster, recovered.roster.clone());
        config.roster.check()?;
        let seat = config.roster.seat_of(&config.key).ok_or(BadRoster::NotSeated(config.roster.serial))?;
        let (seats, is_stored) = (config.roster.seats.len(), recovered.roster.as_ref() == Some(config.roster.signed()));
        let stranded = std::mem::take(&mut recovered.stranded);
        let mut replica = Replica::new(seat, seats, recovered, ChaCha20Rng::from_seed(seed));
        if !is_stored {
            replica.writes.push(Step::Roster(config.roster.signed().clone()));
        }
        let mut member = Member {
            config,
            configured,
            awaited_roster: 0,
            carried_over: None,
            seat,
            stream: None,
            election: Election::new(replica.term()),
            mending: Mending::new(stranded, replica.tail().end()),
            replica,
            peers: vec![Peer::default(); seats],
            reign: None,
            yielding: Yielding::default(),
            outbox: Outbox::default(),
            told: Told::default(),
            soft_state: Bytes::new(),
            directs: VecDeque::new(),
            statuses_sent: 0,
            tick: 0,
            next_tick_at: now,
        };
        member.take_own_stranded();
        Ok(member)
    }

    pub fn seat(&self) -> Seat {
        self.seat
    }

    /// Names what the log is of, after each [`Event::Restore`]. Members of different streams hold no election, since
    /// neither terms nor a majority can tell which one is meant.
    pub fn set_stream(&mut self, stream: Option<[u8; 16]>) {
        self.stream = stream;
    }

    /// The member that this one takes for the leader, which may be itself.
    pub fn leader(&self) -> Option<Seat> {
        self.replica.leader()
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if now < self.next_tick_at {
            return;
        }
        (self.tick, self.next_tick_at) = (self.tick + 1, now + TICK);
        self.replica.writes.tick();
        self.election.timeout.handle_tick(self.tick);
        if self.is_retired() {
            return;
        }
        if self.tick.is_multiple_of(HEARTBEAT_TICKS) {
            self.send_soft_state();
            self.send_markers();
        }
        if self.replica.leads() {
            self.tick_leader()
        } else {
            self.tick_election()
        }
        self.settle();
    }

    pub fn poll_timeout(&self) -> Instant {
        self.next_tick_at
    }

    pub fn poll_job(&mut self, worker: Worker) -> Option<Job> {
        let end = self.replica.tail().end();
        let job = self.replica.writes.poll_job(worker, end)?;
        let is_led = self.leader().is_some() && self.replica.committed().term == self.replica.term();
        Some(Job { is_blocking: !is_led || self.replica.writes.has_other_entries(&job), ..job })
    }

    pub fn handle_done(&mut self, done: Done) {
        let vouched = self.replica.writes.vouched();
        if self.replica.handle_done(done) {
            let is_waiting = |&leader: &Seat| leader != self.seat && vouched != self.replica.writes.vouched();
            self.leader().filter(is_waiting).into_iter().for_each(|leader| self.send_status(leader));
            self.reign.iter_mut().for_each(Reign::note_sync);
            self.outbox.release(&self.replica.writes);
            self.settle();
        }
    }

    /// Replaces what this member tells the others with each heartbeat. It is neither stored nor sure to arrive.
    pub fn set_soft_state(&mut self, state: Bytes) -> Result<(), Refusal> {
        (state.len() <= SOFT_STATE_BYTES_MAX).then(|| self.soft_state = state).ok_or(Refusal::Invalid)
    }

    /// Without waiting for the next heartbeat.
    pub fn send_soft_state(&mut self) {
        self.others().for_each(|seat| self.send_status(seat));
    }

    /// The newest that has come from a peer since it started. Empty if none has.
    pub fn soft_state(&self, seat: Seat) -> &Bytes {
        &self.peers[seat].soft_state
    }

    /// Draws the consequences of whatever has just changed.
    fn settle(&mut self) {
        self.follow_replica();
        self.tally();
        self.follow_replica();
        self.lead();
        self.follow_replica();
    }

    fn follow_replica(&mut self) {
        self.note_term();
        self.note_role();
        self.send_outgoing();
    }

    fn others(&self) -> impl Iterator<Item = Seat> + use<> {
        let own = self.seat;
        (0..self.peers.len()).filter(move |&seat| seat != own)
    }

    /// Whether this member and the peers that pass the test are a majority.
    fn has_majority(&self, test: impl Fn(Seat) -> bool) -> bool {
        1 + self.others().filter(|&seat| test(seat)).count() >= self.config.roster.majority()
    }
}

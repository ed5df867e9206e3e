//! One value that the leader replaces, and that counts once a majority of the members has synced it. It does no IO.
//!
//! The end's own election says who leads in which term. A member's disk may be old or empty after any start, so it is
//! *current* only once a serving leader has brought it up to date. A new leader takes the highest version among a
//! majority that is current, or else among all members. Each of those has by then told it of the new term, and so
//! counts for the old leader no longer.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::Seat;

/// Between two statuses while nothing changes.
pub const TICK: Duration = Duration::from_millis(100);
pub const STORAGE_RETRY_GAP: Duration = Duration::from_secs(1);
/// A member that has not been heard for so long is sent no values.
const SILENCE_MAX: Duration = Duration::from_secs(1);

/// After any `handle_*` or [`Replica::propose`], store what is [`Replica::unsynced`], and send all other members the
/// [`Replica::status`]. Send that again now and then, since it may be lost.
pub struct Replica {
    seat: Seat,
    /// Tells this process from earlier ones in the same seat.
    incarnation: u64,
    latest: Versioned,
    synced: Versioned,
    is_current: bool,
    is_serving: bool,
    peers: BTreeMap<usize, (Instant, Status)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Version {
    term: u64,
    count: u64,
}

/// The value is empty until one is proposed.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Versioned {
    version: Version,
    value: Bytes,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Status {
    seat: u8,
    incarnation: u64,
    term: u64,
    synced: Version,
    /// Only while some member is known to lack it.
    value: Option<Bytes>,
    is_current: bool,
    /// A serving leader's: the incarnations that are current once they have synced as much as it has.
    vouched_incarnations: Vec<u64>,
}

impl Replica {
    pub fn new(seat: Seat, incarnation: u64, stored: Versioned) -> Replica {
        let (latest, peers) = (stored.clone(), BTreeMap::new());
        Replica { seat, incarnation, latest, synced: stored, is_current: false, is_serving: false, peers }
    }

    pub fn handle_seat(&mut self, seat: Seat) {
        self.is_serving &= seat.leads() && seat.term == self.seat.term;
        self.seat = seat;
        self.advance();
    }

    /// Takes another member's encoded status. Says whether there is something to store.
    pub fn handle_gossip(&mut self, now: Instant, message: &[u8]) -> bool {
        borsh::from_slice(message).map(|status| self.handle_status(now, status)).is_ok() && self.unsynced().is_some()
    }

    fn handle_status(&mut self, now: Instant, mut status: Status) {
        if let Some(value) = status.value.take().filter(|_| !self.is_serving && status.synced > self.latest.version) {
            self.latest = Versioned { version: status.synced, value };
        }
        self.peers.insert(status.seat.into(), (now, status));
        self.advance();
    }

    pub fn handle_synced(&mut self, stored: Versioned) {
        self.synced = stored;
        self.advance();
    }

    /// The term, while this member has every value that ever counted, and may propose.
    pub fn serving_term(&self) -> Option<u64> {
        self.is_serving.then_some(self.seat.term)
    }

    /// For an operator who gives up on the members that a leader waits for.
    pub fn overrule(&mut self) {
        self.is_serving = self.seat.leads();
        self.advance();
    }

    /// It may not count yet.
    pub fn value(&self) -> &Bytes {
        &self.latest.value
    }

    pub fn version(&self) -> Version {
        self.latest.version
    }

    pub fn propose(&mut self, value: Bytes) -> Version {
        assert!(self.is_serving, "only a serving leader proposes");
        let Version { term, count } = self.latest.version;
        self.latest = Versioned { version: Version { term: term.max(self.seat.term), count: count + 1 }, value };
        self.latest.version
    }

    /// Whether a proposal of the present term counts.
    pub fn is_committed(&self, version: Version) -> bool {
        let has_it = |synced: &Version| (version..=self.latest.version).contains(synced);
        let versions = self.in_term().map(|peer| peer.synced).chain([self.synced.version]);
        self.is_serving && self.is_majority(versions.filter(has_it).count())
    }

    pub fn unsynced(&self) -> Option<Versioned> {
        (self.latest.version > self.synced.version).then(|| self.latest.clone())
    }

    pub fn status(&self, now: Instant) -> Status {
        let Versioned { version, value } = &self.synced;
        let is_lacked = self.peers.values().any(|(at, peer)| peer.synced < *version && now < *at + SILENCE_MAX);
        Status {
            seat: self.seat.own as u8,
            incarnation: self.incarnation,
            term: self.seat.term,
            synced: *version,
            value: is_lacked.then(|| value.clone()),
            is_current: self.is_current,
            vouched_incarnations: self.in_term().filter(|_| self.is_serving).map(|peer| peer.incarnation).collect(),
        }
    }

    fn advance(&mut self) {
        let current = self.in_term().filter(|peer| peer.is_current).count() + usize::from(self.is_current);
        let has_heard_enough = self.is_majority(current) || self.in_term().count() + 1 == self.seat.members;
        let is_had = |peer: &Status| peer.synced <= self.synced.version;
        let may_serve = self.seat.leads() && has_heard_enough && self.in_term().all(is_had);
        let is_vouched =
            self.in_term().any(|peer| is_had(peer) && peer.vouched_incarnations.contains(&self.incarnation));
        self.is_serving |= may_serve;
        self.is_current |= self.is_serving || is_vouched;
    }

    /// What the other members have last said, if that was in this term.
    fn in_term(&self) -> impl Iterator<Item = &Status> {
        let statuses = self.peers.range(..self.seat.members).map(|(_, (_, status))| status);
        statuses.filter(|status| status.term == self.seat.term && usize::from(status.seat) != self.seat.own)
    }

    fn is_majority(&self, count: usize) -> bool {
        2 * count > self.seat.members
    }
}

pub fn encode(value: &impl BorshSerialize) -> Bytes {
    borsh::to_vec(value).expect("a vector takes all").into()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Each proposal adds to the value, so a leader has lost nothing if its value begins with each that has counted.
    struct World {
        rng: StdRng,
        replicas: Vec<Replica>,
        /// By sender and addressee. A later status replaces one that is still under way.
        under_way: BTreeMap<(usize, usize), Status>,
        elected: (u64, usize),
        proposals: Vec<(usize, u64, Version, Bytes)>,
        counted: Bytes,
    }

    impl World {
        fn step(&mut self, now: Instant) {
            let members = self.replicas.len();
            let [own, other] = [(); 2].map(|()| self.rng.random_range(0..members));
            let recovering = (0..members).filter(|&it| it == own || !self.replicas[it].is_current).count();
            let seat = Seat { own, members, term: self.elected.0, leader: Some(self.elected.1) };
            let replica = &mut self.replicas[own];
            match self.rng.random_range(0..200) {
                0 => self.elected = (seat.term + 1, own),
                1 if 2 * recovering < members => {
                    *replica = Replica::new(Seat { leader: None, ..seat }, self.rng.random(), Versioned::default());
                    if seat.leads() {
                        self.elected = (seat.term + 1, other);
                    }
                }
                2..20 => replica.handle_seat(seat),
                20..40 if replica.is_serving => {
                    let value = Bytes::from([replica.value(), &self.rng.random::<[u8; 4]>()[..]].concat());
                    self.proposals.push((own, replica.seat.term, replica.propose(value.clone()), value));
                }
                40..70 => replica.unsynced().into_iter().for_each(|value| replica.handle_synced(value)),
                70..130 if other != own => drop(self.under_way.insert((own, other), replica.status(now))),
                _ => self.under_way.remove(&(other, own)).into_iter().for_each(|it| replica.handle_status(now, it)),
            }
            let counts = |(own, term, version, _): &mut (usize, u64, Version, Bytes)| {
                self.replicas[*own].serving_term() == Some(*term) && self.replicas[*own].is_committed(*version)
            };
            for (.., value) in self.proposals.extract_if(.., counts) {
                assert!(value.starts_with(&self.counted) || self.counted.starts_with(&value));
                self.counted = value.max(self.counted.clone());
            }
        }
    }

    #[test]
    fn what_has_counted_outlasts_elections_and_a_minoritys_disks() {
        let (now, mut counted) = (Instant::now(), 0);
        for seed in 0..200 {
            let members = 3 + 2 * (seed as usize % 2);
            let replica = |own| Replica::new(Seat { own, members, term: 0, leader: None }, own as u64, <_>::default());
            let (rng, replicas) = (StdRng::seed_from_u64(seed), (0..members).map(replica).collect());
            let (under_way, proposals) = Default::default();
            let mut world = World { rng, replicas, under_way, elected: (1, 0), proposals, counted: Bytes::new() };
            (0..10_000).for_each(|_| world.step(now));
            counted += world.counted.len() / 4;
        }
        assert!(counted > 5000, "only {counted} proposals have counted");
    }
}

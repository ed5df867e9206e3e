//! A member's connections to the others of its group.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, RwLock, RwLockReadGuard};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{NodeId, PublicKey, encode};
use scree_group::{Roster, Transmit};
use scree_group_net::{Arrival, Hub, LogId, Transport};
use scree_mesh::Line;
use scree_stream::StreamId;

use super::case_exchange::Update;
use super::vetting::{Trust, Vetting};
use crate::finding::Finding;

/// Those of one stream. Nothing is sent before [`Peers::connect`]. No call blocks.
pub struct Peers {
    site: Arc<Shared>,
    log: LogId,
    transport: OnceLock<RwLock<Transport>>,
}

/// By all streams of the site.
struct Shared {
    hub: Hub,
    is_isolated: Box<dyn Fn() -> bool + Send + Sync>,
    vetting: Mutex<Vetting>,
    roster_serial: AtomicU64,
}

/// What members tell each other outside the group's log. It may be lost.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Gossip {
    /// The leader's [`scree_mesh::Routes`].
    Routes(Vec<u8>),
    Cases(Update),
    Profile(NodeId, Profile),
    /// Between the front ends, about the consumer groups.
    Kafka(Bytes),
    /// With a random number, which the answer repeats.
    Question(u64, Question),
    Answer(u64, Answer),
    Trust(Trust),
    /// See [`Vetting::is_group_informed`].
    Informed(Trust),
    /// From the member that leads the site, to another that leads one of its further streams.
    Claim,
    /// It goes ahead of each profile. See [`Profile::drops_unconfirmed`].
    DropsUnconfirmed(NodeId, bool),
    /// It goes ahead of each profile of `main`. See [`Profile::access`].
    Access(NodeId, String),
    /// See [`Vetting::is_group_admitted`].
    Admitted,
    /// See [`Vetting::handle_informant`].
    Informant(Trust),
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Question {
    /// From the leader of `term`, which has committed position `due`.
    Profile { term: u64, due: u64 },
    /// For the leader.
    Verdict,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Profile(NodeId, Profile),
    Verdict(Vec<Finding>),
}

/// What a member says of itself.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Profile {
    /// The named readers in its config.
    pub readers: BTreeSet<String>,
    /// Those that its config or its folders know of, beside `main`, whose profile alone has this and the next.
    pub streams: BTreeSet<String>,
    /// How well it could serve them. See [`crate::hosted::Hosted::ability`].
    pub ability: u32,
    /// The last committed position on its disk.
    pub synced_through: u64,
    /// Earlier ones that it lacks. `None` until it has searched its log.
    pub missing_messages: Option<u64>,
    /// Those of them that no backfill can bring. Only a leader knows.
    pub lost_messages: u64,
    /// Those to its neighbours that it has lately heard.
    pub lines: Vec<Line>,
    /// In messages a second, if it has lately led while they were late.
    pub crawl_rate: Option<f32>,
    /// Those that are of this member alone.
    pub findings: Vec<Finding>,
    /// A digest of its `revoked` and `client_ca`. It travels by itself, since a member of 0.6.0 would drop a profile
    /// that had it.
    #[borsh(skip)]
    pub access: Option<String>,
    /// Whether it prunes what those readers have not confirmed. It is told apart too, and 0.6.0 does not say.
    #[borsh(skip)]
    pub drops_unconfirmed: Option<bool>,
}

impl Profile {
    /// Whether the two members would wait for different readers before they prune. One that has not said is taken to agree.
    pub fn has_other_readers_than(&self, other: &Profile) -> bool {
        let drops = self.drops_unconfirmed.zip(other.drops_unconfirmed);
        self.readers != other.readers || !self.readers.is_empty() && drops.is_some_and(|(own, its)| own != its)
    }
}

impl Peers {
    /// Those of `main`.
    pub fn new(hub: Hub, is_isolated: impl Fn() -> bool + Send + Sync + 'static) -> Arc<Peers> {
        let (vetting, roster_serial) = Default::default();
        let site = Arc::new(Shared { hub, is_isolated: Box::new(is_isolated), vetting, roster_serial });
        Arc::new(Peers { site, log: LogId::default(), transport: OnceLock::new() })
    }

    pub fn of_stream(&self, stream: StreamId) -> Arc<Peers> {
        Arc::new(Peers { site: self.site.clone(), log: stream.0, transport: OnceLock::new() })
    }

    pub fn connect(
        self: &Arc<Peers>,
        roster: &Roster,
        deliver: impl Fn(Arrival) + Send + Sync + 'static,
    ) -> io::Result<()> {
        let peers = self.clone();
        let transport = Transport::start(&self.site.hub, self.log, roster, move |arrival| {
            let is_unheeded = matches!(&arrival, Arrival::Frame(from, _) if !peers.vetting().heeds(from));
            if !is_unheeded && !(peers.site.is_isolated)() {
                deliver(arrival);
            }
        })?;
        self.transport.get_or_init(|| RwLock::new(transport));
        Ok(())
    }

    pub fn set_roster(&self, roster: &Roster) -> io::Result<()> {
        self.site.roster_serial.fetch_max(roster.serial, Relaxed);
        let transport = self.transport.get().ok_or(io::ErrorKind::NotConnected)?;
        transport.write().expect("nothing panics under this lock").set_roster(roster)
    }

    /// Of the newest roster that any stream has had.
    pub fn roster_serial(&self) -> u64 {
        self.site.roster_serial.load(Relaxed)
    }

    pub fn vetting(&self) -> MutexGuard<'_, Vetting> {
        self.site.vetting.lock().expect("nothing panics under this lock")
    }

    /// See [`Hub::signs_of_life`].
    pub fn signs_of_life(&self, peer: &PublicKey) -> u64 {
        if (self.site.is_isolated)() { 0 } else { self.site.hub.signs_of_life(peer) }
    }

    pub fn keys(&self) -> Vec<PublicKey> {
        self.transport().map(|transport| transport.peers().collect()).unwrap_or_default()
    }

    pub fn send(&self, transmit: Transmit) {
        if let Some(transport) = self.unless_isolated() {
            transport.send(transmit);
        }
    }

    pub fn gossip(&self, to: PublicKey, gossip: &Gossip) {
        if let Some(transport) = self.unless_isolated() {
            transport.gossip(to, Bytes::from(encode(gossip)).into());
        }
    }

    pub fn gossip_to_all(&self, gossip: &Gossip) {
        self.keys().into_iter().for_each(|key| self.gossip(key, gossip));
    }

    fn unless_isolated(&self) -> Option<RwLockReadGuard<'_, Transport>> {
        self.transport().filter(|_| !(self.site.is_isolated)())
    }

    fn transport(&self) -> Option<RwLockReadGuard<'_, Transport>> {
        Some(self.transport.get()?.read().expect("nothing panics under this lock"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Or a rolling upgrade would stop at its first machine.
    #[test]
    fn a_member_that_does_not_say_whether_it_drops_unconfirmed_messages_agrees_with_either() {
        let with = |drops| Profile { readers: ["scada".into()].into(), drops_unconfirmed: drops, ..Profile::default() };
        assert_eq!(encode(&with(Some(true))), encode(&with(None)));
        let differs = [None, Some(true), Some(false)].map(|its| with(Some(true)).has_other_readers_than(&with(its)));
        assert_eq!(differs, [false, false, true]);
    }
}

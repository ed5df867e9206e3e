//! An end as one process runs it: alone, or as a member of a group.
//!
//! Only a group's leader has a [`Sender`](crate::Sender) or a [`Receiver`](crate::Receiver), and a new one for each
//! term. The group's log stands in for both of a lone end's disks, and the machine's commits become its entries.

mod applied;
mod copies;
mod drain;
mod headroom;
mod proposals;
mod reign;
mod replica;

use std::sync::Arc;

use bytes::Bytes;
use scree_base::{Charter, Instant, SecretKey, Verified};
use scree_group::{Fitness, Member, Read, Roster, Seat, Transmit};
use scree_log::Disk;

use self::replica::Replica;
use crate::endpoint::Machine;
use crate::identity::Identity;
use crate::recovery::anchored::AnchorState;
use crate::{Done, Endpoint, Job, MeshCall, OpenError, Report, Settings, StopId, Store, Uncovered, Worker};

/// Drive it as an [`Endpoint`], and drain [`Seated::poll_transmit`] after all else. Clients talk to [`Seated::leader_mut`].
pub struct Seated<E>(Place<E>);

enum Place<E> {
    Lone(E),
    Member(Box<Replica<E>>),
}

/// Asks a majority whether this member still leads. It trusts no clock.
#[derive(Clone, Copy, Debug)]
pub struct ReadIndex {
    term: u64,
    /// `None` if it did not lead.
    read: Option<Read>,
}

impl<E: Machine> Seated<E> {
    pub fn lone(machine: E) -> Seated<E> {
        Seated(Place::Lone(machine))
    }

    /// Opens a member's folder, and blocks while it reads the recent part of the log. A lone end's folder becomes a
    /// member's, with what its `anchor` holds. Without one, nothing shows that the folder is old. `seed` must be fresh randomness at each start.
    #[expect(clippy::too_many_arguments, reason = "those of a lone end's `open`, with the time and the roster")]
    pub fn open(
        now: Instant,
        disk: Arc<dyn Disk>,
        anchor: Option<Arc<dyn Disk>>,
        charter: &Verified<Charter>,
        key: SecretKey,
        roster: Verified<Roster>,
        settings: Settings,
        seed: [u8; 32],
    ) -> Result<(Seated<E>, Store), OpenError> {
        let identity = Identity::new(E::ROLE, &settings, charter, key)?;
        let (replica, store) = Replica::open(now, (disk, anchor), identity, roster, settings, seed)?;
        Ok((Seated(Place::Member(replica.into())), store))
    }

    /// The machine, while this member leads. A lone end always does.
    pub fn leader(&self) -> Option<&E> {
        match &self.0 {
            Place::Lone(machine) => Some(machine),
            Place::Member(replica) => replica.reign().filter(|it| it.may_answer()).map(|it| &it.machine),
        }
    }

    pub fn leader_mut(&mut self) -> Option<&mut E> {
        match &mut self.0 {
            Place::Lone(machine) => Some(machine),
            Place::Member(replica) => replica.reign_mut().filter(|it| it.may_answer()).map(|it| &mut it.machine),
        }
    }

    /// Of that machine, so a call must end when it changes. A lone end's is 0.
    pub fn term(&self) -> Option<u64> {
        self.leader().map(|_| self.replica().and_then(Replica::reign).map_or(0, |reign| reign.term))
    }

    /// A deposed leader's counts are old. So the first request of a call, and any that only asks for the counts, may go
    /// to the machine only once a ReadIndex [is confirmed](Seated::is_confirmed) that was asked for after it arrived.
    pub fn ask_group(&mut self) -> ReadIndex {
        let term = self.term().unwrap_or(0);
        ReadIndex { term, read: self.replica_mut().and_then(|replica| replica.member.begin_read().ok()) }
    }

    /// A lone end's is at once. A member's never is after its term has ended.
    pub fn is_confirmed(&self, ReadIndex { term, read }: ReadIndex) -> bool {
        let Some(replica) = self.replica() else { return true };
        replica.reign().is_some_and(|reign| reign.term == term && read.is_some() && read <= reign.confirmed)
    }

    /// What [`overrule`](crate::overrule) is to a lone end. Only the leader of a group that has stopped takes the
    /// order, and only one that covers its stop. It hands over once that is committed.
    pub fn overrule(&mut self, named: Option<StopId>) -> Result<(), Uncovered> {
        let reign = self.replica_mut().and_then(Replica::reign_mut).filter(|it| it.may_answer());
        let machine = reign.map(|it| &mut it.machine).filter(|it| it.is_stopped()).ok_or(Uncovered::NotStopped)?;
        if named.or(machine.report().stop_id).is_some() {
            machine.shared().anchoring.state.overrule.covered_by(named)?;
        }
        self.order(|anchor| anchor.overrule.give(named));
        Ok(())
    }

    /// The same for [`allow_plain_clients`](crate::allow_plain_clients).
    pub fn allow_plain_clients(&mut self) -> bool {
        self.order(|anchor| *anchor = anchor.allowing_plain_clients(E::ROLE))
    }

    /// `None` for a lone end.
    pub fn member(&self) -> Option<&Member> {
        self.replica().map(|replica| &replica.member)
    }

    /// What the group was in when this member first met a leader. A cold election begins the next only afterwards.
    pub fn first_recovery_epoch(&self) -> Option<u32> {
        self.replica()?.first_recovery_epoch
    }

    /// For frames from the other members, and for an operator's orders.
    pub fn with_member<T>(&mut self, now: Instant, feed: impl FnOnce(&mut Member) -> T) -> Option<T> {
        let replica = self.replica_mut()?;
        let result = feed(&mut replica.member);
        replica.settle(now);
        Some(result)
    }

    /// What probes and the clients' reads show of the disk. A leader yields to a member that is fitter.
    pub fn set_fitness(&mut self, fitness: Fitness) {
        self.replica_mut().into_iter().for_each(|replica| replica.fitness = fitness);
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.replica_mut()?.member.poll_transmit()
    }

    /// How many saved messages another member has yet to be backfilled with. `None` unless it runs and has said.
    pub fn missing_at(&self, seat: Seat) -> Option<u64> {
        self.replica()?.backfiller().missing_at(seat)
    }

    fn order(&mut self, change: impl FnOnce(&mut AnchorState)) -> bool {
        let Some(reign) = self.replica_mut().and_then(Replica::reign_mut) else { return false };
        change(&mut reign.machine.shared().anchoring.state);
        reign.is_resigning = true;
        true
    }

    fn replica(&self) -> Option<&Replica<E>> {
        if let Place::Member(replica) = &self.0 { Some(replica) } else { None }
    }

    fn replica_mut(&mut self) -> Option<&mut Replica<E>> {
        if let Place::Member(replica) = &mut self.0 { Some(replica) } else { None }
    }

    fn endpoint(&self) -> &dyn Endpoint {
        match &self.0 {
            Place::Lone(machine) => machine,
            Place::Member(replica) => &**replica,
        }
    }

    fn endpoint_mut(&mut self) -> &mut dyn Endpoint {
        match &mut self.0 {
            Place::Lone(machine) => machine,
            Place::Member(replica) => &mut **replica,
        }
    }
}

impl<E: Machine> Endpoint for Seated<E> {
    fn handle_item(&mut self, now: Instant, item: Bytes) {
        self.endpoint_mut().handle_item(now, item);
    }

    fn handle_status(&mut self, now: Instant, status: Bytes) {
        self.endpoint_mut().handle_status(now, status);
    }

    fn handle_done(&mut self, now: Instant, done: Done) {
        self.endpoint_mut().handle_done(now, done);
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.endpoint_mut().handle_timeout(now);
    }

    fn poll_job(&mut self, now: Instant, worker: Worker) -> Option<Job> {
        self.endpoint_mut().poll_job(now, worker)
    }

    fn poll_mesh(&mut self) -> Option<MeshCall> {
        self.endpoint_mut().poll_mesh()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.endpoint().poll_timeout()
    }

    fn reload(&mut self, charter: &Verified<Charter>, key: SecretKey) {
        self.endpoint_mut().reload(charter, key);
    }

    fn set_served(&mut self, is_served: bool) {
        self.endpoint_mut().set_served(is_served);
    }

    fn set_readers_disputed(&mut self, are_disputed: bool) {
        self.endpoint_mut().set_readers_disputed(are_disputed);
    }

    fn set_disk_dead(&mut self, is_dead: bool) {
        self.endpoint_mut().set_disk_dead(is_dead);
    }

    fn report(&self) -> Report {
        self.endpoint().report()
    }

    fn check_invariants(&self) {
        self.endpoint().check_invariants();
    }
}

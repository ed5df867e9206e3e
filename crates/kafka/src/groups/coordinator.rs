//! Joins the groups' members and offsets to the disk, the other members of this end, and the sender.
//!
//! Nothing is served before the sender has said which [`Revision`] it keeps, and a table with a lower one is dropped. No
//! offset is acknowledged or told before the sender keeps the revision of a table that has it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use kafka_protocol::ResponseError;
use scree_log::Disk;
use scree_stream::{Place, Revision, Revisions};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::arrivals::Arrivals;
use super::choosers::Choosers;
use super::client::Client;
use super::membership::Group;
use super::starts::{UNKNOWN_END, is_naming};
use super::table::{Commit, Table};
use super::ticket::Ticket;
use super::unread::Unread;
use crate::connection::retry_for;
use crate::limits::{NAME_BYTES_MAX, NEWCOMERS_MAX};
use crate::replica::{Replica, STORAGE_RETRY_GAP, TICK, Version, Versioned, encode};
use crate::shelf::Shelf;
use crate::{Caller, Extent, Host, Refusal};

const FILE: &str = "kafka-groups";
/// For a new leader to hear from the others, or for a change to be synced. Then the client looks for the coordinator.
const WAIT_MAX: Duration = Duration::from_secs(3);
/// For the sender to keep a revision. Then the client asks again. Its heartbeats wait meanwhile, and must not run out.
pub(super) const SENDER_WAIT_MAX: Duration = Duration::from_secs(8);

pub struct Coordinator {
    host: Arc<dyn Host>,
    readers: BTreeSet<String>,
    shelf: Mutex<Shelf>,
    state: Mutex<State>,
    has_work: Notify,
    /// Whenever a change may have come to count.
    progress: watch::Sender<()>,
}

/// What an operator can do.
pub enum Order {
    /// It holds whatever the group has committed. Its members have to join again.
    Set {
        group: String,
        offset: u64,
    },
    Forget {
        group: String,
    },
    /// Declares that every group which has consumed before is listed.
    AllowNewGroups,
    /// Gives up all offsets, and with them the wait for members that may have newer ones.
    StartOver,
}

pub(super) struct State {
    replica: Replica,
    /// Somebody has begun to read while this member did not serve, who may be a member that seeks, and so asks for no offset.
    has_new_reader: bool,
    /// The groups whose members have asked for one.
    askers: BTreeSet<String>,
    pub arrivals: Arrivals,
    /// The term in which this member serves. What follows is of that term.
    term: Option<u64>,
    pub table: Table,
    has_adopted: bool,
    groups: BTreeMap<String, Group>,
    /// Questions for an end, by `client.id`. Each lives until it is answered.
    pub questions: Vec<(String, Weak<Arc<dyn Caller>>)>,
    pub unread: Unread,
    pub extent: Option<Extent>,
    revisions: Option<Revisions>,
    /// It goes to the sender once that version counts.
    unsent: Option<(Version, Revision)>,
    sent: Option<Revision>,
    /// How often the table has been dropped. No change from before may be acknowledged.
    drops: u64,
    /// When an operator last set each group's offset.
    set_at: BTreeMap<String, Instant>,
    opened_at: Instant,
    /// For each named group whose commit awaits its confirmation, the last one that does not.
    pub fallbacks: BTreeMap<String, Option<Commit>>,
    /// When another member was last seen to lead.
    followed_at: Option<Instant>,
    /// The disk is full, and the file's slack is being used up.
    pub is_cramped: bool,
}

impl Coordinator {
    pub(crate) fn open(host: Arc<dyn Host>, disk: Arc<dyn Disk>, readers: BTreeSet<String>) -> io::Result<Coordinator> {
        let (shelf, stored) = Shelf::open(disk, FILE)?;
        let replica = Replica::new(host.seat(), rand::random(), stored);
        decode(replica.value())?;
        let (term, table, groups, extent, has_work, progress) = Default::default();
        let (revisions, unsent, sent, drops, set_at, followed_at, is_cramped) = Default::default();
        let state = State {
            replica,
            has_new_reader: false,
            askers: BTreeSet::new(),
            arrivals: Arrivals::default(),
            term,
            table,
            has_adopted: false,
            groups,
            questions: Vec::new(),
            unread: Unread::default(),
            extent,
            revisions,
            unsent,
            sent,
            drops,
            set_at,
            opened_at: Instant::now(),
            fallbacks: BTreeMap::new(),
            followed_at,
            is_cramped,
        };
        Ok(Coordinator { host, readers, shelf: shelf.into(), state: Mutex::new(state), has_work, progress })
    }

    /// Never ends.
    pub(crate) async fn run(self: Arc<Self>) {
        loop {
            let unsynced = {
                let mut state = self.lock();
                state.expire(Instant::now());
                state.replica.unsynced()
            };
            if let Some(value) = unsynced
                && let Err(error) = self.clone().store(value).await
            {
                tracing::error!("cannot store the consumer groups' offsets: {error}");
                sleep(STORAGE_RETRY_GAP).await;
            }
            let status = self.lock().replica.status(Instant::now());
            self.host.gossip(encode(&status));
            self.progress.send_replace(());
            timeout(TICK, self.has_work.notified()).await.ok();
        }
    }

    pub(crate) fn handle_gossip(&self, message: &[u8]) {
        if self.lock().replica.handle_gossip(Instant::now(), message) {
            self.has_work.notify_one();
        }
        self.progress.send_replace(());
    }

    /// To be called when the sender keeps another revision. It takes no lock of the endpoint's.
    pub fn wake(&self) {
        self.progress.send_replace(());
    }

    /// A line for each group, for an operator.
    pub fn report(&self) -> Result<Vec<String>> {
        let state = self.lock();
        let table = decode(state.replica.value())?;
        let line = |(name, Commit { offset, .. }): (&String, &Commit)| {
            let offset = self.host.place(name).map_or(*offset, |place| place.confirmed.max(*offset));
            let members = table.rosters.get(name).map_or(0, |roster| roster.members.len());
            let fault = table.find_fault(name, state.extent).map_or("", |_| ", REFUSED: pruned or beyond the end");
            format!("{name:?}: offset {offset}, members {members}{fault}")
        };
        let present = state.present();
        let others = match (state.term, table.is_complete) {
            (None, _) => "This may be old, and no group is served: this member does not lead, or waits for others.",
            (_, true) => "Any other group starts as a new one.",
            (_, false) => "Any other group is REFUSED, since it may have had an offset that is not known here.",
        };
        let rollback = state.extent.and_then(|extent| extent.rolled_back).map(|span| {
            format!(
                "The stream was rolled back, so no consumer can start or reconnect at offset {} or later, even at its own \
                 commit, and only a group's members can commit there. Once none from before is left, run `scree reinstate --allow-plain-clients` at the receiver.",
                span.first
            )
        });
        let groups = table.commits.iter().map(line).chain(table.starts.report(&present));
        Ok(groups.chain([others.to_owned()]).chain(rollback).collect())
    }

    /// Returns once it is synced.
    pub async fn obey(&self, order: Order) -> Result<()> {
        if matches!(order, Order::StartOver) {
            let mut state = self.lock();
            state.revisions.context("this member does not lead, or is catching up")?;
            state.replica.overrule();
            state.replica.serving_term().context("this member does not lead, or is catching up")?;
            state.drop_table();
        }
        let unserved = |refusal: Refusal| match refusal.error {
            ResponseError::CoordinatorLoadInProgress => {
                anyhow!("it is stored here, and takes effect once the sender is back")
            }
            _ => anyhow!("this member does not lead, waits for others or for the sender, or cannot write"),
        };
        self.revise(SENDER_WAIT_MAX, |state| Ok(state.obey(order, &*self.host, |it| self.readers.contains(it))))
            .await
            .map_err(unserved)?
    }

    /// Returns once all is synced that a new reader at `offset` shows of where groups begin. It needs no sender.
    pub(super) async fn note_reader(&self, client: Client<'_>, offset: u64) -> Result<(), Refusal> {
        let (has_offered, is_named) = {
            let mut state = self.lock();
            state.has_new_reader |= state.term.is_none();
            state.unread.handle_reader(client);
            state.arrivals.handle_reader(client);
            (state.offer_to_seekers(client.may_confirm), state.names_newcomer(client))
        };
        if !has_offered && !is_named {
            return Ok(());
        }
        let note = |state: &mut State| {
            state.note_start(client, offset);
            Ok(state.ticket())
        };
        // Or a later cursor of that member would pass for its first.
        let is_safe = self.change(note).await.is_ok() || !is_named;
        is_safe.then_some(()).ok_or(ResponseError::NotLeaderOrFollower.into())
    }

    pub(super) fn note_asker(&self, group: &str) {
        let askers = &mut self.lock().askers;
        if askers.len() < NEWCOMERS_MAX {
            askers.insert(group.to_owned());
        }
    }

    /// Also while this member does not serve.
    pub(super) fn with_arrivals<T>(&self, feed: impl FnOnce(&mut Arrivals) -> T) -> T {
        feed(&mut self.lock().arrivals)
    }

    /// Without the sender it goes by the table that the members have agreed on, and what `consult` changes is not kept.
    pub(super) async fn with_choosers<T>(&self, consult: impl FnOnce(&mut Choosers) -> T) -> T {
        let is_agreed = || self.lock().replica.serving_term().is_some() || !self.host.seat().leads();
        retry_for(WAIT_MAX, || is_agreed().then_some(())).await;
        let mut state = self.lock();
        match state.term {
            Some(_) => consult(&mut state.table.choosers),
            None => consult(&mut decode(state.replica.value()).unwrap_or_default().choosers),
        }
    }

    /// Does nothing unless this member serves.
    pub(super) fn watch<T>(&self, watch: impl FnOnce(&mut State) -> T) -> Option<T> {
        Some(self.lock()).filter(|state| state.term.is_some()).map(|mut state| watch(&mut state))
    }

    /// Waits until this member serves. Also gives the term.
    pub(super) async fn visit<T>(
        &self,
        visit: impl FnOnce(&mut State) -> Result<T, Refusal>,
    ) -> Result<(T, u64), Refusal> {
        retry_for(WAIT_MAX, || (self.lock().term.is_some() || !self.host.seat().leads()).then_some(())).await;
        let mut state = self.lock();
        let term = state.term.ok_or(ResponseError::NotCoordinator)?;
        Ok((visit(&mut state)?, term))
    }

    /// Returns once a majority has synced the table as it then was. So a deposed leader cannot even read it this way.
    pub(super) async fn change<T>(&self, change: impl FnOnce(&mut State) -> Result<T, Refusal>) -> Result<T, Refusal> {
        let propose = |state: &mut State| Ok((change(state)?, state.replica.propose(encode(&state.table))));
        let ((outcome, version), term) = self.visit(propose).await?;
        self.has_work.notify_one();
        let counts = |state: &State| state.check_term(term).map(|()| state.replica.is_committed(version));
        self.wait_until(WAIT_MAX, counts).await?.then_some(outcome).ok_or(ResponseError::NotCoordinator.into())
    }

    /// A change that returns once no table from before it can be served again, whatever is put back at this site.
    pub(super) async fn revise<T>(
        &self,
        wait: Duration,
        change: impl FnOnce(&mut State) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let (outcome, ticket) = self.change(|state| Ok((change(state)?, state.ticket()))).await?;
        self.redeem(wait, ticket).await.map(|()| outcome)
    }

    /// Returns once the sender keeps that revision.
    pub(super) async fn redeem(&self, wait: Duration, Ticket { revision, table }: Ticket) -> Result<(), Refusal> {
        let is_kept = |state: &State| match (state.term, state.drops) == table {
            true => Ok(state.revisions.is_some_and(|revisions| revisions.include(revision))),
            false => Err(ResponseError::NotCoordinator.into()),
        };
        let is_kept = self.wait_until(wait, is_kept).await?;
        is_kept.then_some(()).ok_or(ResponseError::CoordinatorLoadInProgress.into())
    }

    /// Says whether it came true in time.
    async fn wait_until(
        &self,
        wait: Duration,
        holds: impl Fn(&State) -> Result<bool, Refusal>,
    ) -> Result<bool, Refusal> {
        let (mut progress, deadline) = (self.progress.subscribe(), Instant::now() + wait);
        while !holds(&self.lock())? {
            if Instant::now() >= deadline {
                return Ok(false);
            }
            progress.changed().await.expect("the coordinator has the other half");
        }
        Ok(true)
    }

    async fn store(self: Arc<Self>, value: Versioned) -> io::Result<()> {
        let store = move || {
            let has_slack = self.shelf.lock().expect("nothing panics under this lock").store(value.clone())?;
            let mut state = self.lock();
            state.is_cramped = !has_slack;
            state.replica.handle_synced(value);
            Ok(())
        };
        spawn_blocking(store).await?
    }

    /// Brings the state up to date with the endpoint's.
    fn lock(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock().expect("nothing panics under this lock");
        let (seat, extent) = (self.host.seat(), self.host.extent());
        let is_serving = extent.is_some_and(|extent| extent.is_serving);
        let revisions = self.host.revisions().filter(|revisions| is_serving && revisions.base.term == seat.term);
        if seat.leader.is_some() && !seat.leads() {
            state.followed_at = Some(Instant::now());
        }
        state.replica.handle_seat(seat);
        (state.extent, state.revisions) = (extent, revisions);
        state.follow_replica();
        state.follow_sender();
        state.adopt(&self.readers, &*self.host);
        state.poll_revision().into_iter().for_each(|revision| self.host.send_revision(revision));
        state
    }
}

impl State {
    /// Lets `feed` at a group, and notes what has become of its members.
    pub fn with_group<T>(&mut self, name: &str, feed: impl FnOnce(&mut Group, Instant) -> T) -> T {
        let mut group = self.groups.remove(name).unwrap_or_default();
        let (outcome, roster) = (feed(&mut group, Instant::now()), group.roster());
        let before = match roster.clone() {
            Some(roster) => {
                self.groups.insert(name.to_owned(), group);
                self.table.rosters.insert(name.to_owned(), roster)
            }
            None => self.table.rosters.remove(name),
        };
        if before.as_ref().map(|it| it.generation) != roster.as_ref().map(|it| it.generation) {
            self.table.starts.end_generation(name);
        }
        if before != roster {
            self.replica.propose(encode(&self.table));
        }
        outcome
    }

    pub fn ticket(&mut self) -> Ticket {
        Ticket { revision: self.raise_revision(), table: (self.term, self.drops) }
    }

    /// The offsets that are kept.
    pub fn present(&self) -> Range<u64> {
        self.extent.map_or(0..0, |extent| extent.start..extent.end.unwrap_or(UNKNOWN_END))
    }

    /// While this member does not serve, it goes by the table that it has.
    fn names_newcomer(&self, client: Client) -> bool {
        let names = |table: &Table| !table.newcomers_named_by(client).is_empty();
        is_naming(client.id)
            && if self.term.is_some() {
                names(&self.table)
            } else {
                decode(self.replica.value()).is_ok_and(|it| names(&it))
            }
    }

    fn note_start(&mut self, client: Client, offset: u64) {
        let (present, table) = (self.present(), &mut self.table);
        let is_shared = table.groups_of(client).count() > 1;
        for group in table.newcomers_named_by(client) {
            if table.needs_offer(&group) {
                table.starts.offer(&group, present.clone());
            }
            table.starts.note_reader(&group, (!is_shared).then_some(offset));
        }
    }

    /// Stores the ends for each group that a new reader may belong to. Says whether there was any.
    fn offer_to_seekers(&mut self, may_belong: impl Fn(&str) -> bool) -> bool {
        if self.term.is_none() {
            return false;
        }
        let (present, table) = (self.present(), &mut self.table);
        let seekers = table.rosters.keys().filter(|&it| table.needs_offer(it) && !self.askers.contains(it));
        let seekers = Vec::from_iter(seekers.filter(|it| may_belong(it)).cloned());
        seekers.iter().for_each(|group| table.starts.offer(group, present.clone()));
        !seekers.is_empty()
    }

    /// Says whether the table is now within that size.
    pub fn shrink_to(&mut self, bytes_max: usize) -> bool {
        if let Some(excess @ 1..) = self.replica.value().len().checked_sub(bytes_max) {
            let Table { starts, rosters, .. } = &mut self.table;
            starts.shed(excess, |group| !rosters.contains_key(group));
            let value = encode(&self.table);
            if value != self.replica.value() {
                self.replica.propose(value);
            }
        }
        self.replica.value().len() <= bytes_max
    }

    /// Whether an operator may have set the group's offset since then, here or at another leader.
    pub fn may_be_set_since(&self, group: &str, since: Instant) -> bool {
        self.followed_at.max(self.set_at.get(group).copied()) >= Some(since)
    }

    pub fn check_term(&self, term: u64) -> Result<(), Refusal> {
        (self.term == Some(term)).then_some(()).ok_or(ResponseError::NotCoordinator.into())
    }

    /// Whether a majority has the table as it is.
    pub fn is_settled(&self) -> bool {
        self.replica.is_committed(self.replica.version())
    }

    fn follow_replica(&mut self) {
        // The members bring each other up to date without the sender, but no client is served.
        let term = self.replica.serving_term().filter(|_| self.revisions.is_some());
        if self.term != term {
            // A table that a later version has written is not served.
            let table = term.and_then(|_| decode(self.replica.value()).ok());
            (self.term, self.table) = (term.filter(|_| table.is_some()), table.unwrap_or_default());
            let rosters = self.table.rosters.clone().into_iter();
            self.groups = rosters.map(|(name, roster)| (name, Group::restore(Instant::now(), roster))).collect();
            (self.unsent, self.questions, self.unread, self.has_adopted, self.fallbacks) = Default::default();
            let Table { rosters, commits, starts, .. } = &self.table;
            for group in rosters.keys().filter(|&it| !commits.contains_key(it) && starts.needs_offer(it)) {
                self.arrivals.handle_inherited(Instant::now(), group, self.followed_at.unwrap_or(self.opened_at));
            }
        }
    }

    fn follow_sender(&mut self) {
        let Some(revisions) = self.term.and(self.revisions) else { return };
        let is_old = revisions.outdate(self.table.revision);
        if is_old {
            tracing::warn!(
                "the consumer groups' offsets here are lost or old, so they are refused; see `scree offsets`"
            );
            self.drop_table();
        }
        if is_old || self.table.revision.is_some_and(|revision| revisions.need_anew(revision)) {
            self.raise_revision();
            self.replica.propose(encode(&self.table));
        }
        let is_unused =
            revisions.known.or(self.table.revision).is_none() && self.extent.is_some_and(|extent| extent.began_empty);
        if is_unused && !std::mem::replace(&mut self.table.is_complete, true) {
            self.replica.propose(encode(&self.table));
        }
    }

    fn adopt(&mut self, readers: &BTreeSet<String>, host: &dyn Host) {
        if self.term.is_some() && !self.has_adopted {
            let (present, before) = (self.present(), self.table.commits.len());
            self.has_adopted = self.table.adopt(readers, &present, host).is_some();
            if self.table.commits.len() != before {
                self.raise_revision();
                self.replica.propose(encode(&self.table));
            }
        }
    }

    /// Those of a named group that have not been confirmed.
    pub fn take_back_commits(&mut self, group: &str) {
        match self.fallbacks.remove(group) {
            Some(Some(commit)) => self.table.set(group, commit),
            Some(None) => _ = self.table.commits.remove(group),
            None => {}
        }
    }

    /// See [`Table::follow_confirmation`].
    pub fn follow_confirmation(&mut self, group: &str, place: Option<Place>) -> Result<(), Refusal> {
        let place = place.filter(|_| self.has_adopted).ok_or(ResponseError::CoordinatorLoadInProgress)?;
        let outcome = self.table.follow_confirmation(group, place);
        if outcome.map_err(|why| Refusal::new(ResponseError::GroupAuthorizationFailed, why))? {
            self.replica.propose(encode(&self.table));
        }
        Ok(())
    }

    fn raise_revision(&mut self) -> Revision {
        let revisions = self.revisions.expect("it serves only once the sender has been heard");
        *self.table.revision.insert(revisions.next(self.table.revision))
    }

    /// The next for the sender to keep.
    fn poll_revision(&mut self) -> Option<Revision> {
        let latest = self.table.revision.filter(|&revision| Some(revision) != self.sent)?;
        self.unsent.get_or_insert((self.replica.version(), latest));
        self.sent = Some(self.unsent.take_if(|(version, _)| self.replica.is_committed(*version))?.1);
        self.sent
    }

    fn drop_table(&mut self) {
        let Table { commits, revision, .. } = decode(self.replica.value()).unwrap_or_default();
        for (group, Commit { offset, .. }) in commits {
            tracing::warn!(group, offset, "dropped an offset that may be old");
        }
        // No revision may be given out twice.
        (self.table, self.groups) = (Table { revision, ..Table::default() }, BTreeMap::new());
        self.fallbacks.clear();
        self.drops += 1;
        self.replica.propose(encode(&self.table));
    }

    fn expire(&mut self, now: Instant) {
        let changed = self.groups.iter_mut().filter_map(|(name, it)| it.handle_timeout(now).then(|| name.clone()));
        Vec::from_iter(changed).iter().for_each(|name| self.with_group(name, |_, _| ()));
        let Table { starts, choosers, .. } = &mut self.table;
        if choosers.retain(now, |group| starts.open_offer(group).is_some(), |group| self.groups.contains_key(group)) {
            self.replica.propose(encode(&self.table));
        }
        self.arrivals.handle_timeout(now);
        self.questions.retain(|(_, question)| question.strong_count() > 0);
        self.askers.retain(|group| self.term.is_none() || self.groups.contains_key(group));
        self.unread.retain(|group| self.groups.contains_key(group));
        if self.term.is_some() && std::mem::take(&mut self.has_new_reader) && self.offer_to_seekers(|_| true) {
            self.raise_revision();
            self.replica.propose(encode(&self.table));
        }
    }

    fn obey(&mut self, order: Order, host: &dyn Host, is_named: impl Fn(&str) -> bool) -> Result<()> {
        match order {
            Order::Set { group, offset } => {
                ensure!((1..=NAME_BYTES_MAX).contains(&group.len()), "a group's name has 1 to {NAME_BYTES_MAX} bytes");
                let (extent, end) = self.extent.and_then(|it| Some((it, it.end?))).context("it is catching up")?;
                ensure!(!extent.lacks(offset), "a group can go on from offset {} to {end}", extent.start);
                if is_named(&group) {
                    let confirmed = host.place(&group).context("it is catching up")?.confirmed;
                    // The last commit's confirmation may still be on its way.
                    let committed = self.table.commits.get(&group).map(|it| it.offset).filter(|&it| it <= end);
                    let released = confirmed.max(committed.unwrap_or(0));
                    ensure!(
                        offset >= released,
                        "that group is in `readers`, and has released all before offset {released} for pruning; \
                         read those records again under another group's name"
                    );
                    host.set_place(&group, offset)?;
                }
                self.with_group(&group, |members, _| *members = Group::default());
                tracing::warn!(group, offset, "an operator has set a consumer group's offset");
                self.set_at.insert(group.clone(), Instant::now());
                self.fallbacks.remove(&group);
                self.table.set(&group, Commit::at(offset));
            }
            Order::Forget { group } => {
                ensure!(!self.groups.contains_key(&group), "that group has members");
                ensure!(self.table.knows(&group), "no such group is known");
                self.table.commits.remove(&group);
                self.table.starts.forget(&group);
                self.set_at.remove(&group);
            }
            Order::AllowNewGroups => {
                self.table.is_complete = true;
                self.table.starts.forget_shed();
            }
            Order::StartOver => tracing::warn!("an operator has given up the consumer groups' offsets"),
        }
        Ok(())
    }
}

fn decode(value: &[u8]) -> io::Result<Table> {
    if value.is_empty() { Ok(Table::default()) } else { borsh::from_slice(value) }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use scree_log::SimDisk;

    use super::*;
    use crate::Seat;
    use crate::shelf::Stored;

    /// A member that never hears the sender.
    struct CutOff(Mutex<Seat>);

    impl Host for CutOff {
        fn seat(&self) -> Seat {
            *self.0.lock().unwrap()
        }

        fn extent(&self) -> Option<Extent> {
            None
        }

        fn revisions(&self) -> Option<Revisions> {
            None
        }

        fn send_revision(&self, _: Revision) {}

        fn revise_deposit(&self, _: &mut dyn FnMut(&Bytes) -> Option<Bytes>) {}

        fn gossip(&self, _: Bytes) {}
    }

    #[test]
    fn members_become_current_without_the_sender_so_that_one_may_then_die() {
        let hosts = [0, 1, 2].map(|own| Arc::new(CutOff(Mutex::new(Seat { own, members: 3, term: 0, leader: None }))));
        let members =
            hosts.clone().map(|host| Coordinator::open(host, Arc::new(SimDisk::default()), BTreeSet::new()).unwrap());
        for (term, alive) in [(1, &members[..]), (2, &members[1..])] {
            for host in &hosts {
                *host.0.lock().unwrap() = Seat { term, leader: Some(3 - alive.len()), ..host.seat() };
            }
            for member in alive.iter().cycle().take(9) {
                let status = encode(&member.lock().replica.status(Instant::now()));
                alive.iter().for_each(|other| other.handle_gossip(&status));
            }
        }
        let state = members[1].lock();
        assert_eq!((state.replica.serving_term(), state.term), (Some(2), None));
    }

    #[test]
    fn the_first_format_is_read_as_it_was_written() {
        let file = b"\0\x02\0\0\0\0\0\0\0\x09\0\0\0\0\0\0\0\x37\0\0\0\x01\
            \x01\0\0\0\x01\0\0\0g\x07\0\0\0\0\0\0\0\x01\0\0\0t\
            \x01\0\0\0\x01\0\0\0g\x03\0\0\0\x01\x01\0\0\0\x01\0\0\0m\0\x05\0\0\0\x06\0\0\0";
        let Stored::First(stored) = borsh::from_slice(file).unwrap();
        let Table { is_complete, commits, rosters, .. } = decode(Replica::new(Seat::LONE, 0, stored).value()).unwrap();
        let (commit, roster, member) = (&commits["g"], &rosters["g"], &rosters["g"].members[0]);
        assert_eq!((is_complete, commit.offset, &*commit.metadata), (true, 7, "t"));
        assert_eq!((roster.generation, roster.is_stable, &*member.id, member.session_timeout_ms), (3, true, "m", 5));
    }
}

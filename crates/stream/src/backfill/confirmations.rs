//! The sender's copy of what each named reader has confirmed. Without it, an exclusive reader would begin at whatever
//! the receiver's disk remembers (`journal/bugs/w18-standby-repeats.md`).
//!
//! In each session the receiver first gets that copy and raises its own to it. From then on it sends each change, with
//! one item under way at a time, which the sender answers.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use scree_base::{decode, encode};

use super::{Backfiller, Exchange};
use crate::FencingToken;
use crate::inbox::Broken;
use crate::outbox::Outbox;
use crate::progress::ReaderRecords;
use crate::wire::{Generation, Kind, Reused, RollbackId};

/// Each name has an [entry](position_entry) for its position. The other entries have position 0. An exclusive name has
/// one with [`HELD_BY`] and its holder's first token, and [one](reset_entry) once it has been reset after a rollback. A
/// receiver that stops in good order adds [one](FAREWELL) for all.
type Confirmations = BTreeMap<String, u64>;

/// A name's confirmation, its holder, and whether it has been reset since the latest rollback.
type Shared = (u64, Option<FencingToken>, bool);

/// Begins an entry with the receiver's last session, the rollback before that and its last records, in Base64.
const FAREWELL: char = '\u{3}';
const HELD_BY: char = '\0';
const CONFIRMED_AFTER: char = '\u{2}';
/// The sender keeps the holders of so many names that the receiver no longer lists, which shows if one comes back.
const UNLISTED_MAX: usize = 1024;

/// One session's, at the receiver.
#[derive(Default)]
pub struct Recall {
    /// What the sender began with, or was last sent.
    far: Option<Confirmations>,
    /// What `far` was last made of, in the order of the names.
    shared: Option<Vec<Shared>>,
    /// The stream's rollbacks, as this session has settled them.
    reused: Option<Reused>,
    has_said_farewell: bool,
    is_done: bool,
    awaits_answer: bool,
}

impl Recall {
    /// A position from before the latest rollback, or from any other history, counts only where no rollback has reached.
    fn of(&self, name: &str) -> u64 {
        let Some(far) = &self.far else { return 0 };
        far.get(&position_entry(name, self.reused)).copied().unwrap_or_else(|| {
            let prefix = format!("{name}{CONFIRMED_AFTER}");
            let later = far.range(prefix.clone()..).next().filter(|(entry, _)| entry.starts_with(&prefix));
            let position = far.get(name).or(later.map(|(_, position)| position)).map_or(0, |&position| position);
            position.min(Reused::untouched_through(self.reused))
        })
    }

    fn latest_rollback(&self) -> Option<RollbackId> {
        self.reused.map(|reused| reused.latest)
    }

    fn holder_of(&self, name: &str) -> Option<FencingToken> {
        let prefix = format!("{name}{HELD_BY}");
        FencingToken::parse(self.far.as_ref()?.range(prefix.clone()..).next()?.0.strip_prefix(&prefix)?)
    }
}

impl Backfiller {
    /// At the sender: whether it had any when this session began. They then go ahead of its backlog.
    pub fn offers_confirmations(&self) -> bool {
        self.exchange.as_ref().is_some_and(|exchange| exchange.offers_confirmations)
    }

    /// At the sender.
    pub fn handle_receivers_confirmations(&mut self, body: &Bytes) -> Result<(), Broken> {
        self.retention.confirmations = decode(body).map_err(|_| Broken)?;
        let is_farewell = self.farewell_entry().is_some();
        is_farewell.then(|| self.schedule.hurry());
        self.exchange.iter_mut().for_each(|it| (it.owes_confirmations, it.has_heard_farewell) = (true, is_farewell));
        Ok(())
    }

    fn farewell_entry(&self) -> Option<&String> {
        self.retention.confirmations.keys().find(|entry| entry.starts_with(FAREWELL))
    }

    /// Its receiver will not say it again, and any member that runs may lead next.
    fn does_a_peer_lack_farewell(&self) -> bool {
        let group = self.group.as_ref().filter(|_| self.exchange.as_ref().is_some_and(|it| it.has_heard_farewell));
        group.is_some_and(|group| self.farewell_entry().is_some_and(|entry| !group.peers.do_all_list(entry)))
    }

    /// At the sender.
    pub fn answer_confirmations(&mut self, outbox: &mut Outbox) {
        let may_answer = !self.does_a_peer_lack_farewell();
        if let Some(exchange) = self.exchange.as_mut().filter(|it| it.is_open && it.owes_confirmations && may_answer) {
            exchange.owes_confirmations = false;
            outbox.send(exchange.session, Kind::Confirmations, encode(&self.retention.confirmations).into(), 0);
        }
    }

    /// At the receiver.
    pub fn handle_senders_confirmations(&mut self, body: &Bytes) -> Result<(), Broken> {
        if let Some(recall) = self.exchange.as_mut().map(|exchange| &mut exchange.recall) {
            recall.far.get_or_insert(decode(body).map_err(|_| Broken)?);
            recall.awaits_answer = false;
        }
        Ok(())
    }

    /// At the receiver.
    pub fn note_no_confirmations_offered(&mut self) {
        self.exchange.iter_mut().for_each(|exchange| _ = exchange.recall.far.get_or_insert_default());
    }

    /// At the receiver. Says whether it has taken in the sender's copy just now, which waits until its log is that long.
    /// No reader had seen more than `head` when the session began, so whatever lies beyond both is of another history.
    pub fn recall_confirmations(&mut self, synced: u64, head: u64, reused: Option<Reused>) -> bool {
        let open = self.exchange.as_mut().filter(|exchange| exchange.is_open);
        let Some(recall) = open.map(|it| &mut it.recall).filter(|it| it.far.is_some() && !it.is_done) else {
            return false;
        };
        recall.reused = reused;
        if self.retention.confirmations.keys().any(|name| (synced + 1..=head).contains(&recall.of(name))) {
            return false;
        }
        for (name, own) in &mut self.retention.confirmations {
            *own = Some(recall.of(name)).filter(|&position| position <= synced).map_or(*own, |it| it.max(*own));
        }
        recall.is_done = true;
        true
    }

    /// At the receiver.
    pub fn senders_confirmation_and_holder(&self, name: &str) -> (u64, Option<FencingToken>) {
        self.exchange.as_ref().map_or((0, None), |it| (it.recall.of(name), it.recall.holder_of(name)))
    }

    /// At the receiver: the names that have had a holder, by the sender's copy.
    pub fn senders_exclusive_names(&self) -> impl Iterator<Item = &str> {
        let entries = self.exchange.iter().flat_map(|it| &it.recall.far).flat_map(BTreeMap::keys);
        entries.filter_map(|entry| Some(entry.rsplit_once(HELD_BY)?.0))
    }

    /// At the receiver, by the sender's copy.
    pub fn was_reset_after(&self, name: &str, reused: Reused) -> bool {
        let far = self.exchange.as_ref().and_then(|it| it.recall.far.as_ref());
        far.is_some_and(|far| far.contains_key(&reset_entry(name, reused)))
    }

    /// At the receiver: the records with which the receiver of that session has stopped, if it did so in good order.
    pub fn farewell_of(&self, session: Generation) -> Option<ReaderRecords> {
        let recall = &self.exchange.as_ref()?.recall;
        let entry = recall.far.as_ref()?.keys().find_map(|entry| entry.strip_prefix(FAREWELL))?;
        let (said_in, rollback, records): (Generation, _, _) = decode(&BASE64_STANDARD.decode(entry).ok()?).ok()?;
        (said_in == session && recall.latest_rollback() == rollback).then_some(records)
    }

    /// At the receiver. `None` outside a session.
    pub fn has_sender_taken_farewell(&self) -> Option<bool> {
        self.exchange.as_ref().map(|it| it.recall.has_said_farewell && !it.recall.awaits_answer)
    }

    /// At the receiver. It shares none beyond what is `synced`, so a higher copy shows that it was restored.
    pub fn share_confirmations(
        &mut self,
        outbox: &mut Outbox,
        farewell: Option<(Generation, &ReaderRecords)>,
        synced: impl Fn(&str) -> Shared,
    ) {
        let Some(Exchange { session, recall, .. }) = &mut self.exchange else { return };
        if !recall.is_done || recall.awaits_answer {
            return;
        }
        let shared = self.retention.confirmations.iter().map(|(name, &position)| {
            let (confirmed, holder, is_reset) = synced(name);
            (position.min(confirmed.max(recall.of(name))), holder, is_reset)
        });
        let is_unchanged = recall.shared.as_ref().is_some_and(|last| shared.clone().eq(last.iter().copied()));
        if is_unchanged && recall.has_said_farewell == farewell.is_some() {
            return;
        }
        let is_listed = |name: &str| self.retention.confirmations.contains_key(name);
        let is_unlisted = |entry: &&String| entry.rsplit_once(HELD_BY).is_some_and(|(name, _)| !is_listed(name));
        let unlisted = recall.far.iter().flat_map(BTreeMap::keys).filter(is_unlisted).take(UNLISTED_MAX);
        let (shared, mut copy) = (Vec::from_iter(shared), Confirmations::from_iter(unlisted.map(|it| (it.clone(), 0))));
        for (name, &(position, holder, is_reset)) in self.retention.confirmations.keys().zip(&shared) {
            copy.extend(recall.reused.filter(|_| is_reset).map(|reused| (reset_entry(name, reused), 0)));
            copy.extend((position > 0).then(|| (position_entry(name, recall.reused), position)));
            copy.extend(holder.max(recall.holder_of(name)).map(|token| (format!("{name}{HELD_BY}{token}"), 0)));
        }
        if let Some((session, records)) = farewell {
            let text = BASE64_STANDARD.encode(encode(&(session, recall.latest_rollback(), records)));
            copy.insert(format!("{FAREWELL}{text}"), 0);
        }
        (recall.shared, recall.has_said_farewell) = (Some(shared), farewell.is_some());
        if recall.far.as_ref() != Some(&copy) {
            let sent = recall.far.insert(copy);
            outbox.send(*session, Kind::Confirmations, encode(sent).into(), 0);
            recall.awaits_answer = true;
        }
    }
}

/// A position means nothing without its history, so the entry names the latest rollback before the confirmation.
fn position_entry(name: &str, reused: Option<Reused>) -> String {
    reused.map_or_else(|| name.to_owned(), |reused| format!("{name}{CONFIRMED_AFTER}{:08x}", reused.latest.0))
}

fn reset_entry(name: &str, reused: Reused) -> String {
    format!("{name}\u{1}{:08x}", reused.latest.0)
}

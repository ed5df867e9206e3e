//! The sender's copy of what each named reader has confirmed. Without it, an exclusive reader would begin at whatever
//! the receiver's disk remembers (`journal/bugs/w18-standby-repeats.md`).
//!
//! In each session the receiver first gets that copy and raises its own to it. From then on it sends each change, with
//! one item under way at a time, which the sender answers.

use std::collections::BTreeMap;

use bytes::Bytes;
use scree_base::{decode, encode};

use super::{Backfiller, Exchange};
use crate::FencingToken;
use crate::inbox::Broken;
use crate::outbox::Outbox;
use crate::recovery::admission::Reused;
use crate::wire::Kind;

/// An exclusive name has a second entry, with position 0: the name, [`HELD_BY`] and its holder's first token. One that
/// has been reset after a rollback has a [third](reset_entry).
type Confirmations = BTreeMap<String, u64>;

/// A name's confirmation, its holder, and the rollback after which it was reset.
type Shared = (u64, Option<FencingToken>, Option<Reused>);

const HELD_BY: char = '\0';
/// The sender keeps the holders of so many names that the receiver no longer lists, which shows if one comes back.
const UNLISTED_MAX: usize = 1024;

/// One session's, at the receiver.
#[derive(Default)]
pub struct Recall {
    /// What the sender began with, or was last sent.
    far: Option<Confirmations>,
    /// What `far` was last made of, in the order of the names.
    shared: Option<Vec<Shared>>,
    is_done: bool,
    awaits_answer: bool,
}

impl Recall {
    fn of(&self, name: &str) -> u64 {
        self.far.as_ref().and_then(|far| far.get(name)).map_or(0, |&position| position)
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
        self.exchange.iter_mut().for_each(|exchange| exchange.owes_confirmations = true);
        Ok(())
    }

    /// At the sender.
    pub fn answer_confirmations(&mut self, outbox: &mut Outbox) {
        if let Some(exchange) = self.exchange.as_mut().filter(|it| it.is_open && it.owes_confirmations) {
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
    pub fn recall_confirmations(&mut self, synced: u64, head: u64) -> bool {
        let open = self.exchange.as_mut().filter(|exchange| exchange.is_open);
        let Some(Recall { far: Some(far), is_done: is_done @ false, .. }) = open.map(|it| &mut it.recall) else {
            return false;
        };
        if far.values().any(|&position| synced < position && position <= head) {
            return false;
        }
        for (name, own) in &mut self.retention.confirmations {
            *own = far.get(name).filter(|&&position| position <= synced).map_or(*own, |&it| it.max(*own));
        }
        *is_done = true;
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

    /// At the receiver. It shares none beyond what is `synced`, so a higher copy shows that it was restored.
    pub fn share_confirmations(&mut self, outbox: &mut Outbox, synced: impl Fn(&str) -> Shared) {
        let Some(Exchange { session, recall, .. }) = &mut self.exchange else { return };
        if !recall.is_done || recall.awaits_answer {
            return;
        }
        let shared = self.retention.confirmations.iter().map(|(name, &position)| {
            let (confirmed, holder, reset) = synced(name);
            (position.min(confirmed.max(recall.of(name))), holder, reset)
        });
        if recall.shared.as_ref().is_some_and(|last| shared.clone().eq(last.iter().copied())) {
            return;
        }
        let is_listed = |name: &str| self.retention.confirmations.contains_key(name);
        let is_unlisted = |entry: &&String| entry.rsplit_once(HELD_BY).is_some_and(|(name, _)| !is_listed(name));
        let unlisted = recall.far.iter().flat_map(BTreeMap::keys).filter(is_unlisted).take(UNLISTED_MAX);
        let (shared, mut copy) = (Vec::from_iter(shared), Confirmations::from_iter(unlisted.map(|it| (it.clone(), 0))));
        for (name, &(position, holder, reset)) in self.retention.confirmations.keys().zip(&shared) {
            copy.extend(reset.map(|reused| (reset_entry(name, reused), 0)));
            copy.extend((position > 0).then(|| (name.clone(), position)));
            copy.extend(holder.max(recall.holder_of(name)).map(|token| (format!("{name}{HELD_BY}{token}"), 0)));
        }
        recall.shared = Some(shared);
        if recall.far.as_ref() != Some(&copy) {
            let sent = recall.far.insert(copy);
            outbox.send(*session, Kind::Confirmations, encode(sent).into(), 0);
            recall.awaits_answer = true;
        }
    }
}

fn reset_entry(name: &str, Reused { first, last }: Reused) -> String {
    format!("{name}\u{1}{first}-{last}")
}

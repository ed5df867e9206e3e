//! The far end's recent incarnations. Two can run at once, on machines with one key, and each answers whatever reaches
//! it.
//!
//! Items are of use only to the *partner*, which is in this end's session. An incarnation that has been seen to run
//! beside the partner is a *twin*: statuses pass to it and from it, but a path that ends there delivers nothing.
//!
//! A group's leader has an incarnation for each term. It is *deposed*, and not heard at all, while a later one is seen
//! to run.

use std::collections::VecDeque;
use std::time::Duration;

use scree_base::{Incarnation, Instant};

use super::seal::Status;
use crate::limits::INCARNATIONS_MAX;

/// A term counts for this long after its last sign of life, since a group that has lost its disks goes back to lower ones.
const TERM_LEASE: Duration = Duration::from_secs(2);

/// The one whose status was last given comes first.
#[derive(Debug, Default)]
pub struct Incarnations(VecDeque<Known>);

#[derive(Clone, Copy, Debug)]
struct Known {
    incarnation: Incarnation,
    /// Of its newest status.
    version: u64,
    session: u16,
    /// It ran before the first of these times, and after the second.
    heard_at: Instant,
    alive_at: Instant,
}

impl Incarnations {
    /// Says whether to give the status. It is given again after one of another incarnation, which may be a dead
    /// incarnation's that relays have held back.
    pub fn handle_status(&mut self, now: Instant, incarnation: Incarnation, status: &Status) -> bool {
        let Status { version, session, .. } = *status;
        let first = Known { incarnation, version: 1, session, heard_at: now, alive_at: Instant::START };
        let known = self.0.iter().copied().find(|known| known.incarnation == incarnation).unwrap_or(first);
        let was_last = self.0.front().is_some_and(|last| (last.incarnation, last.version) == (incarnation, version));
        let is_news = version >= known.version && !was_last;
        if is_news {
            self.0.retain(|known| known.incarnation != incarnation);
            self.0.push_front(Known { version, session, ..known });
            self.0.truncate(INCARNATIONS_MAX);
        }
        is_news
    }

    /// The one whose status was last given.
    pub fn latest(&self) -> Option<Incarnation> {
        self.0.front().map(|known| known.incarnation)
    }

    /// It has had something that this end sent at that time.
    pub fn handle_sign(&mut self, incarnation: Incarnation, at: Instant) {
        self.0
            .iter_mut()
            .filter(|known| known.incarnation == incarnation)
            .for_each(|known| known.alive_at = known.alive_at.max(at));
    }

    pub fn is_deposed(&self, now: Instant, incarnation: Incarnation) -> bool {
        let runs = |known: &&Known| known.alive_at > Instant::START && now < known.alive_at + TERM_LEASE;
        self.0.iter().filter(runs).any(|known| known.incarnation.term() > incarnation.term())
    }

    pub fn partner(&self, session: u16) -> Option<Incarnation> {
        self.in_session(session).map(|partner| partner.incarnation)
    }

    /// The partner's successor is none, so a restart costs no path its standing.
    pub fn twins(&self, session: u16) -> impl Iterator<Item = Incarnation> {
        let partner = self.in_session(session);
        let is_beside = |one: &Known, other: &Known| one.alive_at > other.heard_at && other.alive_at > one.heard_at;
        let is_twin = move |it: &&Known| it.session != session && partner.is_some_and(|partner| is_beside(it, partner));
        self.0.iter().filter(is_twin).map(|twin| twin.incarnation)
    }

    fn in_session(&self, session: u16) -> Option<&Known> {
        self.0.iter().find(|known| known.session == session && session != 0)
    }
}

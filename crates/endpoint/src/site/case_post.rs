//! Carries the notes of a [`CaseMirror`] between the ends, and their [`Revocations`], on a thread of its own. The carrier
//! takes one at a time.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use scree_base::{Charter, Instant, NodeId, Rope, Verified, decode, encode};
use scree_carrier::{may_send_note, send_note};
use scree_mesh::MeshEndpoint;
use scree_net::{Clock, Handle};

use super::case_listing::CaseListing;
use super::case_mirror::CaseMirror;
use super::casebook::Index;
use super::exclusions::Exclusions;
use crate::access::{Access, Revocations};

const LOOK_GAP: Duration = Duration::from_millis(250);
/// Further notes are dropped. An honest end sends one at each look.
const NOTES_QUEUED_MAX: usize = 8;
/// A list may be lost, so it is repeated after [`LOOK_GAP`], and then ever more seldom.
const LIST_GAP_MAX: Duration = Duration::from_secs(60);

pub struct CasePost(mpsc::SyncSender<Rope>);

struct Worker {
    is_sender: bool,
    mirror: CaseMirror,
    listing: CaseListing,
    exclusions: Exclusions,
    mesh_endpoint: Handle<MeshEndpoint>,
    /// The list as the mirror has it, and the volume and the number of its cases that come next.
    seen: Option<Arc<Index>>,
    next: (usize, usize),
    access: Option<Arc<Access>>,
    /// The list that was last sent in this session, when it is next due, and the gap before that.
    told: Option<(Revocations, Instant, Duration)>,
}

impl CasePost {
    /// `session` names the ends' present session, if they have one.
    pub fn start<S: PartialEq>(
        charter: &Verified<Charter>,
        exclusions: Exclusions,
        access: Option<Arc<Access>>,
        mesh_endpoint: Handle<MeshEndpoint>,
        session: impl Fn() -> Option<S> + Send + 'static,
    ) -> io::Result<CasePost> {
        let is_sender = charter.node.end() == NodeId::SENDER;
        let (mirror, listing) = (CaseMirror::new(is_sender, *charter.signer()), CaseListing::default());
        let worker = Worker {
            is_sender,
            mirror,
            listing,
            exclusions,
            mesh_endpoint,
            seen: None,
            next: (0, 0),
            access,
            told: None,
        };
        let (post, notes) = mpsc::sync_channel(NOTES_QUEUED_MAX);
        std::thread::Builder::new().name("case post".into()).spawn(move || worker.run(&notes, session))?;
        Ok(CasePost(post))
    }

    /// Does not block.
    pub fn deliver(&self, note: Rope) {
        self.0.try_send(note).ok();
    }
}

impl Worker {
    fn run<S: PartialEq>(mut self, notes: &mpsc::Receiver<Rope>, session: impl Fn() -> Option<S>) {
        let (clock, mut last_session) = (Clock::start(), None);
        loop {
            std::thread::sleep(LOOK_GAP);
            let (now, session) = (clock.now(), session());
            let count = self.exclusions.count();
            self.read_new_cases(now);
            self.mirror.handle_count(count);
            if session != last_session {
                session.iter().for_each(|_| self.mirror.handle_session(now));
                self.access.iter().for_each(|access| access.handle_session_end());
                (last_session, self.told) = (session, None);
            }
            // One at a time, so that the mirror hears what has been stored before it takes many more.
            let is_for_mirror = |note: &Bytes| !self.take_list(note);
            let note = notes.try_iter().map(|note| note.join()).find(is_for_mirror);
            if let Some(note) = note.and_then(|note| decode(&note).ok()) {
                self.mirror.handle_note(now, note).into_iter().for_each(|case| self.exclusions.take_over(case));
            }
            let copied = self.mirror.copied_count();
            let is_crossing = self.is_sender && last_session.is_some();
            self.exclusions.set_counts(self.listing.advance(now, count, is_crossing.then_some(copied)), copied);
            if last_session.is_some()
                && !self.send_list(now)
                && self.mirror.has_note(now)
                && self.is_lane_idle()
                && let Some(note) = self.mirror.poll_note(now)
            {
                let note = encode(&note).into();
                self.mesh_endpoint.call(|mesh_endpoint, _| send_note(mesh_endpoint, note));
            }
        }
    }

    /// Returns whether the note is one.
    fn take_list(&self, note: &[u8]) -> bool {
        let Some(list) = Revocations::from_note(note) else { return false };
        self.access.iter().for_each(|access| access.handle_far_list(list.clone()));
        true
    }

    /// Returns whether it has taken the lane.
    fn send_list(&mut self, now: Instant) -> bool {
        let Some(list) = self.access.as_ref().map(|access| access.revocations()) else { return false };
        let gap = match self.told.as_ref().filter(|(told, ..)| *told == list) {
            Some(&(_, due, _)) if now < due => return false,
            Some(&(.., gap)) => LIST_GAP_MAX.min(2 * gap),
            None => LOOK_GAP,
        };
        if !self.is_lane_idle() {
            return false;
        }
        let note = list.to_note().into();
        self.mesh_endpoint.call(|mesh_endpoint, _| send_note(mesh_endpoint, note));
        self.told = Some((list, now + gap, gap));
        true
    }

    /// A volume that cannot be read is left out, and the far end gives back what it has of that.
    fn read_new_cases(&mut self, now: Instant) {
        let index = self.exclusions.index();
        if self.seen.replace(index.clone()).is_some_and(|seen| Arc::ptr_eq(&seen, &index)) {
            return;
        }
        for number in self.next.0..index.volumes() {
            let (entries, skipped) = (index.volume(number), if number == self.next.0 { self.next.1 } else { 0 });
            let entries = entries.unwrap_or_default();
            self.mirror.handle_stored(now, entries.get(skipped..).unwrap_or_default());
            self.next = (number, entries.len());
        }
    }

    fn is_lane_idle(&self) -> bool {
        let (reply, answer) = mpsc::channel();
        self.mesh_endpoint.call(move |it, _| _ = reply.send(may_send_note(it)));
        answer.recv().unwrap_or(false)
    }
}

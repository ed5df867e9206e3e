//! Carries the notes of a [`CaseMirror`] between the ends, on a thread of its own. The carrier takes one at a time.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use scree_base::{Charter, Instant, NodeId, Rope, Verified, decode, encode};
use scree_carrier::{may_send_note, send_note};
use scree_mesh::MeshEndpoint;
use scree_net::{Clock, Handle};

use super::case_listing::CaseListing;
use super::case_mirror::CaseMirror;
use super::casebook::Index;
use super::exclusions::Exclusions;

const LOOK_GAP: Duration = Duration::from_millis(250);
/// Further notes are dropped. An honest end sends one at each look.
const NOTES_QUEUED_MAX: usize = 8;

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
}

impl CasePost {
    /// `session` names the ends' present session, if they have one.
    pub fn start<S: PartialEq>(
        charter: &Verified<Charter>,
        exclusions: Exclusions,
        mesh_endpoint: Handle<MeshEndpoint>,
        session: impl Fn() -> Option<S> + Send + 'static,
    ) -> io::Result<CasePost> {
        let is_sender = charter.node.end() == NodeId::SENDER;
        let (mirror, listing) = (CaseMirror::new(is_sender, *charter.signer()), CaseListing::default());
        let worker = Worker { is_sender, mirror, listing, exclusions, mesh_endpoint, seen: None, next: (0, 0) };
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
                last_session = session;
            }
            // One at a time, so that the mirror hears what has been stored before it takes many more.
            if let Some(note) = notes.try_recv().ok().and_then(|note| decode(&note.join()).ok()) {
                self.mirror.handle_note(now, note).into_iter().for_each(|case| self.exclusions.take_over(case));
            }
            let copied = self.mirror.copied_count();
            let is_crossing = self.is_sender && last_session.is_some();
            self.exclusions.set_counts(self.listing.advance(now, count, is_crossing.then_some(copied)), copied);
            if last_session.is_some()
                && self.mirror.has_note(now)
                && self.is_lane_idle()
                && let Some(note) = self.mirror.poll_note(now)
            {
                let note = encode(&note).into();
                self.mesh_endpoint.call(|mesh_endpoint, _| send_note(mesh_endpoint, note));
            }
        }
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

//! A relay: takes packets, lets them slide, and passes notes back.

mod crumbs;

use std::collections::BTreeMap;
use std::time::Duration;

use crumbs::Crumbs;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use scree_base::{Charter, Instant, Life, NodeId, PublicKeys, SecretKey, Verified};

use crate::account::Discard;
use crate::limits::{FLAT_NOTE_BYTES, TRAIL_HOPS_MAX};
use crate::slide::{Arrival, Progress, Slide};
use crate::wire::{Course, Frame, Note, Outcome, PacketId, ReportKey, VerifiedPacket};
use crate::{Connection, Input, Machine, Output};

/// Time for a buffer to run empty over the longest links. Corrupt givers can ignore a pause and keep it from that.
const PAUSE_TIME_MAX: Duration = Duration::from_millis(250);
/// From one pause to the next, so that requests which relays have held back cost honest givers a twentieth at most.
const PAUSE_INTERVAL_MIN: Duration = Duration::from_secs(5);

/// It keeps nothing on disk: each start is a new life with empty books.
pub struct Relay {
    slide: Slide,
    crumbs: Crumbs,
    /// By the origin's exchange key.
    report_keys: BTreeMap<[u8; 32], ReportKey>,
    /// The newest request for a record. It is answered as soon as the buffer is empty.
    audit: Option<PacketId>,
    pause_again_at: Instant,
}

impl Relay {
    /// `seed` must be fresh at every start, or two lives could be taken for one.
    pub fn new(charter: Verified<Charter>, key: SecretKey, seed: [u8; 32]) -> Relay {
        let life = Life::draw(&mut ChaCha20Rng::from_seed(seed));
        Relay {
            slide: Slide::new(charter, key, life),
            crumbs: Crumbs::default(),
            report_keys: BTreeMap::new(),
            audit: None,
            pause_again_at: Instant::START,
        }
    }

    /// `charter` must be of the same node and root, and accept `key`.
    pub fn reload(&mut self, now: Instant, charter: Verified<Charter>, key: SecretKey) {
        self.slide.reload(now, charter, key);
        self.report_keys.clear();
    }

    pub fn slide_mut(&mut self) -> &mut Slide {
        &mut self.slide
    }

    pub fn handle_arrival(&mut self, now: Instant, arrival: Arrival) {
        match arrival {
            Arrival::Packet { giver, packet } => self.handle_packet(now, giver, packet),
            Arrival::Flood { giver, mut trail, packet } => {
                trail.push(self.slide.charter.node);
                trail.truncate(TRAIL_HOPS_MAX);
                self.slide.spread(now, &packet, trail, Some(giver));
            }
            Arrival::Note { from, packet, note } => self.pass_back(now, packet, Some(from), note),
        }
    }

    fn handle_packet(&mut self, now: Instant, giver: Connection, packet: VerifiedPacket) {
        if packet.timetable().is_some() {
            let key = self.report_key(packet.signer()).clone();
            return self.slide.forward(now, &packet, Some(giver), Some(key));
        }
        let map = if let Course::Shaped(map) = &packet.course { Some(map) } else { None };
        self.crumbs.insert(now, packet.id(), giver, map.map_or(FLAT_NOTE_BYTES, |map| map.note_bytes));
        if map.is_some_and(|map| map.goal == self.slide.charter.node) {
            self.slide.ledger.discard(packet.id(), Discard::Arrived);
            self.handle_audit(now, packet.id());
        } else {
            self.slide.hold(now, packet, Some(giver));
        }
    }

    /// Asked twice and never idle in between, it pauses for the moment that its buffer needs to run empty.
    fn handle_audit(&mut self, now: Instant, request: PacketId) {
        if self.audit.replace(request).is_some() && now >= self.pause_again_at {
            (self.slide.paused_until, self.pause_again_at) = (now + PAUSE_TIME_MAX, now + PAUSE_INTERVAL_MIN);
        }
    }

    fn pass_back(&mut self, now: Instant, packet: PacketId, from: Option<NodeId>, note: Note) {
        if let Some(giver) = self.crumbs.spend(now, packet, from, note.weight_bytes()) {
            self.slide.links.send_back(now, giver, &Frame::Note { packet, note });
        }
    }

    fn send_report(&mut self, now: Instant, Progress { packet, origin, report }: Progress) {
        if let Outcome::Passed { custody, .. } = &report.outcome {
            self.crumbs.handle_passed(packet, custody.unverified().taker);
        }
        let node = self.slide.charter.node;
        let sealed = self.report_key(origin).seal(packet, node, report);
        self.pass_back(now, packet, None, Note::Report(sealed));
    }

    fn report_key(&mut self, origin: PublicKeys) -> &ReportKey {
        self.report_keys.entry(origin.exchange).or_insert_with(|| ReportKey::new(&self.slide.key, &origin))
    }

    fn answer_audit(&mut self, now: Instant) {
        if let Some(request) = self.audit.take_if(|_| self.slide.is_empty()) {
            self.slide.paused_until = Instant::START;
            let record = self.slide.key.sign(self.slide.ledger.record(*self.slide.charter.signer()));
            self.pass_back(now, request, None, Note::Record(record));
        }
    }
}

impl Machine for Relay {
    fn handle_input(&mut self, now: Instant, input: Input) {
        if let Some(arrival) = self.slide.handle_input(now, input) {
            self.handle_arrival(now, arrival);
        }
        // A report has to go back ahead of the notes from further on.
        while let Some(progress) = self.slide.poll_progress() {
            self.send_report(now, progress);
        }
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.slide.handle_timeout(now);
    }

    fn poll_output(&mut self, now: Instant) -> Option<Output> {
        while let Some(progress) = self.slide.poll_progress() {
            self.send_report(now, progress);
        }
        self.answer_audit(now);
        self.slide.poll_output(now)
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.slide.poll_timeout()
    }
}

//! An anchor beside a sound data folder, opened by a lone end or grown into a member. The input says what the anchor's
//! files hold, and they are given the right checksums.

use std::sync::Arc;

use arbitrary::{Arbitrary, Unstructured};
use scree_base::{Instant, SecretKey, encode};
use scree_group::{Holder, Roster};
use scree_log::{Disk, Record, Register, Ring, SimDisk, Span};
use scree_stream::{Digest, Endpoint, Machine, Mark, Receiver, Seated, Sender, Settings};

use super::CAST;
use super::log::{Number, SEGMENT_BYTES};
use super::stream::{STREAM, first_batch};

const PAGE_BYTES: usize = 4096;
const SESSION_BYTES: usize = 448;
const RING_SALT: u64 = 1;

#[derive(Arbitrary)]
struct Anchor<'a> {
    is_senders: bool,
    grows: bool,
    epoch: Option<Number>,
    /// It holds the stream's first batch.
    has_ring: bool,
    pages: [Option<Note>; 2],
    /// The front of that register, of which the rest is zeros.
    session: Option<&'a [u8]>,
    /// Where format 3 has its note.
    first_page: &'a [u8],
}

#[derive(Arbitrary)]
struct Note {
    number: Number,
    epochs: [Number; 3],
    written: Number,
    saved: Option<(AnyMark, Option<u32>)>,
    ring: Option<([AnyMark; 3], bool)>,
}

#[derive(Clone, Copy, Arbitrary)]
enum AnyMark {
    Origin,
    FirstBatch,
    Other(Number),
}

/// Whatever the anchor holds, each end opens it or refuses it.
pub fn files(input: &[u8]) {
    let Ok(anchor) = Anchor::arbitrary_take_rest(Unstructured::new(input)) else { return };
    let (disk, files) = (Arc::new(SimDisk::default()), Arc::new(anchor.write()));
    store(&disk, "checkpoint", &encode(&(STREAM, Mark::origin(STREAM), 0u32)));
    let end = if anchor.is_senders { Sender::END } else { Receiver::END };
    let (charter, key) = (CAST.charter(end), CAST.key(end).clone());
    let settings = Settings { segment_bytes: SEGMENT_BYTES, ..Settings::default() };
    match (anchor.grows, anchor.is_senders) {
        (false, true) => _ = Sender::open(disk, files, charter, key, settings, [0; 32]).map(|(it, _)| it.report()),
        (false, false) => _ = Receiver::open(disk, files, charter, key, settings, [0; 32]).map(|(it, _)| it.report()),
        (true, true) => grow::<Sender>(disk, files, settings),
        (true, false) => grow::<Receiver>(disk, files, settings),
    }
}

fn grow<E: Machine>(disk: Arc<SimDisk>, anchor: Arc<SimDisk>, settings: Settings) {
    let (root, key) = (SecretKey::from_seed([9; 32]), CAST.key(E::END).clone());
    let seats = vec![Holder { key: key.public().signing, address: ([0; 4], 0).into() }];
    let roster = root.sign(Roster { end: E::END, serial: 1, seats }).verify(&root.public().signing).unwrap();
    let opened =
        Seated::<E>::open(Instant::START, disk, Some(anchor), CAST.charter(E::END), key, roster, settings, [0; 32]);
    _ = opened.map(|(member, _)| member.report());
}

impl Anchor<'_> {
    fn write(&self) -> SimDisk {
        let disk = SimDisk::default();
        if let Some(epoch) = self.epoch {
            store(&disk, "anchor", &encode(&(Some(STREAM), [0u8; 2], generation(epoch), false)));
        }
        self.session.into_iter().for_each(|front| store(&disk, "session", &padded(front, SESSION_BYTES)));
        if self.has_ring {
            let mut ring = Ring::open(Arc::new(disk.clone()), None, RING_SALT).unwrap().0;
            ring.keep_only(&[Record { span: Span::new(1, 2), body: first_batch().into() }]).unwrap();
        }
        let pair =
            self.pages.each_ref().map(|note| padded(&note.as_ref().map(Note::sealed).unwrap_or_default(), PAGE_BYTES));
        let pages = [padded(self.first_page, PAGE_BYTES), pair.concat(), pair.concat()];
        disk.create("reach").unwrap().write_at(0, &pages.concat()).unwrap();
        disk
    }
}

impl Note {
    fn sealed(&self) -> Vec<u8> {
        let [written, saved, joined] = self.epochs.map(generation);
        let saved = self.saved.map(|(mark, writer_epoch)| (saved, mark.get(), writer_epoch));
        let ring = self.ring.map(|(marks, is_agreed)| (RING_SALT, marks.map(AnyMark::get), is_agreed));
        let note = (self.number.get(), written, self.written.get(), saved, joined, ring);
        encode(&(note, Digest::of(&encode(&note))))
    }
}

impl AnyMark {
    fn get(self) -> Mark {
        match self {
            AnyMark::Origin => Mark::origin(STREAM),
            AnyMark::FirstBatch => Mark { position: 2, digest: Digest::of(&first_batch()) },
            AnyMark::Other(position) => Mark { position: position.get(), ..AnyMark::FirstBatch.get() },
        }
    }
}

fn generation(epoch: Number) -> (u64, u32) {
    (epoch.get(), 0)
}

fn padded(front: &[u8], bytes: usize) -> Vec<u8> {
    front.iter().copied().chain(std::iter::repeat(0)).take(bytes).collect()
}

fn store(disk: &SimDisk, name: &str, value: &[u8]) {
    Register::open(Arc::new(disk.clone()), name).and_then(|(mut register, _)| register.store(value)).unwrap();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sender_takes_such_a_note_for_its_own() {
        let (one, marks) = (Number::Small(1), [AnyMark::Origin, AnyMark::FirstBatch, AnyMark::FirstBatch]);
        let note = Note { number: one, epochs: [one; 3], written: one, saved: None, ring: Some((marks, true)) };
        let (epoch, pages) = (Some(one), [None, Some(note)]);
        let anchor =
            Anchor { is_senders: true, grows: false, epoch, has_ring: true, pages, session: None, first_page: &[] };
        let (disk, anchor) = (Arc::new(SimDisk::default()), Arc::new(anchor.write()));
        store(&disk, "checkpoint", &encode(&(STREAM, Mark::origin(STREAM), 0u32)));
        let (charter, key) = (CAST.charter(Sender::END), CAST.key(Sender::END).clone());
        let (sender, _) = Sender::open(disk, anchor, charter, key, Settings::default(), [0; 32]).unwrap();
        assert_eq!(sender.report().synced_through, 2);
    }
}

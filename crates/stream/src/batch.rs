//! The unit that is synced, sent and receipted. Its bytes are the same in both logs and on the wire.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use scree_base::Malformed;
use scree_log::{Record, Span};

use crate::limits::{BATCH_BYTES_MAX, BATCH_BYTES_TARGET, COMMIT_BYTES_MAX};
use crate::producers::{Count, Lifetime, checksum_after};
use crate::recovery::seams::Seam;
use crate::{Digest, Mark, ProducerId, ShortDigest};

const MARK_BYTES: usize = 8 + 32;
/// At most: the name's length, the first seq and the count, and after the messages the checksum and the lifetime.
const RUN_FRAMING_BYTES: usize = 1 + 8 + 4 + 16 + 5;
/// Set in a run's count, unless it is of format 1 and ends with its messages.
const HAS_CHECKSUM: u32 = 1 << 31;
const LENGTH_BYTES: usize = 4;
/// Of a run without a name or messages. Its first seq is the seam that it carries, or 0.
const SIGN_BYTES: usize = 1 + 8 + 4;
/// Ends a batch whose last request goes on in the next.
const CONTINUED: [u8; SIGN_BYTES] = [0; SIGN_BYTES];
/// Batches are cut from blocks of this size, so that most need no allocation.
const ARENA_BYTES: usize = 1 << 20;

/// One or more messages at consecutive positions. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Batch {
    pub before: Mark,
    pub end: Mark,
    pub bytes: Bytes,
    pub payload_bytes: u32,
    /// Whose counts it raises, and to what.
    pub counts: Arc<[(ProducerId, Count)]>,
    /// It ends inside a request, and counts for nothing without the rest of that.
    pub is_continued: bool,
    /// It is the first of a sender's life.
    pub seam: Option<Seam>,
}

/// The fields are slices of the batch that they came in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    pub position: u64,
    /// UTF-8.
    pub producer: Bytes,
    pub seq: u64,
    pub payload: Bytes,
    pub digest: ShortDigest,
}

impl Batch {
    pub fn parse(bytes: Bytes) -> Result<Batch, Malformed> {
        let (mut counts, mut payload_bytes) = (Vec::new(), 0);
        let Frame { before, seam, is_continued } = walk(&bytes, |seen| {
            counts.extend(seen.count.map(|count| (ProducerId::of(seen.producer), count)));
            payload_bytes += seen.payload.len() as u32;
        })?;
        let end = Mark { position: counts.last().ok_or(Malformed)?.1.position, digest: Digest::of(&bytes) };
        Ok(Batch { before, end, bytes, payload_bytes, counts: counts.into(), is_continued, seam })
    }

    pub fn span(&self) -> Span {
        Span::new(self.before.position + 1, self.end.position)
    }

    pub fn record(&self) -> Record {
        Record { span: self.span(), body: self.bytes.clone() }
    }
}

/// The whole requests that follow on from `start` without a gap.
pub fn chain(batches: &[Batch], start: Mark) -> impl Iterator<Item = &Batch> {
    let mut mark = start;
    let later = &batches[batches.iter().take_while(|batch| batch.before != start).count()..];
    let chained = later.iter().take_while(|batch| std::mem::replace(&mut mark, batch.end) == batch.before).count();
    whole_requests(&later[..chained]).iter()
}

/// Leaves out the front of a request whose end is not there.
pub fn whole_requests(batches: &[Batch]) -> &[Batch] {
    &batches[..batches.iter().rposition(|batch| !batch.is_continued).map_or(0, |last| last + 1)]
}

/// As many whole requests as go into one commit, or else the first.
pub fn commit_group<'a>(batches: impl Iterator<Item = &'a Batch>) -> Vec<Record> {
    let (mut records, mut bytes, mut whole) = (Vec::new(), 0, 0);
    for batch in batches {
        bytes += batch.bytes.len();
        if bytes > COMMIT_BYTES_MAX && whole > 0 {
            break;
        }
        records.push(batch.record());
        whole = if batch.is_continued { whole } else { records.len() };
    }
    records.truncate(whole);
    records
}

/// Adds a batch's messages from position `first` on to `out`.
pub fn unpack(bytes: &Bytes, first: u64, out: &mut Vec<Message>) -> Result<(), Malformed> {
    let digest = Digest::of(bytes).short();
    let keep = |Seen { position, producer, seq, payload, .. }: Seen| {
        if position >= first {
            let (producer, payload) = (bytes.slice_ref(producer.as_bytes()), bytes.slice_ref(payload));
            out.push(Message { position, producer, seq, payload, digest });
        }
    };
    walk(bytes, keep).map(drop)
}

/// Shows the seq and the payload of each of that producer's messages in a batch.
pub fn payloads_of(bytes: &[u8], producer: &str, mut visit: impl FnMut(u64, &[u8])) -> Result<(), Malformed> {
    let filter = |seen: Seen| {
        if seen.producer == producer {
            visit(seen.seq, seen.payload);
        }
    };
    walk(bytes, filter).map(drop)
}

/// How much of `bytes` is client payload, if they are a batch.
pub fn payload_bytes(bytes: &[u8]) -> u32 {
    let mut sum = 0;
    walk(bytes, |seen| sum += seen.payload.len() as u32).map_or(0, |_| sum)
}

struct Seen<'a> {
    position: u64,
    producer: &'a str,
    seq: u64,
    payload: &'a [u8],
    /// Comes with the last message of a run.
    count: Option<Count>,
}

/// What a batch says besides its messages.
struct Frame {
    before: Mark,
    seam: Option<Seam>,
    is_continued: bool,
}

/// The only decoder of batches.
fn walk<'a>(mut bytes: &'a [u8], mut visit: impl FnMut(Seen<'a>)) -> Result<Frame, Malformed> {
    if bytes.len() > BATCH_BYTES_MAX {
        return Err(Malformed);
    }
    let before: Mark = scree_base::decode(take(&mut bytes, MARK_BYTES)?)?;
    let (mut position, mut seam) = (before.position, None);
    while bytes != CONTINUED
        && let Some(&name_bytes) = bytes.split_off_first()
    {
        let producer = str::from_utf8(take(&mut bytes, name_bytes.into())?).map_err(|_| Malformed)?;
        let (first_seq, count) = (take(&mut bytes, 8)?.get_u64_le(), take(&mut bytes, 4)?.get_u32_le());
        let (has_checksum, count) = (count & HAS_CHECKSUM != 0, u64::from(count & !HAS_CHECKSUM));
        // The number after the last must exist too.
        first_seq.max(position).checked_add(count + 1).ok_or(Malformed)?;
        if count == 0 {
            seam = Seam::new(first_seq as u32);
        }
        for index in 0..count {
            let length = take(&mut bytes, LENGTH_BYTES)?.get_u32_le();
            let payload = take(&mut bytes, length as usize)?;
            position += 1;
            let mut seen = Seen { position, producer, seq: first_seq + index, payload, count: None };
            if index + 1 == count {
                let end =
                    if has_checksum { BorshDeserialize::deserialize(&mut bytes) } else { Ok((0, Lifetime::Format1)) };
                let (checksum, lifetime) = end.map_err(|_| Malformed)?;
                seen.count = Some(Count { seq: seen.seq, checksum, position, lifetime });
            }
            visit(seen);
        }
    }
    Ok(Frame { before, seam, is_continued: !bytes.is_empty() })
}

fn take<'a>(bytes: &mut &'a [u8], length: usize) -> Result<&'a [u8], Malformed> {
    bytes.split_off(..length).ok_or(Malformed)
}

/// Packs requests into a chain of batches.
pub struct Packer {
    /// The end of the last batch sealed.
    sealed: Mark,
    /// The last message packed.
    position: u64,
    buffer: BytesMut,
    payload_bytes: u32,
    counts: Vec<(ProducerId, Count)>,
    /// Until the first batch is sealed.
    seam: Option<Seam>,
}

/// Consecutive messages of one producer.
pub struct Run<'a, P> {
    pub name: &'a str,
    pub producer: ProducerId,
    /// What they follow.
    pub after: Count,
    pub payloads: &'a [P],
}

impl<P: AsRef<[u8]>> Run<'_, P> {
    pub fn bytes(&self) -> usize {
        self.framing_bytes() + self.payloads.iter().map(packed_bytes).sum::<usize>()
    }

    fn framing_bytes(&self) -> usize {
        RUN_FRAMING_BYTES + self.name.len()
    }

    /// Takes off as much as fills a batch of its own.
    fn take_front(&mut self) -> Self {
        let mut bytes = MARK_BYTES + self.framing_bytes() + 2 * SIGN_BYTES;
        let fits = |payload: &&P| {
            bytes += packed_bytes(payload);
            bytes <= BATCH_BYTES_MAX
        };
        let (payloads, rest) = self.payloads.split_at(self.payloads.iter().take_while(fits).count());
        self.payloads = rest;
        Run { payloads, ..*self }
    }
}

fn packed_bytes(payload: &impl AsRef<[u8]>) -> usize {
    LENGTH_BYTES + payload.as_ref().len()
}

impl Packer {
    pub fn after(mark: Mark, seam: Seam) -> Packer {
        Packer {
            sealed: mark,
            position: mark.position,
            buffer: BytesMut::new(),
            payload_bytes: 0,
            counts: Vec::new(),
            seam: Some(seam),
        }
    }

    pub fn position(&self) -> u64 {
        self.position
    }

    pub fn unsealed_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Gives `sealed` the batches that fill up on the way, and returns the producer's new count. Names and payloads
    /// must be within their limits.
    pub fn pack<P: AsRef<[u8]>>(&mut self, mut run: Run<P>, mut sealed: impl FnMut(Batch)) -> Count {
        while !run.payloads.is_empty() {
            let front = run.take_front();
            if self.buffer.len() + front.bytes() > BATCH_BYTES_TARGET {
                self.seal().map(&mut sealed);
            }
            run.after = self.write(&front);
            if !run.payloads.is_empty() {
                self.buffer.put_slice(&CONTINUED);
                self.seal().into_iter().for_each(|batch| sealed(Batch { is_continued: true, ..batch }));
            }
        }
        run.after
    }

    pub fn seal(&mut self) -> Option<Batch> {
        if self.buffer.is_empty() {
            return None;
        }
        let bytes = self.buffer.split().freeze();
        let end = Mark { position: self.position, digest: Digest::of(&bytes) };
        let (before, payload_bytes) =
            (std::mem::replace(&mut self.sealed, end), std::mem::take(&mut self.payload_bytes));
        Some(Batch {
            before,
            end,
            bytes,
            payload_bytes,
            counts: self.counts.drain(..).collect(),
            is_continued: false,
            seam: self.seam.take(),
        })
    }

    fn write<P: AsRef<[u8]>>(&mut self, run: &Run<P>) -> Count {
        if self.buffer.is_empty() {
            self.begin(run.bytes());
        }
        self.buffer.put_u8(run.name.len().try_into().expect("the name was checked"));
        self.buffer.put_slice(run.name.as_bytes());
        self.buffer.put_u64_le(run.after.seq + 1);
        self.buffer.put_u32_le(run.payloads.len() as u32 | HAS_CHECKSUM);
        self.position += run.payloads.len() as u64;
        let mut count = Count { position: self.position, ..run.after };
        for payload in run.payloads.iter().map(AsRef::as_ref) {
            self.buffer.put_u32_le(payload.len() as u32);
            self.buffer.put_slice(payload);
            self.payload_bytes += payload.len() as u32;
            count.seq += 1;
            count.checksum = checksum_after(count.checksum, payload);
        }
        (count.checksum, count.lifetime).serialize(&mut (&mut self.buffer).writer()).expect("the buffer grows");
        self.counts.push((run.producer, count));
        count
    }

    fn begin(&mut self, run_bytes: usize) {
        if self.buffer.capacity() < BATCH_BYTES_TARGET.max(MARK_BYTES + run_bytes) {
            self.buffer = BytesMut::with_capacity(ARENA_BYTES);
        }
        self.buffer.put_u64_le(self.sealed.position);
        self.buffer.put_slice(&self.sealed.digest.0);
        if let Some(seam) = self.seam {
            self.buffer.put_u8(0);
            self.buffer.put_u64_le(seam.get().into());
            self.buffer.put_u32_le(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PAYLOAD_BYTES_MAX, StreamId};

    fn pack(requests: &[(&str, Vec<Vec<u8>>)]) -> Vec<Batch> {
        let (mut packer, mut batches) = (Packer::after(Mark::origin(StreamId([1; 16])), Seam::MAX), Vec::new());
        for (name, payloads) in requests {
            let run = Run { name, producer: ProducerId::of(name), after: Count::default(), payloads };
            packer.pack(run, |batch| batches.push(batch));
        }
        batches.extend(packer.seal());
        batches
    }

    #[test]
    fn batches_chain_and_give_back_what_was_packed() {
        let requests = [("a", vec![vec![], vec![1]]), ("", vec![vec![2; PAYLOAD_BYTES_MAX]; 17]), ("c", vec![vec![3]])];
        let (batches, mut messages) = (pack(&requests), Vec::new());
        assert_eq!(batches.iter().map(|batch| batch.end.position).collect::<Vec<_>>(), [2, 17, 19, 20]);
        assert!(batches.windows(2).all(|pair| pair[0].end == pair[1].before));
        for batch in &batches {
            let parsed = Batch::parse(batch.bytes.clone()).unwrap();
            assert_eq!(
                (parsed.before, parsed.end, parsed.payload_bytes),
                (batch.before, batch.end, batch.payload_bytes)
            );
            assert_eq!(parsed.counts, batch.counts);
            assert_eq!([parsed.seam, batch.seam], [Some(Seam::MAX).filter(|_| batch.before.position == 0); 2]);
            assert_eq!([parsed.is_continued, batch.is_continued], [batch.end.position == 17; 2]);
            unpack(&batch.bytes, 2, &mut messages).unwrap();
        }
        let sent = requests.iter().flat_map(|(name, payloads)| (1..).zip(payloads).map(move |sent| (name, sent)));
        for (message, (name, (seq, payload))) in messages.iter().zip(sent.skip(1)) {
            assert_eq!(
                (&message.producer[..], message.seq, &message.payload[..]),
                (name.as_bytes(), seq, &payload[..])
            );
        }
        assert_eq!(messages.len(), 19);
    }

    #[test]
    fn a_run_that_is_cut_short_is_malformed() {
        let bytes = pack(&[("a", vec![vec![1; 3], vec![2; 3]])]).remove(0).bytes;
        assert!((0..bytes.len()).all(|length| Batch::parse(bytes.slice(..length)).is_err()));
    }
}

//! The unit that is synced, sent and receipted. Its bytes are the same in both logs and on the wire.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use scree_base::Malformed;
use scree_log::{Record, Span};

use crate::limits::{BATCH_BYTES_MAX, BATCH_BYTES_TARGET, COMMIT_BYTES_MAX};
use crate::message::{Attributes, Content, Message};
use crate::producers::{Count, Lifetime, Step, checksum_after};
use crate::recovery::writer_epochs::WriterEpoch;
use crate::{Digest, Mark, ProducerId};

const MARK_BYTES: usize = 8 + 32;
/// At most: the name's length, the first seq and the count, and after the messages the checksum and the lifetime.
const RUN_FRAMING_BYTES: usize = 1 + 8 + 4 + 16 + 5;
/// Set in a run's count, unless it is of format 1 and ends with its messages.
const HAS_CHECKSUM: u32 = 1 << 31;
const LENGTH_BYTES: usize = 4;
/// Set in a message's length if attributes follow its payload.
const HAS_ATTRIBUTES: u32 = 1 << 31;
/// A sign has the shape of a run without a name or messages: its value stands for the first seq, and its kind for the count.
const SIGN_BYTES: usize = 1 + 8 + 4;
const WRITER_EPOCH: u32 = 0;
/// The time of acceptance of the messages that follow. No batch has room for so many, so other kinds are malformed.
const TIME: u32 = 1 << 30;
/// Requests share a time while the clock has moved less, so that small ones do not each pay for a sign.
const TIME_STEP_US: u64 = 1000;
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
    /// It is the first of a sender's incarnation.
    pub writer_epoch: Option<WriterEpoch>,
}

impl Batch {
    pub fn parse(bytes: Bytes) -> Result<Batch, Malformed> {
        let (mut counts, mut payload_bytes) = (Vec::new(), 0);
        let Frame { before, writer_epoch, is_continued } = walk(&bytes, |seen| {
            counts.extend(seen.count.map(|count| (ProducerId::of(seen.producer), count)));
            payload_bytes += seen.payload.len() as u32;
        })?;
        let end = Mark { position: counts.last().ok_or(Malformed)?.1.position, digest: Digest::of(&bytes) };
        Ok(Batch { before, end, bytes, payload_bytes, counts: counts.into(), is_continued, writer_epoch })
    }

    /// Formats 1 and 2 had none. From format 4 on, a sender that knows the time puts it in every batch.
    pub fn has_signs(&self) -> bool {
        let mut has_time = false;
        let frame = walk(&self.bytes, |seen| has_time |= seen.accepted_unix_us.is_some());
        has_time || frame.is_ok_and(|frame| frame.writer_epoch.is_some() || frame.is_continued)
    }

    /// The mark before the batch in these bytes, and the latest of its times of acceptance, or 0 if it has none.
    pub fn latest_time(bytes: &[u8]) -> Result<(Mark, u64), Malformed> {
        let mut latest = None;
        let frame = walk(bytes, |seen| latest = latest.max(seen.accepted_unix_us))?;
        Ok((frame.before, latest.unwrap_or(0)))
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
pub fn commit_group<'a>(batches: impl Iterator<Item = &'a Batch>) -> Vec<Batch> {
    let (mut group, mut bytes, mut whole) = (Vec::new(), 0, 0);
    for batch in batches {
        bytes += batch.bytes.len();
        if bytes > COMMIT_BYTES_MAX && whole > 0 {
            break;
        }
        group.push(batch.clone());
        whole = if batch.is_continued { whole } else { group.len() };
    }
    group.truncate(whole);
    group
}

/// Adds a batch's messages from position `first` on to `out`.
pub fn unpack(bytes: &Bytes, first: u64, out: &mut Vec<Message>) -> Result<(), Malformed> {
    unpack_part(bytes, first, &mut { usize::MAX }, out).map(drop)
}

/// The same, until they have used up `room_bytes` of memory beside the batch. Returns the first position left out.
pub fn unpack_part(
    bytes: &Bytes,
    first: u64,
    room_bytes: &mut usize,
    out: &mut Vec<Message>,
) -> Result<Option<u64>, Malformed> {
    let (digest, mut left_out) = (Digest::of(bytes).short(), None);
    let keep = |Seen { position, producer, seq, payload, accepted_unix_us, attributes, .. }: Seen| {
        if position >= first && *room_bytes == 0 {
            left_out.get_or_insert(position);
        } else if position >= first {
            let memory_bytes = size_of::<Message>() + attributes.as_deref().map_or(0, Attributes::memory_bytes);
            *room_bytes = room_bytes.saturating_sub(memory_bytes);
            let (producer, payload) = (bytes.slice_ref(producer.as_bytes()), bytes.slice_ref(payload));
            out.push(Message { position, producer, seq, payload, digest, accepted_unix_us, attributes });
        }
    };
    walk(bytes, keep)?;
    Ok(left_out)
}

/// Consecutive messages of one producer in a batch.
pub struct StoredRun<'a> {
    pub producer: &'a str,
    pub end: Count,
    messages: &'a [Seen<'a>],
}

impl StoredRun<'_> {
    pub fn seqs(&self) -> Span {
        Span::new(self.end.seq + 1 - self.messages.len() as u64, self.end.seq)
    }

    /// The producer's checksum before the first message, and after each.
    pub fn checksums(&self) -> Vec<u128> {
        let mut checksums = vec![self.end.checksum; self.messages.len() + 1];
        for (index, message) in self.messages.iter().enumerate().rev() {
            checksums[index] = Step::of(message).undo(checksums[index + 1]);
        }
        checksums
    }
}

pub fn runs_in(bytes: &[u8], mut visit: impl FnMut(StoredRun)) -> Result<(), Malformed> {
    let mut messages = Vec::new();
    let gather = |seen| {
        let Seen { producer, count, .. } = seen;
        messages.push(seen);
        if let Some(end) = count {
            visit(StoredRun { producer, end, messages: &messages });
            messages.clear();
        }
    };
    walk(bytes, gather).map(drop)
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
    accepted_unix_us: Option<u64>,
    attributes: Option<Box<Attributes>>,
    /// Comes with the last message of a run.
    count: Option<Count>,
}

impl Content for Seen<'_> {
    fn payload(&self) -> &[u8] {
        self.payload
    }

    fn attributes(&self) -> Option<&Attributes> {
        self.attributes.as_deref()
    }
}

/// What a batch says besides its messages.
struct Frame {
    before: Mark,
    writer_epoch: Option<WriterEpoch>,
    is_continued: bool,
}

/// The only decoder of batches.
fn walk<'a>(mut bytes: &'a [u8], mut visit: impl FnMut(Seen<'a>)) -> Result<Frame, Malformed> {
    if bytes.len() > BATCH_BYTES_MAX {
        return Err(Malformed);
    }
    let before: Mark = scree_base::decode(take(&mut bytes, MARK_BYTES)?)?;
    let (mut position, mut writer_epoch, mut accepted_unix_us) = (before.position, None, None);
    while bytes != CONTINUED
        && let Some(&name_bytes) = bytes.split_off_first()
    {
        let producer = str::from_utf8(take(&mut bytes, name_bytes.into())?).map_err(|_| Malformed)?;
        let (first_seq, count) = (take(&mut bytes, 8)?.get_u64_le(), take(&mut bytes, 4)?.get_u32_le());
        if producer.is_empty() && count == WRITER_EPOCH {
            writer_epoch = Some(u32::try_from(first_seq).ok().and_then(WriterEpoch::new).ok_or(Malformed)?);
            continue;
        }
        if producer.is_empty() && count == TIME {
            accepted_unix_us = Some(first_seq);
            continue;
        }
        let (has_checksum, count) = (count & HAS_CHECKSUM != 0, u64::from(count & !HAS_CHECKSUM));
        // The number after the last must exist too.
        first_seq.max(position).checked_add(count + 1).filter(|_| first_seq > 0 && count > 0).ok_or(Malformed)?;
        for index in 0..count {
            let length = take(&mut bytes, LENGTH_BYTES)?.get_u32_le();
            let payload = take(&mut bytes, (length & !HAS_ATTRIBUTES) as usize)?;
            let attributes =
                if length & HAS_ATTRIBUTES == 0 { None } else { Some(Attributes::take(&mut bytes)?.into()) };
            position += 1;
            let mut seen =
                Seen { position, producer, seq: first_seq + index, payload, accepted_unix_us, attributes, count: None };
            if index + 1 == count {
                let end =
                    if has_checksum { BorshDeserialize::deserialize(&mut bytes) } else { Ok((0, Lifetime::Format1)) };
                let (checksum, lifetime) = end.map_err(|_| Malformed)?;
                seen.count = Some(Count { seq: seen.seq, checksum, position, lifetime });
            }
            visit(seen);
        }
    }
    Ok(Frame { before, writer_epoch, is_continued: !bytes.is_empty() })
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
    /// The last that the open batch has.
    unix_us: Option<u64>,
    /// Until the first batch is sealed.
    writer_epoch: Option<WriterEpoch>,
    /// The producer's before the last request, and after each of its messages.
    checksums: Vec<u128>,
}

/// Consecutive messages of one producer.
pub struct Run<'a, P> {
    pub name: &'a str,
    pub producer: ProducerId,
    /// What they follow.
    pub after: Count,
    pub payloads: &'a [P],
    /// `None` if the sender has not been told the time.
    pub unix_us: Option<u64>,
}

impl<P: Content> Run<'_, P> {
    pub fn bytes(&self) -> usize {
        self.framing_bytes() + self.payloads.iter().map(packed_bytes).sum::<usize>()
    }

    fn framing_bytes(&self) -> usize {
        RUN_FRAMING_BYTES + self.name.len()
    }

    /// Takes off as much as fills a batch of its own.
    fn take_front(&mut self) -> Self {
        let mut bytes = MARK_BYTES + self.framing_bytes() + 3 * SIGN_BYTES;
        let fits = |payload: &&P| {
            bytes += packed_bytes(*payload);
            bytes <= BATCH_BYTES_MAX
        };
        let (payloads, rest) = self.payloads.split_at(self.payloads.iter().take_while(fits).count());
        self.payloads = rest;
        Run { payloads, ..*self }
    }
}

fn packed_bytes(content: &impl Content) -> usize {
    LENGTH_BYTES + content.payload().len() + content.attributes().map_or(0, Attributes::bytes)
}

impl Packer {
    pub fn after(mark: Mark, writer_epoch: WriterEpoch) -> Packer {
        Packer {
            sealed: mark,
            position: mark.position,
            buffer: BytesMut::new(),
            payload_bytes: 0,
            counts: Vec::new(),
            unix_us: None,
            writer_epoch: Some(writer_epoch),
            checksums: Vec::new(),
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
    pub fn pack<P: Content>(&mut self, mut run: Run<P>, mut sealed: impl FnMut(Batch)) -> Count {
        self.checksums = Vec::with_capacity(run.payloads.len() + 1);
        self.checksums.push(run.after.checksum);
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

    pub fn take_checksums(&mut self) -> Vec<u128> {
        std::mem::take(&mut self.checksums)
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
            writer_epoch: self.writer_epoch.take(),
        })
    }

    fn write<P: Content>(&mut self, run: &Run<P>) -> Count {
        if self.buffer.is_empty() {
            self.begin(run.bytes());
        }
        if let Some(now) = run.unix_us.filter(|now| self.unix_us.is_none_or(|last| now.abs_diff(last) >= TIME_STEP_US))
        {
            self.put_sign(TIME, now);
            self.unix_us = Some(now);
        }
        self.buffer.put_u8(run.name.len().try_into().expect("the name was checked"));
        self.buffer.put_slice(run.name.as_bytes());
        self.buffer.put_u64_le(run.after.seq + 1);
        self.buffer.put_u32_le(run.payloads.len() as u32 | HAS_CHECKSUM);
        self.position += run.payloads.len() as u64;
        let mut count = Count { position: self.position, ..run.after };
        for content in run.payloads {
            let (payload, attributes) = (content.payload(), content.attributes());
            self.buffer.put_u32_le(payload.len() as u32 | attributes.map_or(0, |_| HAS_ATTRIBUTES));
            self.buffer.put_slice(payload);
            attributes.into_iter().for_each(|attributes| self.put(attributes));
            self.payload_bytes += payload.len() as u32;
            count.seq += 1;
            count.checksum = checksum_after(count.checksum, content);
            self.checksums.push(count.checksum);
        }
        self.put(&(count.checksum, count.lifetime));
        self.counts.push((run.producer, count));
        count
    }

    fn begin(&mut self, run_bytes: usize) {
        if self.buffer.capacity() < BATCH_BYTES_TARGET.max(MARK_BYTES + run_bytes) {
            self.buffer = BytesMut::with_capacity(ARENA_BYTES);
        }
        self.buffer.put_u64_le(self.sealed.position);
        self.buffer.put_slice(&self.sealed.digest.0);
        self.writer_epoch.into_iter().for_each(|writer_epoch| self.put_sign(WRITER_EPOCH, writer_epoch.get().into()));
        self.unix_us = None;
    }

    fn put_sign(&mut self, kind: u32, value: u64) {
        self.put(&(0u8, value, kind));
    }

    fn put(&mut self, value: &impl BorshSerialize) {
        value.serialize(&mut (&mut self.buffer).writer()).expect("the buffer grows");
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use scree_base::encode;

    use super::*;
    use crate::{ATTRIBUTES_BYTES_MAX, Draft, PAYLOAD_BYTES_MAX, StreamId};

    fn pack(requests: &[(&str, Vec<Vec<u8>>)]) -> Vec<Batch> {
        let (mut packer, mut batches) = (Packer::after(Mark::origin(StreamId([1; 16])), WriterEpoch::MAX), Vec::new());
        for (name, payloads) in requests {
            let run = Run { name, producer: ProducerId::of(name), after: Count::default(), payloads, unix_us: Some(1) };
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
            assert_eq!(
                [parsed.writer_epoch, batch.writer_epoch],
                [Some(WriterEpoch::MAX).filter(|_| batch.before.position == 0); 2]
            );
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

    const ORIGIN: Mark = Mark { position: 0, digest: Digest([9; 32]) };

    fn pack_at(requests: &[(u64, Vec<Draft>)]) -> Vec<Batch> {
        let (mut packer, mut batches, mut after) =
            (Packer::after(ORIGIN, WriterEpoch::MIN), Vec::new(), Count::default());
        for (unix_us, payloads) in requests {
            let run = Run { name: "p", producer: ProducerId::of("p"), after, payloads, unix_us: Some(*unix_us) };
            after = packer.pack(run, |batch| batches.push(batch));
        }
        batches.extend(packer.seal());
        batches
    }

    fn any_draft() -> impl Strategy<Value = Draft> {
        type Fields = (Option<u64>, Option<(u64, bool)>, Option<Vec<u8>>, Vec<(String, Option<Vec<u8>>)>, bool);
        let attributes = |(deadline_unix_us, created, key, headers, is_null): Fields| {
            let headers = headers.into_iter().take(5).map(|(name, value)| (name, value.map(Bytes::from))).collect();
            let created = match created {
                Some((unix_us, false)) => crate::Created::At(unix_us),
                Some((unix_us, true)) => crate::Created::Attempt(unix_us),
                None => crate::Created::Unknown,
            };
            Attributes { deadline_unix_us, created, key: key.map(Bytes::from), headers, is_null }
        };
        any::<(Vec<u8>, Option<Fields>)>()
            .prop_map(move |(payload, fields)| Draft::new(&payload, fields.map(attributes)))
    }

    proptest! {
        /// The clock goes both ways.
        #[test]
        fn times_and_attributes_come_back(
            requests in prop::collection::vec((0..3000u64, prop::collection::vec(any_draft(), 1..4)), 1..6),
        ) {
            let mut messages = Vec::new();
            pack_at(&requests).iter().for_each(|batch| unpack(&batch.bytes, 1, &mut messages).unwrap());
            let sent = Vec::from_iter(requests.iter().flat_map(|(at, all)| all.iter().map(move |sent| (at, sent))));
            prop_assert_eq!(messages.len(), sent.len());
            for (message, (&at, sent)) in messages.iter().zip(sent) {
                prop_assert_eq!((message.payload(), message.attributes()), (sent.payload(), sent.attributes()));
                prop_assert!(message.accepted_unix_us.unwrap().abs_diff(at) < TIME_STEP_US);
            }
        }
    }

    /// If this has to change, so does the data folder's format.
    #[test]
    fn format_4_stays_as_it_is() {
        let attributes = Attributes { deadline_unix_us: Some(8), key: Some("k".into()), ..Attributes::default() };
        let batch = pack_at(&[(7, vec![Draft::new(b"a", None), Draft::new(b"b", Some(attributes))])]).remove(0);
        let signs = ((0u8, 1u64, 0u32), (0u8, 7u64, 0x4000_0000u32));
        let second = (0x8000_0001u32, b'b', (1u8, 8u64), 0u8, (1u8, "k"), 0u32, 0u8);
        let run = (
            *b"\x01p",
            1u64,
            0x8000_0002u32,
            "a",
            second,
            292_485_678_681_041_580_016_166_512_001_089_658_498u128,
            0u8,
        );
        assert_eq!(batch.bytes, encode(&(ORIGIN, signs, run)));
    }

    #[test]
    fn the_longest_messages_fit_and_longer_attributes_are_malformed() {
        let sent = |bytes: usize| {
            let attributes = Attributes { key: Some(vec![0; bytes - 12].into()), ..Attributes::default() };
            assert_eq!(attributes.bytes(), bytes);
            vec![Draft::new(&vec![0; PAYLOAD_BYTES_MAX], Some(attributes)); 40]
        };
        for (bytes, is_valid) in [(ATTRIBUTES_BYTES_MAX, true), (ATTRIBUTES_BYTES_MAX + 1, false)] {
            assert!(pack_at(&[(1, sent(bytes))]).into_iter().all(|it| Batch::parse(it.bytes).is_ok() == is_valid));
        }
    }

    /// A later version's sign may close the intake, which no sender must overlook.
    #[test]
    fn a_sign_of_an_unknown_kind_is_malformed() {
        let parse = |kind: u32| Batch::parse(encode(&(ORIGIN, (0u8, 1u64, kind), *b"\x01p", 1u64, vec!["a"])).into());
        assert_eq!(
            [WRITER_EPOCH, TIME, TIME + 1, HAS_CHECKSUM].map(|kind| parse(kind).is_ok()),
            [true, true, false, false]
        );
    }

    #[test]
    fn a_run_that_is_cut_short_is_malformed() {
        let bytes = pack(&[("a", vec![vec![1; 3], vec![2; 3]])]).remove(0).bytes;
        assert!((0..bytes.len()).all(|length| Batch::parse(bytes.slice(..length)).is_err()));
    }
}

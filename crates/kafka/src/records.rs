//! Kafka's record batches, of format 2. The protocol library's own code would merge headers of the same name.

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc32_iscsi;
use kafka_protocol::ResponseError;
use prost::Message as _;
use prost::encoding::{decode_varint, encode_varint};
use scree_api::v1::{Attributes, Header, Message};
use scree_api::{ACCEPTED_HEADER, ATTRIBUTES_BYTES_MAX, DEADLINE_HEADER, PAYLOAD_BYTES_MAX, is_own_header};
use scree_stream::{Digest, ShortDigest};

use crate::compression::decompress;
use crate::fields::{malformed, take_nullable, too_large};
use crate::limits::{BATCH_HEADERS_MAX, BATCH_RECORDS_MAX};
use crate::{Refusal, producer_id};

const FORMAT: i8 = 2;
const CODEC_BITS: i16 = 0x07;
/// Of a transaction's batches and its markers.
const TRANSACTION_BITS: i16 = 0x30;
/// The length, and the checksum, each count all that follows them.
const LENGTH_END: usize = 12;
const CHECKSUM_END: usize = 21;
const RECORDS_START: usize = 61;

/// What a producer sends, within all of the API's limits.
#[derive(Debug)]
pub struct Batch {
    /// Absent unless the producer is idempotent.
    pub origin: Option<Origin>,
    /// At least one.
    pub payloads: Vec<Bytes>,
    pub attributes: Vec<Attributes>,
    /// What it takes beyond the request that it came in.
    pub memory_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    pub producer_id: u64,
    pub epoch: i16,
    /// Of the first record. It counts from 0, and wraps at 2^31.
    pub sequence: u32,
}

/// What precedes a batch's records.
struct Head {
    flags: i16,
    base_unix_ms: i64,
    origin: Option<Origin>,
    count: usize,
}

impl Batch {
    pub fn decode(mut bytes: Bytes) -> Result<Batch, Refusal> {
        let whole = bytes.clone();
        let Head { flags, base_unix_ms, origin, count } = Head::take(&mut bytes)?;
        if whole[CHECKSUM_END - 4..CHECKSUM_END] != crc32_iscsi(&whole[CHECKSUM_END..]).to_be_bytes() {
            return Err(Refusal::new(ResponseError::CorruptMessage, "the batch's checksum is wrong"));
        }
        match count {
            _ if flags & TRANSACTION_BITS != 0 => return Err(no_transactions()),
            0 => return Err(malformed("it is empty")),
            1..=BATCH_RECORDS_MAX => {}
            _ => return Err(too_large()),
        }
        let (records, outcome) = decompress(flags & CODEC_BITS, bytes);
        outcome?;
        let memory_bytes = if flags & CODEC_BITS == 0 { 0 } else { records.len() };
        let batch = Batch { origin, payloads: Vec::new(), attributes: Vec::new(), memory_bytes };
        batch.fill(records, count, base_unix_ms)
    }

    fn fill(mut self, mut records: Bytes, count: usize, base_unix_ms: i64) -> Result<Batch, Refusal> {
        let mut headers_left = BATCH_HEADERS_MAX;
        for index in 0..count {
            let record = take_field(&mut records)?.ok_or_else(|| malformed("a record has no length"))?;
            let (payload, mut attributes) = decode_record(record, index, base_unix_ms, &mut headers_left)?;
            attributes.is_time_of_attempt = self.origin.is_some_and(|it| producer_id::may_restamp(it.producer_id));
            check_size(&payload, &attributes, count)?;
            let of_header = |header: &Header| size_of_val(header) + header.name.len();
            self.memory_bytes += size_of::<(Bytes, Attributes)>();
            self.memory_bytes += attributes.headers.iter().map(of_header).sum::<usize>();
            self.payloads.push(payload);
            self.attributes.push(attributes);
        }
        if records.is_empty() { Ok(self) } else { Err(malformed("it goes on after its last record")) }
    }
}

impl Head {
    fn take(bytes: &mut Bytes) -> Result<Head, Refusal> {
        let (_offset, length, _leader_epoch) = (bytes.try_get_i64()?, bytes.try_get_u32()?, bytes.try_get_i32()?);
        if length as usize != 4 + bytes.len() || bytes.try_get_i8()? != FORMAT {
            return Err(malformed("a partition takes one batch, of format 2"));
        }
        let (_checksum, flags, _last_delta) = (bytes.try_get_u32()?, bytes.try_get_i16()?, bytes.try_get_i32()?);
        let (base_unix_ms, _latest_unix_ms) = (bytes.try_get_i64()?, bytes.try_get_i64()?);
        let (producer_id, epoch, sequence) = (bytes.try_get_i64()?, bytes.try_get_i16()?, bytes.try_get_i32()?);
        let origin = match u64::try_from(producer_id) {
            Ok(producer_id) => Some(Origin { producer_id, epoch, sequence: sequence.try_into().map_err(malformed)? }),
            Err(_) => None,
        };
        Ok(Head { flags, base_unix_ms, origin, count: bytes.try_get_u32()? as usize })
    }
}

/// Even of a batch that is refused.
pub(crate) fn origin(mut batch: Bytes) -> Option<Origin> {
    Head::take(&mut batch).ok()?.origin
}

/// Also a hash of its records, whatever their times are.
pub(crate) fn contents(mut batch: Bytes) -> Option<(Origin, ShortDigest)> {
    let Head { flags, origin, .. } = Head::take(&mut batch).ok()?;
    let (origin, mut records, mut timeless) = (origin?, decompress(flags & CODEC_BITS, batch).0, Vec::new());
    while let Ok(Some(mut record)) = take_field(&mut records) {
        let (_flags, _time) = (record.try_get_i8().ok(), take_number(&mut record).ok());
        put_field(&mut timeless, Some(&record));
    }
    Some((origin, Digest::of(&timeless).short()))
}

/// A hash of its time, key, value and headers, even if the batch is too large. A split keeps all those.
pub(crate) fn first_record(mut batch: Bytes) -> Option<ShortDigest> {
    let Head { flags, base_unix_ms, .. } = Head::take(&mut batch).ok()?;
    let mut record = take_field(&mut decompress(flags & CODEC_BITS, batch).0).ok()??;
    let (_flags, unix_ms) = (record.try_get_i8().ok()?, base_unix_ms.wrapping_add(take_number(&mut record).ok()?));
    Some(Digest::of(&[&unix_ms.to_le_bytes(), &record[..]].concat()).short())
}

/// An uncompressed batch of messages at consecutive positions. There must be at least one.
pub fn encode(messages: &[Message]) -> Bytes {
    encode_front(messages, usize::MAX).0
}

/// The same for as many as fit, but no fewer than one. Also gives their number.
pub(crate) fn encode_front(messages: &[Message], bytes_max: usize) -> (Bytes, usize) {
    let (base_unix_ms, mut count, mut record) = (unix_ms(&messages[0]), 0, Vec::new());
    let sizes = messages
        .iter()
        .scan(RECORDS_START, |sum, it| (*sum < bytes_max).then(|| *sum += it.encoded_len() + 32).map(|()| *sum));
    let mut batch = Vec::with_capacity(sizes.last().unwrap_or(0));
    batch.resize(RECORDS_START, 0);
    for message in messages {
        let before = batch.len();
        record.clear();
        encode_record(message, count as i64, base_unix_ms, &mut record);
        put_field(&mut batch, Some(&record));
        if batch.len() > bytes_max && count > 0 {
            batch.truncate(before);
            break;
        }
        count += 1;
    }
    let (length, mut head) = (batch.len() - LENGTH_END, &mut batch[..RECORDS_START]);
    head.put_u64(messages[0].position - 1);
    head.put_u32(length as u32);
    head.put_i32(-1); // No leader epoch.
    head.put_i8(FORMAT);
    head.put_u32(0);
    head.put_i16(0); // No flags.
    head.put_i32(count as i32 - 1);
    head.put_i64(base_unix_ms);
    head.put_i64(messages[..count].iter().map(unix_ms).fold(-1, i64::max));
    head.put_bytes(0xff, 8 + 2 + 4); // No producer, epoch or sequence.
    head.put_i32(count as i32);
    let checksum = crc32_iscsi(&batch[CHECKSUM_END..]);
    batch[CHECKSUM_END - 4..CHECKSUM_END].copy_from_slice(&checksum.to_be_bytes());
    (batch.into(), count)
}

fn decode_record(
    mut record: Bytes,
    index: usize,
    base_unix_ms: i64,
    headers_left: &mut usize,
) -> Result<(Bytes, Attributes), Refusal> {
    let (_flags, unix_ms) = (record.try_get_i8()?, base_unix_ms.saturating_add(take_number(&mut record)?));
    let created_unix_us = u64::try_from(unix_ms).ok().map(|unix_ms| unix_ms.checked_mul(1000));
    let created_unix_us = created_unix_us.map(|it| it.ok_or(ResponseError::InvalidTimestamp)).transpose()?;
    if take_number(&mut record)? != index as i64 {
        return Err(malformed("its records are not numbered in order"));
    }
    let (key, value) = (take_field(&mut record)?, take_field(&mut record)?);
    let header_count = usize::try_from(take_number(&mut record)?).map_err(malformed)?;
    *headers_left = headers_left.checked_sub(header_count).ok_or_else(too_large)?;
    let mut headers = Vec::with_capacity(header_count.min(record.len()));
    for _ in 0..header_count {
        let name = take_field(&mut record)?.ok_or_else(|| malformed("a header has no name"))?;
        headers
            .push(Header { name: str::from_utf8(&name).map_err(malformed)?.into(), value: take_field(&mut record)? });
    }
    if !record.is_empty() {
        return Err(malformed("a record goes on after its headers"));
    }
    let (deadline_unix_us, is_null) = (take_deadline(&mut headers)?, value.is_none());
    let attributes = Attributes { created_unix_us, deadline_unix_us, key, headers, is_null, ..Attributes::default() };
    Ok((value.unwrap_or_default(), attributes))
}

/// Takes out the headers that have Scree's names. A producer may give only the deadline.
fn take_deadline(headers: &mut Vec<Header>) -> Result<Option<u64>, Refusal> {
    let refuse = |why| Err(Refusal::new(ResponseError::InvalidRecord, why));
    let mut deadline = None;
    for Header { name, value } in headers.extract_if(.., |header| is_own_header(&header.name)) {
        if !name.eq_ignore_ascii_case(DEADLINE_HEADER) {
            return refuse(format!("only the sender gives the header {name}; leave it out, or rename it"));
        }
        match value.and_then(|text| str::from_utf8(&text).ok()?.parse().ok()) {
            Some(unix_us) if deadline.is_none() => deadline = Some(unix_us),
            _ => {
                return refuse(format!(
                    "the header {name} must come once, with microseconds since 1970 as decimal text"
                ));
            }
        }
    }
    Ok(deadline)
}

fn check_size(payload: &[u8], attributes: &Attributes, records: usize) -> Result<(), Refusal> {
    // At the first error, Java splits a batch of several and tries again, which would not help.
    let error = if records == 1 { ResponseError::MessageTooLarge } else { ResponseError::RecordListTooLarge };
    if payload.len() > PAYLOAD_BYTES_MAX {
        Err(Refusal::new(error, format!("a value has {} bytes, and the limit is {PAYLOAD_BYTES_MAX}", payload.len())))
    } else if attributes.bytes() > ATTRIBUTES_BYTES_MAX {
        Err(Refusal::new(error, format!("a record's key and headers may take {ATTRIBUTES_BYTES_MAX} bytes")))
    } else {
        Ok(())
    }
}

fn encode_record(message: &Message, index: i64, base_unix_ms: i64, record: &mut Vec<u8>) {
    let none = Attributes::default();
    let Attributes { key, headers, is_null, deadline_unix_us, .. } = message.attributes.as_ref().unwrap_or(&none);
    let times = [(ACCEPTED_HEADER, message.accepted_unix_us), (DEADLINE_HEADER, *deadline_unix_us)];
    let times = times.into_iter().filter_map(|(name, unix_us)| Some((name, unix_us?)));
    record.put_i8(0);
    put_number(record, unix_ms(message) - base_unix_ms);
    put_number(record, index);
    put_field(record, key.as_deref());
    put_field(record, (!is_null).then_some(&message.payload));
    put_number(record, (headers.len() + times.clone().count()) as i64);
    for Header { name, value } in headers {
        put_field(record, Some(name.as_bytes()));
        put_field(record, value.as_deref());
    }
    for (name, unix_us) in times {
        put_field(record, Some(name.as_bytes()));
        put_field(record, Some(unix_us.to_string().as_bytes()));
    }
}

/// The producer's time, or else the sender's.
fn unix_ms(message: &Message) -> i64 {
    let unix_us = message.attributes.as_ref().and_then(|it| it.created_unix_us).or(message.accepted_unix_us);
    unix_us.map_or(-1, |unix_us| (unix_us / 1000) as i64)
}

/// A zigzag varint, as in Protocol Buffers.
fn take_number(bytes: &mut Bytes) -> Result<i64, Refusal> {
    decode_varint(bytes).map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)).map_err(malformed)
}

fn put_number(bytes: &mut Vec<u8>, number: i64) {
    encode_varint(((number << 1) ^ (number >> 63)) as u64, bytes);
}

fn take_field(bytes: &mut Bytes) -> Result<Option<Bytes>, Refusal> {
    let length = take_number(bytes)?;
    take_nullable(bytes, length)
}

fn put_field(bytes: &mut Vec<u8>, field: Option<&[u8]>) {
    put_number(bytes, field.map_or(-1, |field| field.len() as i64));
    bytes.put_slice(field.unwrap_or_default());
}

pub(crate) fn no_transactions() -> Refusal {
    let reason = "there are no transactions here; leave out transactional.id, and set enable.idempotence=true";
    Refusal::new(ResponseError::TransactionalIdAuthorizationFailed, reason)
}

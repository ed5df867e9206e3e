//! What a Kafka client sends: requests, and record batches with any compression.

use bytes::Bytes;
use scree_api::v1::Message;
use scree_kafka::records::{self, Batch};
use scree_kafka::request::Request;

/// A batch that is decompressed to its limit, with as many headers as it may have, and its copies in the target.
pub const HEAP_BYTES_MAX: usize = 80 << 20;

/// Where a batch has its length, its checksum, and the byte that names its compression.
const LENGTH: usize = 8;
const CHECKSUM: usize = 17;
const CODEC: usize = 22;
const RECORDS: usize = 61;

/// Tries the input as both.
pub fn request_or_batch(input: &[u8]) {
    Request::decode(Bytes::copy_from_slice(input)).ok();
    let Some(Ok(Batch { payloads, attributes, .. })) = sealed(input).map(Batch::decode) else { return };
    let message = |(payload, it)| Message { position: 1, payload, attributes: Some(it), ..Message::default() };
    let messages = Vec::from_iter(payloads.into_iter().zip(attributes).map(message));
    let fetched = Batch::decode(records::encode(&messages)).expect("what is taken can be fetched");
    assert!(fetched.payloads.into_iter().zip(fetched.attributes).map(message).eq(messages));
}

pub fn seeds() -> Vec<Vec<u8>> {
    let plain = records::encode(&[Message { position: 1, payload: "open 17".into(), ..Message::default() }]);
    let (header, records) = plain.split_at(RECORDS);
    let (length, checksum) = (records.len() as u8, crc32fast::hash(records).to_le_bytes());
    let snappy = [length, (length - 1) << 2];
    // Each format's way of storing a few bytes as they are.
    let framings: [(u8, &[u8], &[u8]); 6] = [
        (0, &[], &[]),
        (1, &[31, 139, 8, 0, 0, 0, 0, 0, 0, 3, 1, length, 0, !length, 255], &[checksum, [length, 0, 0, 0]].concat()),
        (2, &snappy, &[]),
        (2, &[&b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01\0\0\0"[..], &[length + 2], &snappy].concat(), &[]),
        (3, &[4, 34, 77, 24, 96, 64, 130, length, 0, 0, 128], &[0; 4]),
        (4, &[40, 181, 47, 253, 32, length, length << 3 | 1, 0, 0], &[]),
    ];
    let batches = framings.map(|(codec, before, after)| {
        let mut batch = [header, before, records, after].concat();
        batch[CODEC] = codec;
        assert_eq!(Batch::decode(sealed(&batch).unwrap()).unwrap().payloads, ["open 17"]);
        batch
    });
    let requests = (0..=22).flat_map(|key| [1, 5].map(|version| [&[0, key, 0, version][..], &[0; 60]].concat()));
    requests.chain(batches).collect()
}

/// No mutation would get the length and the checksum right.
fn sealed(input: &[u8]) -> Option<Bytes> {
    let (mut batch, checksum) = (input.to_vec(), crc_fast::crc32_iscsi(input.get(CHECKSUM + 4..)?));
    batch[LENGTH..][..4].copy_from_slice(&((input.len() - LENGTH - 4) as u32).to_be_bytes());
    batch[CHECKSUM..][..4].copy_from_slice(&checksum.to_be_bytes());
    Some(batch.into())
}

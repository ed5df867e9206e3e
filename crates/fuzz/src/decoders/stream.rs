//! Receipts, and the items and statuses that the two ends exchange.

use std::sync::LazyLock;

use bytes::Bytes;
use scree_base::{NodeId, encode};
use scree_stream::wire::{Item, Kind, ReceiverStatus, SenderStatus, Session};
use scree_stream::{Batch, Mark, Receipt, StreamId, verify_receipt};

use super::{CAST, CORRUPT, decode_exactly};

pub const STREAM: StreamId = StreamId([3; 16]);

static GENUINE: LazyLock<Vec<u8>> = LazyLock::new(|| receipt_from(NodeId::RECEIVER));

/// Nothing passes but the one receipt that the receiver gave.
pub fn receipt(input: &[u8]) {
    assert_eq!(verify_receipt(input, &CAST.root).is_ok(), input == *GENUINE);
}

pub fn receipt_seeds() -> Vec<Vec<u8>> {
    [NodeId::RECEIVER, NodeId::SENDER, CORRUPT].map(receipt_from).into()
}

/// Reads the input as each kind of message.
pub fn message(input: &[u8]) {
    decode_exactly::<SenderStatus>(input);
    decode_exactly::<ReceiverStatus>(input);
    let Ok(Item { session, kind, body }) = Item::decode(&Bytes::copy_from_slice(input)) else { return };
    assert_eq!(Item::encode(session, kind, body.clone()).join(), input);
    if let Ok(batch) = Batch::parse(body) {
        assert!(!batch.span().is_empty() && !batch.counts.is_empty());
        assert!((batch.payload_bytes as usize) < batch.bytes.len());
    }
}

pub fn message_seeds() -> Vec<Vec<u8>> {
    let session = Session(1);
    vec![
        encode(&SenderStatus::default()),
        encode(&ReceiverStatus { promised: None, withdrawn_epoch: 0, challenge: session, grant: None }),
        Item::encode(session, Kind::Batch(Mark::origin(STREAM).digest), first_batch().into()).join().into(),
    ]
}

/// Two messages of one producer.
pub fn first_batch() -> Vec<u8> {
    let name = (1u8, b'p');
    encode(&(Mark::origin(STREAM), name, 1u64, vec!["open", "close"]))
}

fn receipt_from(node: NodeId) -> Vec<u8> {
    encode(&(CAST.certificate(node), CAST.key(node).sign(Receipt { stream: STREAM, mark: Mark::origin(STREAM) })))
}

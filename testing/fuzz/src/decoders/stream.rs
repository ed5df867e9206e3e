//! Receipts, and the items and statuses that the two ends exchange.

use std::sync::LazyLock;

use bytes::Bytes;
use scree_base::{NodeId, PerLane, decode, encode};
use scree_stream::wire::{
    Backfill, Ballot, Claim, Condition, Echo, Extent, Generation, Grant, Holdings, Holes, IncarnationId, Inquiry,
    Introduction, Item, Kind, Limits, Loss, Order, Partial, ReceiverStatus, RecoveryEpoch, Release, Remark, Reused,
    SenderStatus, Session, Speaker, Standing, Testimony, Tip, Verdict, Want, Watermarks,
};
use scree_stream::{
    Attributes, Batch, Checkpoint, Mark, PeerMessage, Receipt, Revision, Stop, StreamId, verify_receipt,
};

use super::{CAST, CORRUPT, decode_exactly};
use crate::cast::incarnation;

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
    // Its readers may come in any order.
    decode::<PeerMessage>(input).ok();
    let Ok(item) = Item::decode(&Bytes::copy_from_slice(input)) else { return };
    let body = item.body.clone();
    assert_eq!(item.encode().join(), input);
    if let Ok(batch) = Batch::parse(body) {
        assert!(!batch.span().is_empty() && !batch.counts.is_empty());
        assert!((batch.payload_bytes as usize) < batch.bytes.len());
    }
}

pub fn message_seeds() -> Vec<Vec<u8>> {
    let (session, ballot) = (Session(1), Ballot { epoch: 2, incarnation: incarnation(3) });
    let (watermarks, loss) = (Watermarks { sender: 4, receiver: 3 }, Some(Loss { first: 1, last: 2, messages: 2 }));
    let holdings = Holdings {
        watermarks,
        holes: Holes::Open,
        loss,
        want: Some(Want { id: 5, first: 6, last: 7, credit_bytes: 8 }),
        refusals_version: 1,
    };
    let (output, reused) = (
        Tip { position: 9, writer_epoch: 24.try_into().ok() },
        Some(Reused::after_rollback(None, scree_log::Span::new(3, 4), Default::default())),
    );
    let (verdict, echo) = (
        Verdict::Open(Extent {
            saved_max: 9,
            head: 10,
            is_far_old: true,
            far_anchor: scree_stream::wire::FarAnchor::Current,
            output,
            reused,
            requires_bookmarks: true,
        }),
        Echo::default(),
    );
    let standing = Some(Standing {
        session,
        generation: Generation { epoch: 20, turn: 21 },
        verdict,
        is_anchored: true,
        offers_confirmations: true,
        revision: Some(Revision { stream: STREAM, generation: Generation::default(), term: 28, count: 29 }),
        recovery_epoch: Some(RecoveryEpoch { number: 25, roster: 26 }),
        echo,
        probed: PerLane([15, 16]),
        holdings,
        inquiry: Some(Inquiry { asked: 30, answered: 31, condition: Condition::OneCopy }),
    });
    let generation = Generation { epoch: 2, turn: 11 };
    let grant = Grant {
        session,
        receipt: Some(CAST.key(NodeId::RECEIVER).sign(Receipt { stream: STREAM, mark: Mark::origin(STREAM) })),
        reach: 12,
        has_unconfirmed_tail: true,
        writer_epoch: 19.try_into().ok(),
        is_hiding: false,
        agreed_epoch: 2,
        testimony: Testimony {
            lineage: generation.lineage(),
            output,
            overrule: Some(Order {
                kept_through: 3,
                releases: [Release::Unseen, Release::Nothing],
                pairing: Default::default(),
            }),
            reused,
            ..Testimony::default()
        },
        is_open: true,
        recovery_epoch: None,
        echo,
        confirmed: 13,
        limits: Limits::default(),
        predecessor: Default::default(),
        holds_pruning: true,
        remark: Remark::Stop(Stop::Forked { position: 14 }),
        partial: Some(Partial { digest: Mark::origin(STREAM).digest.short(), pieces: 16 }),
        probed: PerLane([17, 18]),
        holdings,
    };
    let group = Some(Introduction { root: [27; 4], roster: 26, recovery_epoch: 24, needs_recovery_epoch: true });
    let (speaker, promised, granted) =
        (Speaker { stream: Some(STREAM), group, ..Speaker::default() }, Some(ballot), Some(generation));
    let idle = ReceiverStatus {
        speaker,
        promised,
        agreed: None,
        dismissed: Some(IncarnationId::of(incarnation(4))),
        challenge: session,
        granted,
        grant: None,
    };
    let backfill = Kind::Backfill(Backfill { want: 5, first: 1, last: 2, watermarks, finds: 3, excuse: None });
    let item = |kind| Item { session, number: 18, kind, body: first_batch().into() }.encode().join().into();
    vec![
        encode(&SenderStatus {
            is_late: true,
            speaker,
            claim: Some(Claim { ballot, challenge: session, turn: 11, anchor: generation, confirmed: generation }),
            standing,
            dismissed: Some(session),
        }),
        encode(&ReceiverStatus { agreed: promised, grant: Some(grant), ..idle }),
        item(backfill),
        encode(&SenderStatus::default()),
        encode(&idle),
        item(Kind::Batch(Mark::origin(STREAM).digest)),
    ]
}

/// A checkpoint comes back from its encoding, whether it was read or has been advanced by any batch.
pub fn batch(input: &[u8]) {
    let advanced = Batch::parse(Bytes::copy_from_slice(input)).map(|batch| {
        assert!(!batch.span().is_empty() && (batch.payload_bytes as usize) < input.len());
        let mut checkpoint = Checkpoint { mark: batch.before, ..Checkpoint::origin(STREAM) };
        checkpoint.advance(&batch);
        checkpoint
    });
    for checkpoint in advanced.into_iter().chain(decode::<Checkpoint>(input)) {
        assert_eq!(decode(&encode(&checkpoint)), Ok(checkpoint));
    }
}

pub fn batch_seeds() -> Vec<Vec<u8>> {
    let headers = vec![("unit".to_owned(), Some("kV".into())), ("unit".to_owned(), None)];
    let attributes = Attributes { deadline_unix_us: Some(6), key: Some("17".into()), headers, ..Attributes::default() };
    let signs = ((0u8, 4u64, 0u32), (0u8, 5u64, 1u32 << 30));
    let run = (*b"\x01p", 1u64, 1u32 << 31 | 1, (1u32 << 31 | 4, *b"open", attributes), 3u128, 0u8);
    let (latest, mut checkpoint) = (encode(&(Mark::origin(STREAM), signs, run, [0u8; 13])), Checkpoint::origin(STREAM));
    checkpoint.advance(&Batch::parse(latest.clone().into()).expect("the seed is valid"));
    vec![first_batch(), latest, encode(&checkpoint)]
}

/// Two messages of one producer: in a run of format 1, and in one with a checksum and a date.
pub fn first_batch() -> Vec<u8> {
    let name = (1u8, b'p');
    let runs = ((name, 1u64, vec!["open"]), (name, 2u64, 1u32 << 31 | 1, "close", 3u128, (1u8, 4u32)));
    encode(&(Mark::origin(STREAM), runs))
}

fn receipt_from(node: NodeId) -> Vec<u8> {
    encode(&(CAST.certificate(node), CAST.key(node).sign(Receipt { stream: STREAM, mark: Mark::origin(STREAM) })))
}

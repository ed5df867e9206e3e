//! What arrives on a link: the preamble, the framing and the frames.

use std::cell::RefCell;
use std::sync::LazyLock;

use bytes::Bytes;
use scree_base::{NodeId, encode};
use scree_mesh::FRAME_BYTES_MAX;
use scree_mesh::account::Ledger;
use scree_mesh::wire::{
    Answer, Beacon, Course, Delivery, Flood, Frame, Hop, Micros, Mode, Outcome, Packet, PacketId, Report, ReportKey,
    Stop, Timetable,
};
use scree_net::{Cookie, Deframer, Identity, PREAMBLE_BYTES, Preambles};

use super::{CAST, CORRUPT, HONEST, account};
use crate::cast::{PROOF, forwarding_graph, incarnation, on_the_wire};

static SIGNED_PACKETS: LazyLock<[Packet; 3]> = LazyLock::new(|| {
    let forwarding_graph = forwarding_graph(NodeId::RECEIVER, [(NodeId::SENDER, HONEST), (HONEST, CORRUPT)]);
    let timetable = Timetable { class: 1, sent_us: 2, stops: vec![Stop { node: HONEST, forward_ms: 3, back_ms: 4 }] };
    let flood = Flood { dials: 4, barred_nodes: vec![8], barred_links: vec![(HONEST, CORRUPT)] };
    [forwarding_graph, Course::Timed(timetable), Course::Flood(flood)]
        .map(|course| CAST.packet((NodeId::SENDER, incarnation(0)), 1, course, Bytes::from_static(b"body")))
});

/// A frame has one encoding, and no packet passes that an endpoint did not sign just so.
pub fn frame(input: &[u8]) {
    let Ok(frame) = Frame::decode(Bytes::copy_from_slice(input)) else { return };
    assert_eq!(on_the_wire(&frame.encode()), input);
    if let Frame::Offer { packet, .. } | Frame::Flood(packet) = frame
        && packet.clone().verify(CAST.charter(HONEST), &mut Default::default()).is_ok()
    {
        assert!(SIGNED_PACKETS.iter().any(|signed| encode(signed) == encode(&packet) && signed.body == packet.body));
    }
}

pub fn frame_seeds() -> Vec<Vec<u8>> {
    let packet = PacketId(7);
    let custody = CAST.key(CORRUPT).sign(Ledger::new(CORRUPT, incarnation(1)).take(HONEST, incarnation(0), packet));
    let report_key = ReportKey::new(CAST.key(HONEST), &CAST.key(NodeId::SENDER).public());
    let outcomes = [
        Outcome::Delivered { proof: PROOF, ack: Bytes::from_static(&[0; 120]) },
        Outcome::Timeout { rtt: Some(Micros(4000)), custody: vec![custody.clone()] },
        Outcome::Stalled { is_stuck: true },
        Outcome::Record(CAST.key(HONEST).sign(account::books(HONEST, CORRUPT).1).into()),
    ];
    let reports = outcomes.map(|outcome| {
        let hop = Hop { downstream: CORRUPT, waited: Micros(6), took: Micros(5), is_superseded: false, mac: [0; 16] };
        let mut report = Report::new(outcome);
        report.wrap(&report_key, packet, NodeId::SENDER, hop);
        Frame::Report { packet, report }
    });
    let delivery = Delivery { packet, sealed: Bytes::from_static(&[0; 60]) };
    let beacon =
        Beacon { origin: NodeId::SENDER, epoch: 1, incarnation: incarnation(0), time_us: 2, mode: Mode::Exclusive };
    let others = [
        Frame::Flood(SIGNED_PACKETS[2].clone()),
        Frame::Taken { packet, height: Some(Micros(1)) },
        Frame::Custody(custody),
        Frame::Ping(1),
        Frame::Pong(2),
        Frame::Answer { packet, answer: Answer::Timeout(vec![[1; 16], [2; 16]]) },
        Frame::Answer { packet, answer: Answer::Delivered(CAST.key(NodeId::RECEIVER).sign(delivery)) },
        Frame::Received { packet },
        Frame::Beacon(CAST.key(NodeId::SENDER).sign(beacon)),
    ];
    let offers = SIGNED_PACKETS.clone().map(|packet| Frame::Offer {
        upstream_incarnation: incarnation(0),
        patience: Micros(3),
        packet,
    });
    let frames = offers.into_iter().chain(reports).chain(others);
    frames.map(|frame| on_the_wire(&frame.encode()).into()).collect()
}

thread_local! {
    /// Kept between inputs for the passes that it has derived.
    static CALLEE: RefCell<Preambles> = RefCell::new(preambles(HONEST));
}

static CALLS: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
    [NodeId::SENDER, CORRUPT]
        .map(|caller| preambles(caller).write(HONEST, Cookie::INQUIRY).expect("they are neighbours"))
});

/// Only a neighbour's own preamble is let in, and the frames after it do not depend on how the stream is cut.
pub fn connection(input: &[u8]) {
    let Some((&cut, input)) = input.split_first() else { return };
    let (preamble, stream) = input.split_at(PREAMBLE_BYTES.min(input.len()));
    let is_admitted = CALLEE.with_borrow_mut(|callee| callee.check(preamble).is_ok());
    assert_eq!(is_admitted, CALLS.iter().any(|call| is_same_call(call, preamble)));

    let (mut deframer, mut frames) = (Deframer::default(), Vec::new());
    let mut pieces = stream.chunks(usize::from(cut) + 1);
    let outcome = pieces.try_for_each(|piece| deframer.feed(piece, &mut |frame| frames.push(frame)));
    let (expected, is_overlong) = deframe_at_once(stream);
    assert_eq!(frames, expected);
    assert_eq!(outcome.is_err(), is_overlong);
}

pub fn connection_seeds() -> Vec<Vec<u8>> {
    CALLS.iter().map(|call| encode(&(3u8, call.first_chunk::<PREAMBLE_BYTES>().unwrap(), "one", "", "three"))).collect()
}

/// A pass has a half for each key that the callee may hold, and the callee can check only that for its own.
fn is_same_call(call: &[u8], preamble: &[u8]) -> bool {
    let (head, rest) = call.split_at(PREAMBLE_BYTES - 32 - size_of::<Cookie>());
    let offered = preamble.strip_prefix(head).filter(|offered| offered.len() == rest.len());
    offered.is_some_and(|offered| offered[..32].chunks(16).any(|half| half == &rest[..16]))
}

fn deframe_at_once(mut stream: &[u8]) -> (Vec<&[u8]>, bool) {
    let mut frames = Vec::new();
    while let Some((&prefix, rest)) = stream.split_first_chunk() {
        let length = u32::from_le_bytes(prefix) as usize;
        let Some((frame, rest)) = rest.split_at_checked(length) else { return (frames, length > FRAME_BYTES_MAX) };
        frames.push(frame);
        stream = rest;
    }
    (frames, false)
}

fn preambles(node: NodeId) -> Preambles {
    Preambles::new(Identity { charter: CAST.charter(node).clone(), key: CAST.key(node).clone(), addresses: [].into() })
}

//! Several flows in one outbox. Each item is one letter, repeated.

use super::*;
use crate::parts::PREFIX_BYTES;

const A: Flow = Flow { lane: Lane::Live, number: 0, is_paced: false };
const B: Flow = Flow { lane: Lane::Live, number: 1, is_paced: false };
const C: Flow = Flow { lane: Lane::Bulk, number: 1, is_paced: false };
const D: Flow = Flow { lane: Lane::Bulk, number: 2, is_paced: false };

fn push(outbox: &mut Outbox, flow: Flow, letters: &str, bytes: usize) {
    letters.bytes().for_each(|letter| outbox.push_in(flow, vec![letter; bytes].into(), 0));
}

/// Delivers all that is left.
fn drain(outbox: &mut Outbox) -> Vec<Vec<u8>> {
    let mut items = Vec::new();
    while !outbox.is_empty() {
        let (all, mut run) = (outbox.cumulative_ack()..outbox.end(), Vec::new());
        outbox.read(&all, &mut run);
        outbox.handle_ack(all);
        while let Some((length, rest)) = run.split_first_chunk() {
            let (item, rest) = rest.split_at(u32::from_le_bytes(*length) as usize);
            items.push(item.to_vec());
            run = rest.to_vec();
        }
    }
    items
}

fn letters(outbox: &mut Outbox) -> String {
    drain(outbox).iter().map(|item| char::from(item[0])).collect()
}

#[test]
fn flows_take_turns_by_bytes_also_when_bulk_is_held_back() {
    for ([large, small], is_recalled) in [([A, B], false), ([C, D], false), ([C, D], true)] {
        let mut outbox = Outbox::default();
        push(&mut outbox, large, &"A".repeat(20), 40_000 - PREFIX_BYTES);
        push(&mut outbox, small, &"a".repeat(40), 20_000 - PREFIX_BYTES);
        if is_recalled {
            outbox.requeue();
        }
        let order = letters(&mut outbox);
        let lead = |index| order[..index].chars().map(|it| if it.is_uppercase() { 2 } else { -1 }).sum::<i32>();
        assert!(order.len() == 60 && (0..60).all(|index| lead(index).abs() <= 6), "{order}");
    }
}

#[test]
fn a_clear_drops_only_its_own_flows_wherever_their_items_are() {
    let mut outbox = Outbox::default();
    for (flow, letters) in [(A, "ab"), (B, "xy"), (C, "cde"), (D, "XYZ")] {
        push(&mut outbox, flow, letters, 10_000);
    }
    outbox.requeue();
    outbox.read(&(outbox.through()..outbox.through() + 25_000), &mut Vec::new());
    outbox.push_status(B, vec![b's'].into());
    outbox.clear(&[B, D]);
    assert!(outbox.bulk.is_recalled());
    let order = letters(&mut outbox);
    let of = |flow: &str| order.chars().filter(|&letter| flow.contains(letter)).collect::<String>();
    assert_eq!([of("ab"), of("cde"), of("sxyXYZ")], ["ab", "cde", "s"]);
}

#[test]
fn a_clear_of_flows_without_items_costs_the_others_nothing() {
    let mut outbox = Outbox::default();
    push(&mut outbox, A, "a", 100);
    outbox.push_status(B, vec![b's'].into());
    let end = outbox.end();
    outbox.clear(&[B, D]);
    assert_eq!((outbox.cumulative_ack(), outbox.end()), (0, end));
}

#[test]
fn a_status_passes_its_flows_items_and_replaces_one_that_has_not_left() {
    for flow in [B, C] {
        let mut outbox = Outbox::default();
        push(&mut outbox, flow, "ab", 1);
        ["11", "222", "3"].into_iter().for_each(|status| outbox.push_status(flow, status.into()));
        assert_eq!(drain(&mut outbox), [&b"3\0\0"[..], b"a", b"b"]);
    }
}

#[test]
fn neither_a_status_nor_another_flow_keeps_a_probe_back() {
    let mut outbox = Outbox::default();
    push(&mut outbox, C, "c", 1);
    outbox.push_status(D, "s".into());
    ["p", "q"].into_iter().for_each(|probe| outbox.push_if_idle(D, probe.into()));
    assert_eq!(letters(&mut outbox), "csp");
}

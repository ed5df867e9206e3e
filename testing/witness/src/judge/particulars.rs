//! What clients are told besides the messages: positions, times, the stream's end and whether the sender lives.

use std::collections::HashMap;

use super::output::Stream;
use super::{Breach, Verdict};
use crate::record::{Entry, Event, Name};

/// Times are given to a millisecond, and the wall clock may be slewed against the record's.
const CLOCK_SLACK_S: f64 = 0.02;
/// What the clients' guide takes for a living sender, and how soon it promises to show a dead one.
const SILENCE_MS_MAX: u64 = 1500;
const DETECTION_S_MAX: f64 = 2.0;

pub fn check(record: &[Entry], stream: &Stream, verdict: &mut Verdict) {
    check_positions(record, stream, verdict);
    check_times(record, verdict);
    check_ends_and_heartbeats(record, verdict);
}

fn check_positions(record: &[Entry], stream: &Stream, verdict: &mut Verdict) {
    let (mut placed, mut gone_through) = (HashMap::<&Name, u64>::new(), 0);
    let (mut shown, mut kept) = (0, u64::MAX);
    for entry in record {
        shown = last_shown(entry).max(shown);
        gone_through = gone_through.max(shown.saturating_sub(kept));
        match &entry.event {
            Event::SenderKeeps { messages } => kept = kept.min(*messages),
            Event::BothCopiesHarmed => gone_through = u64::MAX,
            &Event::Placed { ref producer, first_seq, count, position } => {
                let is_right = |index| match (position, stream.position_of(producer, first_seq + index)) {
                    (Some(first), Some(actual)) => first + index == actual,
                    (None, Some(actual)) => actual <= gone_through,
                    (_, None) => gone_through > 0,
                };
                let placed = placed.entry(producer).or_default();
                verdict.require(first_seq <= *placed + 1 && (0..count).all(is_right), Breach::Misplaced, entry);
                verdict.count("positions", count);
                *placed = (*placed).max(first_seq + count - 1);
            }
            _ => {}
        }
    }
}

fn check_times(record: &[Entry], verdict: &mut Verdict) {
    // For each producer, when it first got to each seq.
    let (mut submitted, mut dated) = (HashMap::<&Name, Vec<(u64, f64)>>::new(), HashMap::new());
    for entry in record {
        match &entry.event {
            Event::Submitted(run) => {
                let (firsts, last_seq) =
                    (submitted.entry(&run.producer).or_default(), run.first_seq + run.digests.len() as u64 - 1);
                firsts.extend(firsts.last().is_none_or(|it| it.0 < last_seq).then_some((last_seq, entry.at_s)));
            }
            &Event::Dated { ref producer, seq, accepted_at_s } => {
                let first = submitted.get(producer).and_then(|all| all.get(all.partition_point(|it| it.0 < seq)));
                let span = first.map_or(0.0, |it| it.1) - CLOCK_SLACK_S..entry.at_s + CLOCK_SLACK_S;
                let is_steady = *dated.entry((producer, seq)).or_insert(accepted_at_s) == accepted_at_s;
                verdict.require(
                    is_steady && accepted_at_s.is_some_and(|it| span.contains(&it)),
                    Breach::Misdated,
                    entry,
                );
            }
            _ => {}
        }
    }
}

fn check_ends_and_heartbeats(record: &[Entry], verdict: &mut Verdict) {
    let final_end = record.iter().map(last_shown).max().unwrap_or(0);
    let (mut shown, mut shown_when_asked, mut away_since_s) = (0, 0, None);
    for entry in record {
        shown = shown.max(last_shown(entry));
        match entry.event {
            Event::DescribeAsked => shown_when_asked = shown,
            Event::Described { end } => {
                verdict.count("ends", 1);
                verdict.require(end >= shown_when_asked, Breach::StaleRead, entry);
                verdict.require(end <= final_end, Breach::FalseEnd, entry);
            }
            Event::SenderAway(is_away) => away_since_s = is_away.then_some(entry.at_s),
            Event::Heartbeat { end, sender_heard_ms_ago } => {
                let is_alive = sender_heard_ms_ago.is_some_and(|ms| ms <= SILENCE_MS_MAX);
                let is_long_away = away_since_s.is_some_and(|since_s| entry.at_s - since_s > DETECTION_S_MAX);
                verdict.count(if is_alive { "heartbeats with a sender" } else { "heartbeats without one" }, 1);
                verdict.require(!(is_alive && is_long_away), Breach::FalselyAlive, entry);
                verdict.require(end <= final_end, Breach::FalseEnd, entry);
            }
            _ => {}
        }
    }
}

fn last_shown(entry: &Entry) -> u64 {
    match &entry.event {
        Event::Output { position, run, .. } => position + run.digests.len() as u64 - 1,
        Event::Placed { position: Some(first), count, .. } => first + count - 1,
        _ => 0,
    }
}

//! Every check can fail: a clean record is doctored once for each.

use super::Breach::{self, *};
use super::judge;
use crate::record::{Entry, Event, ReadEnd, Refusal, Run};

fn run(producer: &str, first_seq: u64, digests: &[u64]) -> Run {
    Run { producer: producer.into(), first_seq, digests: digests.to_vec() }
}

fn answer(producer: &str, accepted: u64, saved: u64) -> Event {
    Event::Answered { producer: producer.into(), accepted, saved, refusal: None, has_receipt: true }
}

fn output(call: u64, position: u64, run: Run) -> Event {
    Event::Output { call, position, run }
}

fn excluded(relay: &str, term_s: Option<f64>, convicts: Option<&str>) -> Event {
    Event::Excluded { relay: relay.into(), term_s, convicts: convicts.map(str::to_owned) }
}

/// The stream is a1, a2, b1.
fn clean() -> Vec<Event> {
    vec![
        Event::Corrupted { relay: "r1".into() },
        Event::ReadAsked { call: 0, from: 1 },
        Event::Submitted(run("a", 1, &[11, 12])),
        answer("a", 2, 0),
        Event::Submitted(run("b", 1, &[21])),
        output(0, 1, run("a", 1, &[11, 12])),
        output(0, 3, run("b", 1, &[21])),
        answer("a", 2, 2),
        answer("b", 1, 1),
        Event::ReceiptChecked { producer: "b".into(), saved: 1, covers: Some(3) },
        excluded("r1", Some(60.0), Some("r1 dropped packets")),
        Event::ReadAsked { call: 1, from: 2 },
    ]
}

fn breaches(events: Vec<Event>) -> Vec<Breach> {
    let record: Vec<_> = events.into_iter().map(|event| Entry { at_s: 0.0, event }).collect();
    judge(&record).breaches.into_keys().collect()
}

fn after_clean(more: impl IntoIterator<Item = Event>) -> Vec<Breach> {
    breaches(clean().into_iter().chain(more).collect())
}

#[test]
fn the_undoctored_record_is_clean() {
    assert_eq!(breaches(clean()), []);
}

#[test]
fn wrong_output_is_caught() {
    let a3 = || Event::Submitted(run("a", 3, &[13, 14]));
    assert_eq!(after_clean([output(1, 3, run("b", 1, &[21]))]), [Gap]);
    assert_eq!(after_clean([output(0, 4, run("b", 1, &[21]))]), [Duplicate]);
    assert_eq!(after_clean([output(1, 2, run("a", 2, &[99]))]), [Altered]);
    assert_eq!(after_clean([output(0, 4, run("a", 3, &[13])), a3()]), [Forged]);
    assert_eq!(after_clean([a3(), output(0, 4, run("a", 4, &[14])), output(0, 5, run("a", 3, &[13]))]), [Reordered]);
    assert_eq!(after_clean([a3(), output(0, 4, run("a", 4, &[14]))]), [Reordered]);
    assert!(after_clean([Event::Submitted(run("c", 1, &[31])), output(1, 2, run("c", 1, &[31]))]).contains(&Forked));
}

#[test]
fn overtaking_an_accepted_message_is_caught() {
    let mut events = clean();
    events.splice(5.., [output(0, 1, run("b", 1, &[21])), output(0, 2, run("a", 1, &[11, 12]))]);
    assert_eq!(breaches(events.clone()), [Overtaken]);
    let doubt = || Event::SenderDiskDoubted(true);
    assert_eq!(breaches([events.clone(), vec![answer("a", 2, 2), doubt()]].concat()), [Overtaken]);
    events.insert(5, doubt());
    assert_eq!(breaches(events), [], "the disk took the accepted messages with it, so they were sent again");
}

#[test]
fn wrong_counts_are_caught() {
    let a3 = || Event::Submitted(run("a", 3, &[13, 14]));
    assert_eq!(after_clean([a3(), answer("a", 3, 3)]), [Lost]);
    assert_eq!(after_clean([a3(), answer("a", 4, 2), answer("a", 3, 2)]), [AcceptedWentBack]);
    assert_eq!(after_clean([answer("a", 2, 1)]), [SavedWentBack]);
    assert_eq!(after_clean([answer("a", 3, 2)]), [ImpossibleCounts]);
    assert_eq!(after_clean([Event::Window { messages: 1 }, a3(), answer("a", 4, 2)]), [WindowExceeded]);
    let early = [Event::ReceiverAway(true), a3(), answer("a", 3, 3), output(0, 4, run("a", 3, &[13]))];
    assert_eq!(after_clean(early), [SavedEarly]);
}

#[test]
fn of_two_producers_under_one_name_only_the_one_in_the_stream_may_be_told_saved() {
    let rivals = || [31, 32].map(|digest| Event::Submitted(run("c", 1, &[digest])));
    let (second_wins, told) = (|| output(0, 4, run("c", 1, &[32])), |digest| Event::ToldSaved(run("c", 1, &[digest])));
    assert_eq!(after_clean(rivals().into_iter().chain([second_wins(), told(32)])), []);
    assert_eq!(after_clean(rivals().into_iter().chain([second_wins(), told(31)])), [Mistaken]);
    assert_eq!(after_clean(rivals().into_iter().chain([told(31)])), [Lost]);
    let reread = [second_wins(), Event::ReadAsked { call: 2, from: 4 }, output(2, 4, run("c", 1, &[31]))];
    assert_eq!(after_clean(rivals().into_iter().chain(reread)), [Altered]);
}

#[test]
fn a_lost_disk_excuses_the_accepted_count_alone() {
    let lost = || [Event::Submitted(run("a", 3, &[13])), answer("a", 3, 2), Event::SenderDiskDoubted(true)];
    assert_eq!(after_clean(lost().into_iter().chain([answer("a", 2, 2)])), []);
    assert_eq!(after_clean(lost().into_iter().chain([answer("a", 1, 1)])), [SavedWentBack]);
}

#[test]
fn false_refusals_are_caught() {
    for refusal in [Some(Refusal::Other), Some(Refusal::WindowFull { next_seq: 2 })] {
        let refused = Event::Answered { producer: "a".into(), accepted: 2, saved: 2, refusal, has_receipt: true };
        assert_eq!(after_clean([refused]), [FalseRefusal]);
    }
}

#[test]
fn bad_receipts_are_caught() {
    for covers in [None, Some(2)] {
        assert_eq!(after_clean([Event::ReceiptChecked { producer: "b".into(), saved: 1, covers }]), [BadReceipt]);
    }
    let mut events = clean();
    events[8] = Event::Answered { producer: "b".into(), accepted: 1, saved: 1, refusal: None, has_receipt: false };
    assert_eq!(breaches(events), [BadReceipt]);
}

#[test]
fn wrong_ends_of_reads_are_caught() {
    let ended = |end| Event::ReadEnded { call: 1, end };
    let out_of_range = || ended(ReadEnd::OutOfRange(String::new()));
    assert_eq!(after_clean([output(1, 2, run("a", 2, &[12])), ended(ReadEnd::Complete)]), [StaleRead]);
    assert_eq!(after_clean([ended(ReadEnd::Fatal(String::new()))]), [Unreadable]);
    assert_eq!(after_clean([Event::Released { through: 1 }, out_of_range()]), [Unreadable]);
    assert_eq!(after_clean([Event::Released { through: 2 }, out_of_range()]), []);
}

#[test]
fn unjust_exclusions_are_caught() {
    assert_eq!(after_clean([excluded("r2", Some(60.0), Some("r2"))]), [HonestExcluded]);
    assert_eq!(after_clean([excluded("r1", None, Some("r1"))]), [ExcludedForGood]);
    assert_eq!(after_clean([excluded("r1", Some(60.0), None)]), [BadEvidence]);
    assert_eq!(after_clean([excluded("r1", Some(60.0), Some("r17"))]), [BadEvidence]);
}

/// Each comes with its time.
fn later(more: impl IntoIterator<Item = (f64, Event)>) -> Vec<Breach> {
    let events = clean().into_iter().map(|event| (1.0, event)).chain(more);
    judge(&Vec::from_iter(events.map(|(at_s, event)| Entry { at_s, event }))).breaches.into_keys().collect()
}

#[test]
fn wrong_positions_and_times_are_caught() {
    let placed = |first_seq, position| Event::Placed { producer: "a".into(), first_seq, count: 1, position };
    assert_eq!(after_clean([Event::SenderKeeps { messages: 2 }, placed(1, None), placed(2, Some(2))]), []);
    assert_eq!(after_clean([Event::SenderKeeps { messages: 3 }, placed(1, None)]), [Misplaced]);
    for wrong in [placed(1, Some(2)), placed(1, None), placed(2, Some(2))] {
        assert_eq!(after_clean([wrong]), [Misplaced]);
    }
    let dated = |accepted_at_s| (2.0, Event::Dated { producer: "a".into(), seq: 2, accepted_at_s });
    assert_eq!(later([Some(1.5), Some(1.5)].map(dated)), []);
    for wrong in [[None; 2], [Some(0.9); 2], [Some(2.1); 2], [Some(1.5), Some(1.6)]] {
        assert_eq!(later(wrong.map(dated)), [Misdated]);
    }
}

#[test]
fn wrong_ends_and_heartbeats_are_caught() {
    let described = |end| after_clean([Event::DescribeAsked, Event::Described { end }]);
    assert_eq!([2, 3, 4].map(described), [vec![StaleRead], vec![], vec![FalseEnd]]);
    let beat = |(at_s, end, ms)| {
        later([(2.0, Event::SenderAway(true)), (at_s, Event::Heartbeat { end, sender_heard_ms_ago: Some(ms) })])
    };
    assert_eq!(
        [(3.0, 3, 1200), (4.1, 3, 1200), (4.1, 4, 2200)].map(beat),
        [vec![], vec![FalselyAlive], vec![FalseEnd]]
    );
}

#[test]
fn wrong_leases_are_caught() {
    let grant = |at_s, gateway, token: &str, from| {
        [Event::LeaseAsked { gateway, from: 1 }, Event::Granted { gateway, token: token.into(), from }]
            .map(|it| (at_s, it))
    };
    let confirm = |at_s| {
        [Event::ConfirmAsked { gateway: 0, position: 2 }, Event::Confirmed { gateway: 0, token: "b".into() }]
            .map(|it| (at_s, it))
    };
    let then = |more: &[[(f64, Event); 2]]| later([&[grant(2.0, 0, "b", 1), confirm(2.0)], more].concat().concat());
    assert_eq!(then(&[grant(3.6, 1, "c", 3)]), []);
    assert_eq!([then(&[grant(3.6, 1, "a", 3)]), then(&[grant(3.6, 1, "b", 3)])], [[TokenFell]; 2]);
    assert_eq!(then(&[grant(3.4, 1, "c", 3)]), [TwoActive]);
    assert_eq!(then(&[grant(3.6, 1, "c", 4)]), [Skipped]);
    assert_eq!(then(&[grant(3.6, 1, "c", 3), confirm(3.7)]), [Unfenced]);
}

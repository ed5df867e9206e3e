use Layer::{Fast, Flooding, Scheduled};

use super::*;

/// Each turn's layer and length in seconds, but for the last. `play` moves the progress on by a tenth of a second, in which
/// 100 KB are offered.
fn turns_by(seconds: u64, mut play: impl FnMut(&mut Arbiter, Instant, &mut Progress)) -> Vec<(Layer, u64)> {
    let (mut turns, mut progress, mut past, mut began) = (Arbiter::default(), Progress::default(), Vec::new(), 0);
    for tenth in 1..10 * seconds {
        let (layer, now) = (turns.layer(), Instant::START + Duration::from_millis(100 * tenth));
        let delivered_bytes = progress.delivered_bytes;
        progress.end += 100_000;
        play(&mut turns, now, &mut progress);
        let rtt = (progress.delivered_bytes > delivered_bytes).then_some(Duration::ZERO);
        progress.flooding_rtt = progress.flooding_rtt.or(rtt).filter(|_| layer == Flooding);
        progress.flooded_bytes += if layer == Flooding { progress.delivered_bytes - delivered_bytes } else { 0 };
        turns.observe(now, progress);
        if turns.layer() != layer {
            past.push((layer, (tenth - std::mem::replace(&mut began, tenth) + 5) / 10));
        }
    }
    past
}

fn deliver(progress: &mut Progress, rate: u64) {
    let bytes = (rate / 10).min(progress.end - progress.through);
    (progress.through, progress.delivered_bytes) = (progress.through + bytes, progress.delivered_bytes + bytes);
    progress.silence = if bytes > 0 { Duration::ZERO } else { progress.silence + Duration::from_millis(100) };
}

/// `rates` gives what each layer delivers in order, in that second.
fn turns(seconds: u64, rates: impl Fn(u64) -> [u64; 3]) -> Vec<(Layer, u64)> {
    turns_by(seconds, |turns, now, progress| {
        deliver(progress, rates(now.since_start().as_secs())[turns.layer() as usize])
    })
}

fn lengths(turns: &[(Layer, u64)], of: Layer) -> Vec<u64> {
    turns.iter().filter(|(layer, _)| *layer == of).map(|&(_, length)| length).collect()
}

#[test]
fn a_router_that_keeps_up_keeps_the_turn() {
    assert_eq!(turns(1000, |_| [1_000_000, 0, 0]), []);
}

#[test]
fn a_stream_that_the_scheduled_mode_keeps_up_with_is_never_flooded() {
    let turns = turns(2000, |_| [0, u64::MAX, u64::MAX]);
    assert!(turns.len() > 10 && lengths(&turns, Flooding).is_empty(), "{turns:?}");
}

#[test]
fn only_every_second_turn_of_the_scheduled_mode_ends_early() {
    assert_eq!(lengths(&turns(600, |_| [100_000, u64::MAX, 0]), Scheduled)[..4], [2, 60, 2, 120]);
}

#[test]
fn a_scheduled_mode_that_finds_no_path_makes_way_and_the_router_gets_three_round_trips() {
    for (round_trip_s, router_s) in [(1, 16), (10, 30)] {
        let turns = turns_by(80, |turns, now, progress| {
            progress.round_trip = Duration::from_secs(round_trip_s);
            if now == Instant::START + Duration::from_secs(15) {
                turns.handle_cut_off();
            }
        });
        assert_eq!(turns[..4], [(Fast, 10), (Scheduled, 5), (Flooding, 20), (Fast, router_s)]);
    }
}

#[test]
fn layers_that_deliver_nothing_leave_flooding_ever_more_of_the_time() {
    let turns = turns(400, |_| [0, 0, 500_000]);
    assert_eq!(turns[..6], [(Fast, 10), (Scheduled, 12), (Flooding, 10), (Fast, 8), (Flooding, 20), (Scheduled, 16)]);
    assert_eq!(lengths(&turns, Flooding), [10, 20, 40, 80, 80, 80]);
}

/// Only flooding delivers, over a slow path: as its turn begins, and once more so long after.
#[test]
fn a_stall_at_the_end_of_floodings_turn_shortens_the_next() {
    for (burst_s, next_s) in [(9, 16), (4, 12), (1, 9)] {
        let mut began = Instant::START;
        let turns = turns_by(60, |turns, now, progress| {
            began = if turns.layer() == Flooding { began } else { now };
            let is_burst = [100, 1000 * burst_s].map(Duration::from_millis).contains(&(now - began));
            deliver(progress, if is_burst { 5_000_000 } else { 0 });
            progress.flooding_rtt = Some(Duration::from_millis(10)).filter(|_| now > began);
            progress.silence = SILENT;
        });
        assert_eq!(turns[2..4], [(Flooding, 10), (Fast, next_s)]);
    }
}

#[test]
fn in_a_chain_the_scheduled_mode_has_turns_only_once_another_layer_has_failed() {
    let in_chain = |rates: [u64; 3]| {
        turns_by(1000, |turns, _, progress| {
            progress.is_chain = true;
            deliver(progress, rates[turns.layer() as usize]);
        })
    };
    for rates in [[300_000, 0, 200_000], [200_000, 0, 300_000]] {
        let turns = in_chain(rates);
        assert!(lengths(&turns, Scheduled).is_empty() && longest_wait_s(&turns) <= 153, "{turns:?}");
    }
    assert_eq!(in_chain([0, 300_000, 0])[..2], [(Fast, 10), (Scheduled, 60)]);
}

/// The rates, and what is offered, are forty times these. That is the full stream.
fn full_turns(seconds: u64, rates: [u64; 3]) -> Vec<(Layer, u64)> {
    turns_by(seconds, |turns, _, progress| {
        progress.end += 39 * 100_000;
        deliver(progress, 40 * rates[turns.layer() as usize]);
    })
}

#[test]
fn the_fastest_layers_turns_double_and_the_others_stay_short() {
    let router = full_turns(3200, [400_000, 10_000, 10_000]);
    assert_eq!(lengths(&router, Fast)[1..], [120, 240, 480, 960, 960]);
    assert!(lengths(&router, Scheduled).iter().all(|&length| length <= 17));
    let scheduled = full_turns(3200, [0, 450_000, 100_000]);
    assert_eq!(lengths(&scheduled, Scheduled), [60, 120, 240, 480, 960, 960]);
    assert_eq!(lengths(&scheduled, Fast)[1..], [8; 6]);
    assert_eq!([lengths(&router, Flooding), lengths(&scheduled, Flooding)], [[10; 6]; 2]);
}

/// The longest time without flooding, while the stream is behind throughout.
fn longest_wait_s(turns: &[(Layer, u64)]) -> u64 {
    let waits = turns.split(|&(layer, _)| layer == Flooding);
    waits.map(|turns| turns.iter().map(|(_, length)| length).sum()).max().unwrap()
}

/// There is no honest path, and the gang carries just over class 0's rate. One may appear at any time.
#[test]
fn no_trickle_puts_flooding_off_for_over_two_and_a_half_minutes() {
    for [router, scheduled] in [[8000, 0], [0, 8000], [8000, 8000]] {
        let wait_s = longest_wait_s(&turns(7000, |_| [router, scheduled, 7000]));
        assert!(wait_s <= 153, "{router}, {scheduled}: {wait_s} s");
    }
}

/// The gang serves a ninth of what is left of one burst in each minute.
#[test]
fn nor_does_a_backlog_that_shrinks_slowly() {
    for served in [Fast, Scheduled] {
        let turns = turns_by(3000, |turns, _, progress| {
            progress.end = 100_000_000;
            deliver(progress, if turns.layer() == served { (progress.end - progress.through) / 500 } else { 0 });
        });
        assert!(longest_wait_s(&turns) <= 155, "{turns:?}");
    }
}

/// Known issue. The gang serves the router 120 Mbit/s and the others less, until a path of 1 Gbit/s is healed that only
/// flooding finds. The same path beside a gang of 20 Mbit/s shows that nothing else is amiss.
#[test]
#[should_panic(expected = "beside 120 Mbit/s, only a share of")]
fn a_wide_path_is_soon_used_although_the_gang_carries_a_third_of_the_full_stream() {
    const MBIT_S: u64 = 125_000;
    const HEALED_S: u64 = 1200;
    for gang_mbit_s in [20, 120] {
        let (mut warm_bytes, mut bytes) = (0, 0);
        turns_by(HEALED_S + 600, |turns, now, progress| {
            let second = now.since_start().as_secs();
            let flooding_mbit_s = if second < HEALED_S { 10 } else { 1000 };
            progress.end += 100 * MBIT_S;
            deliver(progress, [gang_mbit_s, 10, flooding_mbit_s][turns.layer() as usize] * MBIT_S);
            bytes = progress.through;
            warm_bytes = if second < HEALED_S + 150 { bytes } else { warm_bytes };
        });
        let share = (bytes - warm_bytes) as f64 / (450 * 1000 * MBIT_S) as f64;
        assert!(share > 0.33, "beside {gang_mbit_s} Mbit/s, only a share of {share:.2} was saved");
    }
}

#[test]
fn where_flooding_is_of_no_use_the_scheduled_mode_keeps_three_quarters_of_the_time() {
    let turns = turns(20_000, |_| [0, 400_000, 10_000]);
    assert!(lengths(&turns, Scheduled).iter().sum::<u64>() > 15_000, "{turns:?}");
}

/// The gang lends quick cumulative ACKs, and serves the others a little better. The honest path shows only late in a
/// turn.
#[test]
fn a_slow_path_behind_a_lent_cumulative_ack_is_found_and_kept() {
    for (start_s, found_s) in [(15, 800), (60, 1800), (150, 7000)] {
        let (mut began, mut warm_bytes, mut bytes) = (Instant::START, 0, 0);
        turns_by(found_s + 3000, |turns, now, progress| {
            began = if turns.layer() == Flooding { began } else { now };
            let rate = if turns.layer() == Flooding { 7000 } else { 10_000 };
            deliver(progress, if (now - began).as_secs() >= start_s { 500_000 } else { rate });
            bytes = progress.through;
            warm_bytes = if now.since_start().as_secs() < found_s { bytes } else { warm_bytes };
        });
        let share = (bytes - warm_bytes) as f64 / (3000.0 * 500_000.0);
        assert!(share > 0.33, "{start_s}: {share}");
    }
}

#[test]
fn flooding_that_falls_silent_after_a_lent_cumulative_ack_is_followed_by_only_one_other_layer() {
    let turns = turns_by(120, |turns, _, progress| {
        let is_lent = turns.layer() == Flooding && progress.flooding_rtt.is_none();
        deliver(progress, if is_lent { 10_000 } else { 0 });
    });
    assert_eq!(turns[2..7], [(Flooding, 10), (Fast, 8), (Flooding, 10), (Scheduled, 8), (Flooding, 10)]);
}

#[test]
fn a_trickle_is_borne_once() {
    let turns = turns(300, |_| [10_000, 10_000, 500_000]);
    assert_eq!(turns[..6], [(Fast, 62), (Scheduled, 60), (Flooding, 10), (Fast, 8), (Flooding, 20), (Scheduled, 16)]);
}

#[test]
fn a_trickle_that_completes_no_item_is_not_borne() {
    let turns = turns_by(30, |_, _, progress| {
        deliver(progress, 10_000);
        progress.partial_bytes = progress.through;
    });
    assert_eq!(turns, [(Fast, 10), (Scheduled, 12)]);
}

#[test]
fn a_lent_cumulative_ack_does_not_lengthen_the_turns_of_a_trickle() {
    let turns = turns(1000, |_| [10_000, 10_000, 100]);
    assert!(lengths(&turns, Scheduled).iter().all(|&length| length <= 60), "{turns:?}");
}

#[test]
fn a_router_that_works_off_the_backlog_goes_on() {
    let rates = |second| if second < 40 { [100_000, 0, 0] } else { [1_300_000, 0, 0] };
    let turns = turns(600, rates);
    assert!(lengths(&turns, Scheduled).len() <= 1, "{turns:?}");
}

#[test]
fn a_router_that_is_offered_nothing_more_goes_on_only_if_it_is_half_done_or_quick() {
    let goes_on = |burst_bytes: u64, rate: u64| {
        let turns = turns_by(80, |_, _, progress| {
            progress.end = burst_bytes;
            deliver(progress, rate);
        });
        turns.is_empty()
    };
    assert!(!goes_on(10_000_000, 50_000));
    assert!(goes_on(10_000_000, 100_000));
    assert!(goes_on(10_000_000_000, 50_000_000));
}

#[test]
fn after_an_outage_the_router_is_tried_at_once_within_the_scheduled_modes_credit() {
    let rates = |router| {
        move |second| {
            if second < 60 {
                [u64::MAX; 3]
            } else if second < 75 {
                [0; 3]
            } else {
                [router, 10, 10]
            }
        }
    };
    assert_eq!(turns(300, rates(u64::MAX)), [(Fast, 70), (Scheduled, 5)]);
    assert_eq!(turns(95, rates(0)), [(Fast, 70), (Scheduled, 5), (Fast, 8), (Flooding, 10)]);
}

#[test]
fn the_scheduled_mode_is_held_to_the_rate_before_an_outage_however_long() {
    let rates = |second| match second {
        ..60 => [u64::MAX; 3],
        60..1000 => [0; 3],
        _ => [0, 10_000, 0],
    };
    let first_after = lengths(&turns(1000, rates), Scheduled).len();
    assert!(lengths(&turns(1200, rates), Scheduled)[first_after] < 20);
}

#[test]
fn flooding_that_begins_in_an_outage_ends_soon_after_it() {
    let rates = |second| if second < 500 { [0; 3] } else { [u64::MAX, 0, 1000] };
    assert!(turns(1000, rates).iter().map(|(_, length)| length).sum::<u64>() <= 511);
}

#[test]
fn a_router_that_delivers_all_but_the_oldest_data_has_delivered_nothing() {
    assert_eq!(turns_by(20, |_, _, progress| progress.delivered_bytes = progress.end - 1), [(Fast, 10)]);
}

/// Relays hold back one packet of the scheduled mode's until its turn is over.
#[test]
fn what_the_scheduled_mode_has_carried_buys_the_router_no_time() {
    let turns = turns_by(60, |turns, _, progress| match turns.layer() {
        Scheduled => progress.delivered_bytes += 50_000,
        Flooding => progress.delivered_bytes += 5000,
        Fast => progress.through = progress.delivered_bytes,
    });
    assert_eq!(lengths(&turns, Fast), [10, 8]);
}

#[test]
fn where_the_others_are_of_no_use_the_router_gets_the_scheduled_modes_time_every_second_round() {
    let crowded = turns(200, |second| if second < 20 { [u64::MAX; 3] } else { [0, 0, 10_000] });
    assert_eq!(lengths(&crowded, Fast)[1..4], [22, 8, 22]);
}

#[test]
fn where_flooding_finds_no_path_it_waits_ever_longer_and_the_others_alternate() {
    let expected = [(Flooding, 20), (Fast, 16), (Flooding, 40), (Scheduled, 16), (Flooding, 80), (Fast, 16)];
    assert_eq!(turns(220, |_| [0; 3])[2..8], expected);
}

#[test]
fn a_router_that_carries_more_than_was_offered_goes_on_once_although_the_window_stays_full() {
    let turns = turns_by(200, |turns, now, progress| {
        let second = now.since_start().as_secs();
        progress.end = if second < 25 { progress.end } else { progress.through + 5_000_000 };
        deliver(progress, if turns.layer() == Fast && !(20..25).contains(&second) { 1_200_000 } else { 0 });
    });
    assert_eq!(turns[0], (Fast, 142));
}

/// As on a crowded machine, where the other layers would carry next to nothing.
#[test]
fn a_router_that_has_never_kept_up_goes_on_once_if_it_carries_half_of_what_was_offered() {
    assert_eq!(turns(200, |_| [600_000, 0, 0])[0], (Fast, 125));
}

#[test]
fn the_router_is_not_judged_during_the_far_ends_turn() {
    let turns = turns_by(115, |_, now, progress| {
        progress.far_layer = if now.since_start().as_secs() < 100 { Flooding } else { Fast };
    });
    assert_eq!(turns, [(Fast, 0), (Flooding, 100), (Fast, 8)]);
}

#[test]
fn a_scheduled_mode_that_starves_in_the_far_ends_turn_calls_for_flooding() {
    let turns = turns_by(35, |turns, _, progress| {
        progress.far_layer = Scheduled;
        assert!(turns.layer() != Flooding || turns.is_leading());
    });
    assert_eq!(turns, [(Fast, 0), (Scheduled, 14), (Flooding, 20)]);
}

/// Relays serve the far end's scheduled mode, which has data on and off, and nothing of this end's.
#[test]
fn the_far_ends_short_turns_do_not_renew_the_credit_for_ever() {
    let turns = turns_by(200, |_, now, progress| {
        progress.far_layer = if now.since_start().as_secs() % 10 < 5 { Scheduled } else { Fast };
    });
    let wait_s: u64 = turns.iter().take_while(|(layer, _)| *layer != Flooding).map(|(_, length)| length).sum();
    assert!(wait_s <= 26, "{turns:?}");
}

/// The share of flooding's rate that arrives in order after the warm-up, and the longest time in which nothing does.
fn share_and_gap_s(mut gang: impl FnMut(Layer, Duration, &mut Progress)) -> (f64, u64) {
    const RATE: u64 = 500_000;
    let (mut turn, mut warm_bytes, mut moved, mut gap_s) = ((Fast, Instant::START), 0, (0, Instant::START), 0);
    turns_by(2300, |turns, now, progress| {
        turn = if turns.layer() == turn.0 { turn } else { (turns.layer(), now) };
        match turn.0 {
            Flooding => deliver(progress, RATE),
            layer => gang(layer, now - turn.1, progress),
        }
        warm_bytes = if now.since_start().as_secs() < 300 { progress.through } else { warm_bytes };
        moved = if progress.through > moved.0 { (progress.through, now) } else { moved };
        gap_s = gap_s.max((now - moved.1).as_secs());
    });
    ((moved.0 - warm_bytes) as f64 / (2000 * RATE) as f64, gap_s)
}

/// Relays serve the router all but the oldest data, and of that just over class 0's rate. A warm scheduled mode then
/// needs its start of 9 s for the holes, and a pause of 15 s for the receipt.
#[test]
fn a_gang_that_has_every_turn_of_the_scheduled_mode_cut_short_gains_little() {
    let (share, gap_s) = share_and_gap_s(|layer, length, progress| match layer {
        Fast => {
            (progress.delivered_bytes, progress.through) = (progress.delivered_bytes + 50_000, progress.through + 700)
        }
        _ if length.as_secs() < 24 => {}
        _ => deliver(progress, 500_000),
    });
    assert!(share > 0.7 && gap_s <= 26, "{share}, {gap_s} s");
}

/// Each layer gets a burst as its turn begins, and then a steady rate.
#[test]
fn no_burst_or_trickle_takes_the_stream_below_half_of_floodings_rate() {
    let rates = [0, 10_000, 250_000, 490_000, 510_000, 900_000];
    for (burst_bytes, router, scheduled) in itertools::iproduct!([0, 2_000_000, 16_000_000], rates, rates) {
        let (share, gap_s) = share_and_gap_s(|layer, length, progress| {
            deliver(progress, if length.is_zero() { 10 * burst_bytes } else { [router, scheduled][layer as usize] });
        });
        assert!(share > 0.5 && gap_s <= 26, "{burst_bytes}, {router}, {scheduled}: {share}, {gap_s} s");
    }
}

/// Flooding carries 100 KB a second, and the first two layers nothing. `pruned` gives the rate so long into a pruned round.
/// Returns the mean rate, and the longest times without progress, without flooding and without each of the first two.
fn with_pruning(pruned: impl Fn(u64) -> u64) -> (u64, [u64; 4]) {
    let (mut began, mut through, mut seen_at, mut waits_s) = (Instant::START, 0, [Instant::START; 4], [0; 4]);
    turns_by(5000, |turns, now, progress| {
        let layer = Some(turns.layer()).filter(|_| !turns.is_pruning());
        (began, progress.has_choice) = (if layer.is_some() { now } else { began }, true);
        deliver(progress, layer.map_or(pruned((now - began).as_secs()), |layer| [0, 0, 100_000][layer as usize]));
        let has_moved = std::mem::replace(&mut through, progress.through) < progress.through;
        let is_seen = [has_moved, layer == Some(Flooding), layer == Some(Fast), layer == Some(Scheduled)];
        for (is_seen, at, wait_s) in itertools::izip!(is_seen, &mut seen_at, &mut waits_s) {
            (*at, *wait_s) = (if is_seen { now } else { *at }, (now - *at).as_secs().max(*wait_s));
        }
    });
    (through / 5000, waits_s)
}

#[test]
fn pruning_that_works_has_over_half_of_the_time() {
    let (rate, [gap_s, unflooded_s, ..]) = with_pruning(|_| 900_000);
    assert!(rate > 500_000 && gap_s <= 26 && unflooded_s <= 153, "{rate}, {gap_s} s, {unflooded_s} s");
}

#[test]
fn a_gang_that_leads_pruning_astray_gains_no_stall_and_shuts_out_no_layer() {
    for (served, until_s) in itertools::iproduct!([1000, 100_000, 190_000, 210_000, 900_000], [0, 1, 30, 73, 100]) {
        let (rate, waits_s) = with_pruning(|second| if second < until_s { served } else { 0 });
        let is_bounded = waits_s.iter().zip([26, 153, 1200, 800]).all(|(&wait_s, bound_s)| wait_s <= bound_s);
        assert!(rate > 70_000 && is_bounded, "{served} until {until_s} s: {rate}, {waits_s:?}");
    }
}

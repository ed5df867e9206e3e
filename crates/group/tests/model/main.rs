//! Bounded, exhaustive checks of the rules for lost sites and retired machines. Each weakened rule must break a promise.
//!
//! `cargo test --release -p scree-group --test model -- --include-ignored --nocapture` adds the long cases, and prints
//! the counterexamples.

mod restores;
mod rosters;
mod search;
mod sessions;
mod site;
mod stalls;

use restores::{FALSE_ALARM, NEEDLESS_LOSS, Restores, SILENT_LOSS};
use rosters::Rosters;
use search::{Outcome, search};
use sessions::{STALE_END, STALE_SESSION, Sessions};
use site::Fault::{self, Any, Excuse, FarSiteLost, OldDisk, OldSite};
use site::{LOSS, MISMATCH, Rule, Site, WRONG_WINNER};
use stalls::Stalls;

/// The faults of the counterexamples below.
const STORIES: [&[Fault]; 5] = [
    &[OldSite, OldDisk],
    &[FarSiteLost, OldSite, OldDisk],
    &[OldDisk, OldDisk],
    &[OldSite, Excuse, OldDisk],
    &[OldDisk, Excuse],
];

fn site(rule: Rule, faults: &'static [Fault]) -> Outcome<usize> {
    assert!(STORIES.contains(&faults), "the whole rules must be checked within the same bounds");
    search(&Site { rule, elections: 3, messages: 1, faults })
}

fn sessions(rule: sessions::Rule) -> Outcome<usize> {
    search(&Sessions { rule, leaders: 2, receivers: 2, messages: 2 })
}

const ONE_REPLACED: &[[usize; 3]] = &[[0, 1, 2], [0, 1, 3]];
const TWO_AT_ONCE: &[[usize; 3]] = &[[0, 1, 2], [0, 3, 4]];

fn rosters(rule: rosters::Rule, rosters: &'static [[usize; 3]]) -> Outcome<usize> {
    search(&Rosters { rule, rosters, emptied_disks: 2, loses_configs: rosters == TWO_AT_ONCE })
}

#[test]
fn the_rules_hold_in_every_story() {
    assert!(STORIES.iter().all(|faults| site(Rule::Whole, faults).is_ok()));
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn the_rules_hold_for_any_three_faults() {
    search(&Site { rule: Rule::Whole, elections: 3, messages: 2, faults: &[Any; 3] }).unwrap();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn the_rules_hold_for_four_elections() {
    search(&Site { rule: Rule::Whole, elections: 4, messages: 2, faults: &[Any; 2] }).unwrap();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn sessions_hold_among_three_leaders_and_three_receivers() {
    search(&Sessions { rule: sessions::Rule::Whole, leaders: 3, receivers: 3, messages: 2 }).unwrap();
}

#[test]
fn a_restored_site_that_keeps_its_recovery_epoch_loses_to_a_later_backup() {
    assert_eq!(site(Rule::RenewsOnlyToAdopt, &[OldSite, OldDisk]), Err(LOSS));
}

#[test]
fn a_cold_election_that_is_not_logged_is_forgotten_at_the_next() {
    assert_eq!(site(Rule::ColdIsNotLogged, &[OldSite, OldDisk]), Err(LOSS));
}

#[test]
fn a_site_that_numbers_itself_uses_a_number_twice() {
    assert_eq!(site(Rule::NumbersItself, &[OldSite, OldDisk]), Err(LOSS));
}

#[test]
fn a_far_end_that_does_not_relearn_grants_a_number_twice() {
    assert_eq!(site(Rule::FarEndDoesNotRelearn, &[FarSiteLost, OldSite, OldDisk]), Err(LOSS));
}

#[test]
fn batches_taken_before_an_election_in_the_new_recovery_epoch_lose_to_a_backup() {
    assert_eq!(site(Rule::NoElectionInRecoveryEpoch, &[OldSite, OldDisk]), Err(LOSS));
}

#[test]
fn dropping_the_log_on_meeting_a_higher_recovery_epoch_loses_messages() {
    assert_eq!(site(Rule::DropsOnMeeting, &[OldDisk, OldDisk]), Err(LOSS));
}

#[test]
fn an_excuse_without_a_new_recovery_epoch_loses_to_the_excused() {
    assert_eq!(site(Rule::ExcuseIsWarm, &[OldSite, Excuse, OldDisk]), Err(LOSS));
}

#[test]
fn terms_that_empty_disks_have_won_among_themselves_beat_the_newest_folder() {
    assert_eq!(site(Rule::NoRanks, &[OldSite, OldDisk]), Err(WRONG_WINNER));
}

#[test]
fn index_and_term_do_not_name_an_entry_after_a_disaster() {
    assert_eq!(site(Rule::NoEntryIds, &[OldDisk, Excuse]), Err(MISMATCH));
}

#[test]
fn a_checkpoint_may_be_of_an_abandoned_history() {
    assert_eq!(site(Rule::TrustsCheckpoints, &[OldDisk, Excuse]), Err(MISMATCH));
}

#[test]
fn a_deposed_sender_misleads_no_receiver() {
    sessions(sessions::Rule::Whole).unwrap();
}

#[test]
fn a_session_that_is_not_committed_misleads_an_emptied_receiver() {
    assert_eq!(sessions(sessions::Rule::SessionIsNotCommitted), Err(STALE_SESSION));
}

#[test]
fn an_echo_needs_a_read_index_that_began_after_its_question() {
    assert_eq!(sessions(sessions::Rule::NoReadIndex), Err(STALE_END));
    assert_eq!(sessions(sessions::Rule::EarlierReadIndex), Err(STALE_END));
}

#[test]
fn a_retired_roster_undoes_nothing() {
    assert!([ONE_REPLACED, TWO_AT_ONCE].into_iter().all(|issued| rosters(rosters::Rule::Whole, issued).is_ok()));
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn nor_do_two_in_a_row_unless_a_roster_is_only_in_data_folders() {
    let issued = &[[0, 1, 2], [0, 1, 3], [0, 4, 3]];
    rosters(rosters::Rule::Whole, issued).unwrap();
    assert_eq!(rosters(rosters::Rule::ConfigIsNotNeeded, issued), Err(LOSS));
}

#[test]
fn if_a_config_goes_back_the_far_end_must_refuse_its_roster_and_its_members_must_join_anew() {
    assert_eq!(rosters(rosters::Rule::FarEndForgets, TWO_AT_ONCE), Err(LOSS));
    assert_eq!(rosters(rosters::Rule::StaysCurrent, TWO_AT_ONCE), Err(LOSS));
}

const RESTORES: Restores = Restores { rule: restores::Rule::Whole, terms: 2, entries: 2 };

#[test]
fn the_best_log_wins_with_all_that_is_intact_and_the_anchors_name_the_rest() {
    search(&RESTORES).unwrap();
    search(&Restores { terms: 1, entries: 3, ..RESTORES }).unwrap();
}

#[test]
fn that_takes_each_rule_of_the_anchors_the_mending_and_the_ranks() {
    use restores::Rule::*;
    for (rule, broken) in [
        (AcceptsBeforeTheLabels, SILENT_LOSS),
        (OneLabelIsEnough, SILENT_LOSS),
        (LabelsWhatIsSynced, FALSE_ALARM),
        (KeepsStrandedEntries, NEEDLESS_LOSS),
        (KeepsDeadTails, NEEDLESS_LOSS),
        (RanksByAnyTerm, NEEDLESS_LOSS),
    ] {
        assert_eq!(search(&Restores { rule, ..RESTORES }), Err(broken));
    }
}

#[test]
fn rot_is_mended_beside_a_member_that_has_missed_an_election() {
    search(&Restores { terms: 3, ..RESTORES }).unwrap();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn so_it_is_in_longer_logs() {
    search(&Restores { terms: 3, entries: 3, ..RESTORES }).unwrap();
}

fn stalls(rule: stalls::Rule) -> Outcome<usize> {
    search(&Stalls { rule, terms: 3, restarts: 1 })
}

#[test]
fn votes_without_a_sync_lose_nothing() {
    stalls(stalls::Rule::Whole).unwrap();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn nor_do_they_with_two_restarts() {
    search(&Stalls { rule: stalls::Rule::Whole, terms: 3, restarts: 2 }).unwrap();
}

#[test]
fn such_a_vote_must_compare_the_logs_and_make_no_majority() {
    assert_eq!(stalls(stalls::Rule::ComparesNothing), Err(stalls::LOSS));
    assert_eq!(stalls(stalls::Rule::CountsLikeAnyOther), Err(stalls::LOSS));
}

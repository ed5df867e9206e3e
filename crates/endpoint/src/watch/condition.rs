//! What each finding means for the copies.

use scree_stream::wire::Condition;

use crate::finding::Finding;
use crate::known_streams::DIFFER;

/// A finding puts a copy in doubt unless it is known not to.
pub fn condition_of(finding: &Finding) -> Condition {
    match finding.reason.as_str() {
        "storage_failed" | "disk_hangs" | "disk_full" => Condition::DiskFails,
        "member_absent" => Condition::MemberAbsent,
        "member_refilling" | "member_behind" => Condition::MemberIncomplete,
        "one_copy" | "catching_up" => Condition::OneCopy,
        DIFFER => Condition::OtherStreams,
        "unconfirmed" => Condition::Unconfirmed,
        // The receiver cannot know what it has yet to get.
        "behind" | "trickle" | "awaiting_receipt" | "receiver_not_saving" => Condition::Behind,
        // Of the mesh. An end that hears the answer has a path.
        "no_path" | "no_neighbours" | "fallback" | "few_paths" | "member_cut_off" | "provider_down" | "region_down" => {
            Condition::Sound
        }
        "membership_awaited" => Condition::Sound,
        // Of the clients and the settings.
        "window_full"
        | "intake_closed"
        | "too_large"
        | "conflict"
        | "out_of_sequence"
        | "unverifiable"
        | "forgotten"
        | "plain_client_refused"
        | "kafka_full"
        | "brokers_missing"
        | "many_names"
        | "reader_lags"
        | "readers_differ"
        | "expiring" => Condition::Sound,
        // Both ends know of these.
        "data_lost" | "reader_refused" => Condition::Sound,
        // No message is at stake.
        "evidence_uncopied" => Condition::Sound,
        // The member's own findings count in its place.
        "member_unwell" => Condition::Sound,
        _ => Condition::Troubled,
    }
}

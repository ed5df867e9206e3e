//! All the other stories here, on a stream beside `main`.

use scree_base::NodeId;
use scree_trial::switch::play_all_from;

/// Earlier formats had only `main`. And a declared stream refuses another's folder as it opens, so no story gets further.
const SKIPPED: &[&str] = &[
    "further_streams::",
    "upgrades::",
    "another_stream",
    "no_other_stream",
    "nor_does_that_of_one_with_a_copy_of_the_anchor",
    "a_stopped_receiver_says_so",
    "a_stream_that_has_stopped",
];

#[test]
fn every_story_holds_in_a_stream_from_the_site_sender() {
    play_all_from(NodeId::SENDER, SKIPPED);
}

#[test]
fn every_story_holds_in_a_stream_from_the_site_receiver() {
    play_all_from(NodeId::RECEIVER, SKIPPED);
}

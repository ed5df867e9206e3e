//! All the other stories here, on a stream beside `main`.

use scree_base::NodeId;
use scree_trial::switch::play_all_from;

/// Earlier formats had only `main`. And a declared stream refuses another's folder as it opens, so no story gets further.
const SKIPPED: &[&str] =
    &["further_streams::", "seeds::", "formats::", "another_stream", "a_folder_of_the_other_end_is_refused"];

#[test]
fn every_story_holds_in_a_stream_from_the_site_sender() {
    play_all_from(NodeId::SENDER, SKIPPED);
}

#[test]
fn every_story_holds_in_a_stream_from_the_site_receiver() {
    play_all_from(NodeId::RECEIVER, SKIPPED);
}

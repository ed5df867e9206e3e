//! All the other stories here, on a stream beside `main`.

use scree_base::NodeId;
use scree_trial::switch::play_all_from;

const SKIPPED: &[&str] = &["further_streams::", "seeds::"];

#[test]
fn every_story_holds_in_a_stream_from_the_site_sender() {
    play_all_from(NodeId::SENDER, SKIPPED);
}

#[test]
fn every_story_holds_in_a_stream_from_the_site_receiver() {
    play_all_from(NodeId::RECEIVER, SKIPPED);
}

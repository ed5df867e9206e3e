//! What the nodes decided, set against what the injector knows.

use scree_mesh::trace::{Decision, NextHopChoice};
use serde::Serialize;

/// Over the whole run, warm-up included.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Decisions {
    /// By honest nodes.
    pub hand_overs: u64,
    pub hand_overs_round_dead_links: u64,
    pub hand_overs_by_height: u64,
    pub hand_overs_by_height_share: f64,
    /// By the sender, each to one link.
    pub failures_charged: u64,
    /// From when the packet left, the link was up and both its ends were honest and running.
    pub failures_charged_to_sound_links: u64,
    /// Those of the charges that the scheduled mode made.
    pub strikes: u64,
    /// The link was sound, its ends' keys were never stolen, and it was wide enough for the class.
    pub strikes_on_fitting_links: u64,
    /// How long the sender's scheduled mode had the turn.
    pub guarantee_s: f64,
}

/// One of the sender's decisions.
#[derive(Clone, Debug, Serialize)]
pub struct TraceLine {
    pub at_s: f64,
    #[serde(flatten)]
    pub decision: Decision,
    /// For a charge: whether the link was sound.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sound: Option<bool>,
}

impl Decisions {
    pub(crate) fn count_hand_over(&mut self, next_hop: NextHopChoice) {
        self.hand_overs += 1;
        self.hand_overs_round_dead_links += u64::from(next_hop == NextHopChoice::Detour);
        self.hand_overs_by_height += u64::from(next_hop == NextHopChoice::ByHeight);
        self.hand_overs_by_height_share = self.hand_overs_by_height as f64 / self.hand_overs as f64;
    }

    pub(crate) fn count_charge(&mut self, sound: bool) {
        self.failures_charged += 1;
        self.failures_charged_to_sound_links += u64::from(sound);
    }
}

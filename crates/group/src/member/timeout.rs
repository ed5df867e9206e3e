//! For how long a follower bears its leader's silence (`journal/election-timeout.md`).
//!
//! That follows the silences which leaders have lately come back from. So a dead one is soon replaced on a quiet
//! machine, and a slow one is kept on a busy machine.

use crate::limits::{
    HEARTBEAT_TICKS, HICCUP_TICKS_MAX, MISTAKE_MEMORY_TICKS, TIMEOUT_FALL_TICKS, TIMEOUT_TICKS_FIRST,
    TIMEOUT_TICKS_MAX, TIMEOUT_TICKS_MIN,
};

pub struct Timeout {
    ticks: u64,
    falls_at: u64,
}

impl Default for Timeout {
    fn default() -> Timeout {
        Timeout { ticks: TIMEOUT_TICKS_FIRST, falls_at: TIMEOUT_FALL_TICKS }
    }
}

impl Timeout {
    pub fn ticks(&self) -> u64 {
        self.ticks
    }

    /// For how long it helps nobody to depose the leader. Another follower may have missed the last heartbeat.
    pub fn lease_ticks(&self) -> u64 {
        self.ticks - HEARTBEAT_TICKS - 1
    }

    /// A peer that leads, or has led, is heard again after so many ticks.
    pub fn handle_silence(&mut self, tick: u64, silence_ticks: u64) {
        let wanted = (2 * silence_ticks + HEARTBEAT_TICKS).min(TIMEOUT_TICKS_MAX);
        if silence_ticks <= HICCUP_TICKS_MAX && wanted >= self.ticks {
            let memory = if silence_ticks >= self.ticks { MISTAKE_MEMORY_TICKS } else { TIMEOUT_FALL_TICKS };
            (self.ticks, self.falls_at) = (wanted, self.falls_at.max(tick + memory));
        }
    }

    pub fn handle_tick(&mut self, tick: u64) {
        if tick >= self.falls_at {
            (self.ticks, self.falls_at) = (TIMEOUT_TICKS_MIN.max(self.ticks - 1), tick + TIMEOUT_FALL_TICKS);
        }
    }
}

//! Checks that `keep_seconds` lets nothing go before a reader could have read it for that long.

use std::time::Duration;

use scree_base::Instant;

use crate::clients::{Violation, require};
use crate::{Host, World};

#[derive(Default)]
pub struct Expiry {
    /// For how long a reader could have read, up to the last step.
    readable: Duration,
    stepped_at: Instant,
    /// What that was when a receiver first had each position.
    arrivals: Vec<Duration>,
}

impl Expiry {
    /// To be called after each step.
    pub fn check(&mut self, world: &World) -> Result<(), Violation> {
        let (None, Some(seconds)) = (world.settings.keep_bytes, world.settings.keep_seconds) else { return Ok(()) };
        let step = world.now - std::mem::replace(&mut self.stepped_at, world.now);
        let mut receivers = [&world.receiver].into_iter().chain(&world.standby).flat_map(|host| &host.process);
        if receivers.any(|it| it.endpoint.horizon().is_serving) {
            self.readable += step;
        }
        let standby = world.standby.as_ref().and_then(Host::report).map_or(0, |report| report.synced_through);
        self.arrivals.resize(self.arrivals.len().max(world.receiver_synced.max(standby) as usize), self.readable);
        let watermark = world.reports().into_iter().flatten().map(|report| report.pruned_through).max().unwrap_or(0);
        let Some(index) = watermark.checked_sub(1) else { return Ok(()) };
        let age = self.arrivals.get(index as usize).map(|&arrival| self.readable - arrival);
        require!(age >= Some(Duration::from_secs(seconds)), "pruned early", "{watermark} after {age:?} of {seconds} s");
        Ok(())
    }
}

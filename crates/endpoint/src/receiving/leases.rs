//! When each exclusive reader's lease may change hands. Who holds it is stored by the receiver, and the times are not.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use scree_api::LEASE;
use tokio::sync::watch;

use super::uptime::Uptime;
use crate::call_error::{CallError, Cause};

pub const STANDBY_CHECK_GAP: Duration = Duration::from_millis(25);
/// A standby may be frozen too. It may not act before its first renewal, so the next need not wait out a whole lease.
const FIRST_RENEWAL_WAIT: Duration = Duration::from_millis(400);

/// Those of one term of a leader, or one incarnation of a lone receiver. Only for the names in the config.
#[derive(Default)]
pub struct Leases {
    names: HashMap<String, Name>,
    /// All their times are by this clock.
    uptime: Uptime,
}

#[derive(Default)]
struct Name {
    /// The holder may still renew it after that time, until another has taken it.
    lease: Option<(Stage, Instant)>,
    /// Changes with each grant, which ends the calls that were reading.
    grants: watch::Sender<()>,
    /// Changes with each renewal too. That ends the reads that are not exclusive, and began while the lease had lapsed.
    claims: watch::Sender<()>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// One from an earlier term or incarnation may still run.
    Presumed,
    Granted,
    Renewed,
}

impl Leases {
    /// From now on, no lease runs while this process is held up. It needs a runtime.
    pub fn watching_for_stalls(&mut self) -> &mut Leases {
        self.uptime.start();
        self
    }

    /// Whether it may go to a new holder. If not, ask again after [`STANDBY_CHECK_GAP`].
    pub fn is_free(&mut self, now: Instant, name: &str) -> bool {
        let now = self.uptime.at(now);
        now >= self.name(name).lease.get_or_insert((Stage::Presumed, now + LEASE)).1
    }

    /// Ends the calls that were reading, and keeps others out while the grant is being stored. The result changes at
    /// the next grant.
    pub fn displace(&mut self, now: Instant, name: &str) -> watch::Receiver<()> {
        let (now, Name { lease, grants, claims }) = (self.uptime.at(now), self.name(name));
        *lease = Some((lease.map_or(Stage::Presumed, |(stage, _)| stage), now + LEASE));
        grants.send_replace(());
        claims.send_replace(());
        grants.subscribe()
    }

    /// After one that was never renewed comes a whole one, since the readers may all be far away.
    pub fn begin(&mut self, now: Instant, name: &str) {
        let (now, lease) = (self.uptime.at(now), &mut self.name(name).lease);
        let length = if matches!(lease, Some((Stage::Renewed, _))) { FIRST_RENEWAL_WAIT } else { LEASE };
        *lease = Some((Stage::Granted, now + length));
    }

    pub fn renew(&mut self, now: Instant, name: &str) {
        let (now, Name { lease, claims, .. }) = (self.uptime.at(now), self.name(name));
        *lease = Some((Stage::Renewed, now + LEASE));
        claims.send_replace(());
    }

    /// A caller without a token passes only while no lease runs.
    pub fn check_untaken(&self, now: Instant, name: &str) -> Result<(), CallError> {
        match self.names.get(name).and_then(|name| name.lease) {
            Some((stage, ends_at)) if stage != Stage::Presumed && self.uptime.at(now) < ends_at => Err(taken()),
            _ => Ok(()),
        }
    }

    /// For a read that is not exclusive. It is to end when the result changes.
    pub fn share(&mut self, now: Instant, name: &str) -> Result<watch::Receiver<()>, CallError> {
        self.check_untaken(now, name).map(|()| self.name(name).claims.subscribe())
    }

    fn name(&mut self, name: &str) -> &mut Name {
        self.names.entry(name.to_owned()).or_default()
    }
}

pub fn fenced() -> CallError {
    Cause::Fenced.with("this reader's lease has ended: another has taken over, or the receiver's site was restored")
}

pub fn taken() -> CallError {
    Cause::Refused.with("an exclusive reader holds this name, so others must be exclusive too, and give their token")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_passes_on_only_once_it_has_run_out() {
        let start = Instant::now();
        let (mut leases, at) = (Leases::default(), |ms| start + Duration::from_millis(ms));
        assert_eq!([0, 1499, 1500].map(|ms| leases.is_free(at(ms), "a")), [false, false, true]);
        let first = leases.displace(at(1500), "a");
        leases.begin(at(1500), "a");
        assert!(!leases.is_free(at(2999), "a"));
        leases.renew(at(9000), "a");
        assert_eq!(leases.check_untaken(at(10_499), "a"), Err(taken()));
        assert_eq!(leases.check_untaken(at(10_499), "b"), Ok(()));
        assert_eq!([10_499, 10_500].map(|ms| leases.is_free(at(ms), "a")), [false, true]);
        assert!(!first.has_changed().unwrap());
        leases.displace(at(10_500), "a");
        assert!(first.has_changed().unwrap());
    }

    #[test]
    fn a_frozen_standby_is_passed_over_soon_but_a_distant_one_gets_its_turn() {
        let start = Instant::now();
        let (mut leases, at) = (Leases::default(), |ms| start + Duration::from_millis(ms));
        leases.renew(at(0), "a");
        leases.begin(at(1500), "a");
        assert!(leases.is_free(at(1900), "a"));
        leases.begin(at(1900), "a");
        assert!(!leases.is_free(at(3399), "a"));
    }
}

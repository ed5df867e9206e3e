//! Which call may read under each exclusive reader's name. Nothing of it is stored (`journal/control-room.md`).

use std::collections::HashMap;
use std::time::{Duration, Instant};

use scree_api::LEASE;
use scree_stream::wire::Generation;
use tokio::sync::watch;

use super::call_error::{CallError, Cause};

pub const STANDBY_CHECK_GAP: Duration = Duration::from_millis(25);

/// Those of one term of a leader, or one incarnation of a lone receiver.
#[derive(Default)]
pub struct Leases {
    grants: u64,
    /// Only for the names in the config.
    names: HashMap<String, Name>,
}

#[derive(Default)]
struct Name {
    /// The last holder's token, and when its lease runs out. It may still renew that until another has taken it.
    holder: Option<(String, Instant)>,
    contest: Option<Contest>,
    /// Changes with each grant, which ends the calls that were reading.
    grants: watch::Sender<()>,
}

/// For a name's first lease. It lasts until one from before has run out, and that one's holder has had time to call again.
///
/// The caller that has read furthest wins, since this receiver may have forgotten what was confirmed.
struct Contest {
    ends_at: Instant,
    from_position: u64,
    /// When a caller last asked from there.
    asked_at: Instant,
}

#[derive(Clone, Copy)]
pub struct Caller<'a> {
    pub from_position: u64,
    /// If it believes that its lease still runs.
    pub token: Option<&'a str>,
}

pub struct Grant {
    pub token: String,
    pub displaced: watch::Receiver<()>,
}

impl Leases {
    /// `None` while the lease may be another's. Ask again after [`STANDBY_CHECK_GAP`].
    ///
    /// A new token sorts after all before it, since generations rise, terms rise within one, and grants within a term.
    pub fn acquire(
        &mut self,
        now: Instant,
        name: &str,
        caller: Caller,
        (Generation { epoch, turn }, term): (Generation, u64),
    ) -> Option<Grant> {
        let Name { holder, contest, grants } = self.names.entry(name.to_owned()).or_default();
        let token = match holder {
            Some((token, _)) if caller.token == Some(token) => token.clone(),
            Some((_, ends_at)) if now < *ends_at => return None,
            None if caller.token.is_none() && !Contest::is_won(contest, now, caller.from_position) => return None,
            _ => {
                self.grants += 1;
                format!("{epoch:016x}-{turn:08x}-{term:016x}-{:016x}", self.grants)
            }
        };
        *holder = Some((token.clone(), now + LEASE));
        grants.send_replace(());
        Some(Grant { token, displaced: grants.subscribe() })
    }

    /// Renews the holder's lease. A caller without a token passes only while no lease runs.
    pub fn check(&mut self, now: Instant, name: &str, token: Option<&str>) -> Result<(), CallError> {
        match (self.names.get_mut(name).and_then(|name| name.holder.as_mut()), token) {
            (Some((current, ends_at)), Some(token)) if current == token => *ends_at = now + LEASE,
            (_, Some(_)) => return Err(fenced()),
            (Some((_, ends_at)), None) if now < *ends_at => return Err(taken()),
            (_, None) => {}
        }
        Ok(())
    }

    /// For a read that is not exclusive. It is to end when the result changes.
    pub fn share(&mut self, now: Instant, name: &str) -> Result<watch::Receiver<()>, CallError> {
        self.check(now, name, None)?;
        Ok(self.names.entry(name.to_owned()).or_default().grants.subscribe())
    }
}

impl Contest {
    fn is_won(contest: &mut Option<Contest>, now: Instant, from_position: u64) -> bool {
        let best = contest.get_or_insert(Contest { ends_at: now + LEASE, from_position, asked_at: now });
        let is_best = from_position >= best.from_position || now - best.asked_at > LEASE;
        if is_best {
            (best.from_position, best.asked_at) = (from_position, now);
        }
        is_best && now >= best.ends_at
    }
}

pub fn fenced() -> CallError {
    Cause::Fenced.with("this reader's lease has ended: another has taken over, or the receiver has")
}

pub fn taken() -> CallError {
    Cause::Refused.with("an exclusive reader holds this name, so others must be exclusive too, and give their token")
}

#[cfg(test)]
mod tests {
    use super::*;

    const SESSION: (Generation, u64) = (Generation { epoch: 9, turn: 15 }, 15);
    const STANDBY: Caller = Caller { from_position: 1, token: None };

    fn holder(token: &str) -> Caller<'_> {
        Caller { token: Some(token), ..STANDBY }
    }

    #[test]
    fn a_lease_passes_on_only_once_it_has_run_out() {
        let start = Instant::now();
        let (mut leases, at) = (Leases::default(), |ms| start + Duration::from_millis(ms));
        for ms in [0, 1499] {
            assert!(leases.acquire(at(ms), "a", STANDBY, SESSION).is_none(), "an earlier term's may still run");
        }
        let first = leases.acquire(at(1500), "a", STANDBY, SESSION).unwrap();
        assert_eq!(leases.check(at(9000), "a", Some(&first.token)), Ok(()));
        assert_eq!(leases.check(at(10_499), "a", None), Err(taken()));
        assert!(leases.acquire(at(10_499), "a", holder("older"), SESSION).is_none());
        assert!(leases.acquire(at(10_499), "b", holder("older"), SESSION).is_some());
        assert!(!first.displaced.has_changed().unwrap());

        let second = leases.acquire(at(10_500), "a", STANDBY, SESSION).unwrap();
        assert!(second.token > first.token && first.displaced.has_changed().unwrap());
        assert_eq!(leases.check(at(99_000), "a", Some(&first.token)), Err(fenced()));
        assert_eq!(leases.acquire(at(10_600), "a", holder(&second.token), SESSION).unwrap().token, second.token);
    }

    #[test]
    fn the_first_lease_goes_to_the_caller_that_has_read_furthest_unless_that_has_left() {
        let start = Instant::now();
        let wins = |calls: [(u64, u64); 4]| {
            let mut leases = Leases::default();
            calls.map(|(ms, from_position)| {
                let caller = Caller { from_position, token: None };
                leases.acquire(start + Duration::from_millis(ms), "a", caller, SESSION).is_some()
            })
        };
        assert_eq!(wins([(0, 1), (1400, 90), (1500, 1), (1510, 90)]), [false, false, false, true]);
        assert_eq!(wins([(0, 1), (100, 90), (1600, 1), (1601, 1)]), [false, false, false, true]);
    }

    #[test]
    fn tokens_rise_with_the_generation_and_then_with_the_term() {
        let token = |(epoch, turn, term)| {
            let session = (Generation { epoch, turn }, term);
            Leases::default().acquire(Instant::now(), "a", holder("older"), session).unwrap().token
        };
        assert!([(9, 15, 15), (9, 15, 16), (9, 16, 0), (16, 1, 0)].map(token).is_sorted_by(|a, b| a < b));
    }
}

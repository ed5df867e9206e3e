//! Which call may read under each exclusive reader's name. Nothing of it is stored (`journal/control-room.md`).

use std::collections::HashMap;
use std::time::Instant;

use scree_api::LEASE;
use scree_stream::wire::Generation;
use tokio::sync::watch;

use super::call_error::{CallError, Cause};

/// Those of one term of a leader, or one life of a lone receiver.
pub struct Leases {
    /// By then all that were granted or renewed before have run out.
    earlier_end_at: Instant,
    grants: u64,
    /// Only for the names in the config.
    names: HashMap<String, Name>,
}

#[derive(Default)]
struct Name {
    /// The last holder's token, and when its lease runs out. It may still renew that until another has taken it.
    holder: Option<(String, Instant)>,
    /// Changes with each grant, which ends the calls that were reading.
    grants: watch::Sender<()>,
}

pub struct Grant {
    pub token: String,
    pub displaced: watch::Receiver<()>,
}

impl Leases {
    pub fn new(now: Instant) -> Leases {
        Leases { earlier_end_at: now + LEASE, grants: 0, names: HashMap::new() }
    }

    /// `None` while the lease is another's. `held` is the caller's token, if it believes that its lease still runs.
    ///
    /// A new token sorts after all before it, since generations rise, terms rise within one, and grants within a term.
    pub fn acquire(
        &mut self,
        now: Instant,
        name: &str,
        held: Option<&str>,
        (Generation { epoch, turn }, term): (Generation, u64),
    ) -> Option<Grant> {
        let Name { holder, grants } = self.names.entry(name.to_owned()).or_default();
        let token = match holder {
            Some((token, _)) if held == Some(token) => token.clone(),
            Some((_, ends_at)) if now < *ends_at => return None,
            None if held.is_none() && now < self.earlier_end_at => return None,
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

pub fn fenced() -> CallError {
    Cause::Fenced.with("this reader's lease has ended: another has taken over, or the receiver has")
}

pub fn taken() -> CallError {
    Cause::Refused.with("an exclusive reader holds this name, so others must be exclusive too, and give their token")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const SESSION: (Generation, u64) = (Generation { epoch: 9, turn: 15 }, 15);

    #[test]
    fn a_lease_passes_on_only_once_it_has_run_out() {
        let start = Instant::now();
        let (mut leases, at) = (Leases::new(start), |ms| start + Duration::from_millis(ms));
        assert!(leases.acquire(at(1499), "a", None, SESSION).is_none(), "an earlier term's may still run");
        let first = leases.acquire(at(1500), "a", None, SESSION).unwrap();
        assert_eq!(leases.check(at(9000), "a", Some(&first.token)), Ok(()));
        assert_eq!(leases.check(at(10_499), "a", None), Err(taken()));
        assert!(leases.acquire(at(10_499), "a", Some("older"), SESSION).is_none());
        assert!(leases.acquire(at(10_499), "b", None, SESSION).is_some() && !first.displaced.has_changed().unwrap());

        let second = leases.acquire(at(10_500), "a", None, SESSION).unwrap();
        assert!(second.token > first.token && first.displaced.has_changed().unwrap());
        assert_eq!(leases.check(at(99_000), "a", Some(&first.token)), Err(fenced()));
        assert_eq!(leases.acquire(at(10_600), "a", Some(&second.token), SESSION).unwrap().token, second.token);
    }

    #[test]
    fn tokens_rise_with_the_generation_and_then_with_the_term() {
        let token = |(epoch, turn, term)| {
            let (now, session) = (Instant::now(), (Generation { epoch, turn }, term));
            Leases::new(now).acquire(now, "a", Some("held"), session).unwrap().token
        };
        assert!([(9, 15, 15), (9, 15, 16), (9, 16, 0), (16, 1, 0)].map(token).is_sorted_by(|a, b| a < b));
    }
}

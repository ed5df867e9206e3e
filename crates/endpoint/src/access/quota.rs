//! Shares out something scarce among clients, so that no certificate can take it all.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

/// One certificate may hold this many times what it leaves free, which is three quarters if it is alone.
const HELD_PER_FREE_MAX: usize = 3;
/// One that has no right at this address must leave free this many times what it holds.
const FREE_PER_STRANGERS_MIN: usize = 28;

#[derive(Clone)]
pub struct Quota(Arc<Mutex<Books>>);

struct Books {
    free: usize,
    /// By certificate. One that holds nothing has no entry.
    held: HashMap<Arc<str>, usize>,
}

#[derive(Clone)]
pub enum Holder {
    /// Without TLS, clients cannot be told apart.
    Anybody,
    Entitled(Arc<str>),
    Stranger(Arc<str>),
}

/// Goes back to its quota when dropped.
pub struct Lease {
    quota: Quota,
    holder: Holder,
    amount: usize,
    /// Of another quota. It goes back with this one, and keeps its size.
    _other: Option<Box<Lease>>,
}

impl Quota {
    pub fn new(total: usize) -> Quota {
        Quota(Arc::new(Mutex::new(Books { free: total, held: HashMap::new() })))
    }

    pub fn take(&self, holder: &Holder, amount: usize) -> Option<Lease> {
        let mut lease = self.empty_lease(holder);
        lease.resize(amount).map(|()| lease)
    }

    pub fn empty_lease(&self, holder: &Holder) -> Lease {
        Lease { quota: self.clone(), holder: holder.clone(), amount: 0, _other: None }
    }

    pub fn free(&self) -> usize {
        self.books().free
    }

    fn books(&self) -> MutexGuard<'_, Books> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Lease {
    pub fn amount(&self) -> usize {
        self.amount
    }

    pub fn with(mut self, other: Option<Lease>) -> Lease {
        self._other = other.map(Box::new);
        self
    }

    /// It stays as it is if it may not grow that far. It can always shrink.
    pub fn resize(&mut self, amount: usize) -> Option<()> {
        self.resize_leaving(amount, 0)
    }

    /// The same, but it grows only if its holder could take `spare` on top.
    pub fn resize_leaving(&mut self, amount: usize, spare: usize) -> Option<()> {
        if amount == self.amount {
            return Some(());
        }
        let Books { free, held } = &mut *self.quota.books();
        let certificate = self.holder.certificate();
        let own = certificate.and_then(|it| held.get(it)).unwrap_or(&self.amount) - self.amount + amount;
        let left = (*free + self.amount).checked_sub(amount)?;
        if amount > self.amount && own + spare > self.holder.held_max(left.checked_sub(spare)?) {
            return None;
        }
        match certificate {
            Some(certificate) if own == 0 => held.remove(certificate),
            Some(certificate) => held.insert(certificate.clone(), own),
            None => None,
        };
        (*free, self.amount) = (left, amount);
        Some(())
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.resize(0);
    }
}

impl Holder {
    fn certificate(&self) -> Option<&Arc<str>> {
        match self {
            Holder::Anybody => None,
            Holder::Entitled(certificate) | Holder::Stranger(certificate) => Some(certificate),
        }
    }

    fn held_max(&self, free: usize) -> usize {
        match self {
            Holder::Anybody => usize::MAX,
            Holder::Entitled(_) => free * HELD_PER_FREE_MAX,
            Holder::Stranger(_) => free / FREE_PER_STRANGERS_MIN,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_certificate_leaves_room_for_the_next_and_all_comes_back() {
        let quota = Quota::new(2900);
        let take_all = |holder| std::iter::from_fn(|| quota.take(&holder, 1)).collect::<Vec<_>>();
        let holders = [Holder::Stranger("a".into()), Holder::Entitled("b".into()), Holder::Entitled("c".into())];
        let (leases, rest) = (holders.map(take_all), take_all(Holder::Anybody));
        assert_eq!((leases.each_ref().map(Vec::len), rest.len()), ([100, 2100, 525], 175));
        drop((leases, rest));
        assert_eq!((quota.free(), quota.books().held.len()), (2900, 0));
    }

    #[test]
    fn a_lease_grows_within_its_share_and_shrinks_even_beyond_it() {
        let quota = Quota::new(100);
        let mut lease = quota.empty_lease(&Holder::Entitled("a".into()));
        assert_eq!(
            [lease.resize(76), lease.resize_leaving(70, 6), lease.resize_leaving(70, 5)],
            [None, None, Some(())]
        );
        let _rest = quota.take(&Holder::Anybody, 30).unwrap();
        assert_eq!((lease.resize(69), quota.free()), (Some(()), 1));
    }
}

//! Shares out something scarce among clients, so that no certificate can take it all.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

/// One certificate may hold this many times what it leaves free, which is three quarters if it is alone.
const HELD_PER_FREE_MAX: usize = 3;
/// One that has no right at this address must leave free this many times what it holds.
const FREE_PER_STRANGERS_MIN: usize = 16;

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
    certificate: Option<Arc<str>>,
    amount: usize,
}

impl Quota {
    pub fn new(total: usize) -> Quota {
        Quota(Arc::new(Mutex::new(Books { free: total, held: HashMap::new() })))
    }

    pub fn take(&self, holder: &Holder, amount: usize) -> Option<Lease> {
        let mut books = self.books();
        let free = books.free.checked_sub(amount)?;
        let (certificate, held_max) = match holder {
            Holder::Anybody => (None, usize::MAX),
            Holder::Entitled(certificate) => (Some(certificate), free * HELD_PER_FREE_MAX),
            Holder::Stranger(certificate) => (Some(certificate), free / FREE_PER_STRANGERS_MIN),
        };
        if let Some(certificate) = certificate {
            let held = Some(books.held.get(certificate).unwrap_or(&0) + amount).filter(|&held| held <= held_max)?;
            books.held.insert(certificate.clone(), held);
        }
        books.free = free;
        Some(Lease { quota: self.clone(), certificate: certificate.cloned(), amount })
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
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut books = self.quota.books();
        books.free += self.amount;
        if let Some((certificate, held)) = self.certificate.as_ref().and_then(|it| books.held.remove_entry(it))
            && held > self.amount
        {
            books.held.insert(certificate, held - self.amount);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_certificate_leaves_room_for_the_next_and_all_comes_back() {
        let quota = Quota::new(1700);
        let take_all = |holder| std::iter::from_fn(|| quota.take(&holder, 1)).collect::<Vec<_>>();
        let holders = [Holder::Stranger("a".into()), Holder::Entitled("b".into()), Holder::Entitled("c".into())];
        let (leases, rest) = (holders.map(take_all), take_all(Holder::Anybody));
        assert_eq!((leases.each_ref().map(Vec::len), rest.len()), ([100, 1200, 300], 100));
        drop((leases, rest));
        assert_eq!((quota.free(), quota.books().held.len()), (1700, 0));
    }
}

//! A body that waits on several connections is in memory once, and must count once. Or neighbours that read a flood
//! slowly would fill the common bound with copies that do not exist.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;

/// Shorter ones are not worth the books.
const BODY_BYTES_MIN: usize = 1 << 10;

#[derive(Clone, Default)]
pub(crate) struct Bodies(Arc<Mutex<Books>>);

#[derive(Default)]
struct Books {
    /// By address and length.
    loans: BTreeMap<(usize, usize), usize>,
    repeated_bytes: usize,
}

struct Loan {
    body: Bytes,
    bodies: Bodies,
}

impl Bodies {
    /// The same bytes, which are in the books until the last of them is dropped.
    pub fn lend(&self, body: Bytes) -> Bytes {
        if body.len() < BODY_BYTES_MIN {
            return body;
        }
        let books = &mut *self.books();
        let loans = books.loans.entry(name(&body)).and_modify(|_| books.repeated_bytes += body.len()).or_default();
        *loans += 1;
        Bytes::from_owner(Loan { body, bodies: self.clone() })
    }

    /// By how much the connections' own counts overstate what they hold.
    pub fn repeated_bytes(&self) -> usize {
        self.books().repeated_bytes
    }

    fn books(&self) -> MutexGuard<'_, Books> {
        self.0.lock().expect("nothing panics with the books open")
    }
}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let (mut books, name) = (self.bodies.books(), name(&self.body));
        if let Some(loans) = books.loans.remove(&name).filter(|&loans| loans > 1) {
            books.loans.insert(name, loans - 1);
            books.repeated_bytes -= self.body.len();
        }
    }
}

fn name(body: &Bytes) -> (usize, usize) {
    (body.as_ptr().addr(), body.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_loans_of_a_body_but_one_are_repeats() {
        let (bodies, body) = (Bodies::default(), Bytes::from(vec![0; 5000]));
        let mut loans = vec![bodies.lend(body.to_vec().into()), bodies.lend(body.clone()), bodies.lend(body)];
        assert_eq!(bodies.repeated_bytes(), 5000);
        loans.pop();
        assert_eq!(bodies.repeated_bytes(), 0);
        loans.clear();
        assert!(bodies.books().loans.is_empty());
    }
}

//! Shares the clients' threads. A client that has had more than its share is not read from for a while.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::Instant;

use crate::access::Holder;

/// Each is several times what it takes, so that a client at its limit leaves most of a thread to the others.
pub const TIME_PER_CALL: Duration = Duration::from_micros(50);
pub const TIME_PER_FRAME: Duration = Duration::from_micros(2);
pub const TIME_PER_HEADER_BYTE: Duration = Duration::from_nanos(20);
/// Some frames have HTTP/2 go through all the calls of their connection.
pub const TIME_PER_VISIT: Duration = Duration::from_nanos(300);
/// Enough to begin and cancel all the calls that a connection may have, at once.
const BURST: Duration = Duration::from_secs(1);
/// All clients together have this many shares. When more are busy, each pays more in proportion.
const SHARES: u32 = 2;

/// One for each certificate that is connected or in debt, so that connecting anew gains nothing.
#[derive(Default)]
pub struct Paces {
    certificates: HashMap<Arc<str>, Pace>,
    debts: Arc<Mutex<Debts>>,
    issued: u64,
}

#[derive(Clone)]
pub struct Pace {
    number: u64,
    spent_until: Arc<Mutex<Instant>>,
    debts: Arc<Mutex<Debts>>,
}

/// Until when each busy pace's time is spent, with its number.
type Debts = BTreeSet<(Instant, u64)>;

impl Paces {
    /// Without TLS, each connection has its own.
    pub fn of(&mut self, holder: &Holder) -> Pace {
        self.issued += 1;
        let spent_until = Arc::new(Mutex::new(Instant::now()));
        let new = Pace { number: self.issued, spent_until, debts: self.debts.clone() };
        let (Holder::Entitled(certificate) | Holder::Stranger(certificate)) = holder else { return new };
        if !self.certificates.contains_key(certificate) {
            self.certificates
                .retain(|_, pace| Arc::strong_count(&pace.spent_until) > 1 || pace.spend(Duration::ZERO).is_some());
        }
        self.certificates.entry(certificate.clone()).or_insert(new).clone()
    }
}

/// Only that of a certificate outlasts its connections.
impl Drop for Pace {
    fn drop(&mut self) {
        if let (Some(spent_until), Ok(mut debts)) = (Arc::get_mut(&mut self.spent_until), self.debts.lock()) {
            spent_until.get_mut().into_iter().for_each(|until| _ = debts.remove(&(*until, self.number)));
        }
    }
}

impl Pace {
    /// Returns until when the client has to wait, if at all.
    pub fn spend(&self, time: Duration) -> Option<Instant> {
        let mut debts = self.debts.lock().expect("nothing panics under this lock");
        let (now, mut spent_until) = (Instant::now(), self.spent_until.lock().expect("nor under this one"));
        debts.remove(&(*spent_until, self.number));
        while debts.first().is_some_and(|&(until, _)| until <= now) {
            debts.pop_first();
        }
        *spent_until = now.max(*spent_until) + time * SHARES.max(debts.len() as u32 + 1) / SHARES;
        debts.insert((*spent_until, self.number));
        (*spent_until > now + BURST).then(|| *spent_until - BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_that_has_gone_slows_nobody() {
        let mut paces = Paces::default();
        (0..100).for_each(|_| _ = paces.of(&Holder::Anybody).spend(100 * BURST));
        assert_eq!(paces.of(&Holder::Anybody).spend(BURST / 2), None);
    }

    #[test]
    fn many_certificates_together_cannot_fill_the_thread() {
        const CERTIFICATES: u32 = 100;
        const CALLS: u32 = 1_000_000;
        let mut paces = Paces::default();
        let mut call =
            |number: u32| paces.of(&Holder::Entitled(number.to_string().into())).spend(CALLS * TIME_PER_CALL);
        let resumed_at = (0..CERTIFICATES).filter_map(&mut call).max().expect("they have to wait");
        // Even if a call takes only a tenth of its charge.
        let (work, wait) = (CERTIFICATES * CALLS * TIME_PER_CALL / 10, resumed_at - Instant::now());
        assert!(wait >= work, "they may fill the thread: all go on after {wait:?}, and their calls take {work:?}");
        let modest = paces.of(&Holder::Entitled("modest".into()));
        assert_eq!(modest.spend(100 * TIME_PER_CALL), None, "another has to wait for them");
    }
}

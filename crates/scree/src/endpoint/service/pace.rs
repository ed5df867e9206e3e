//! Shares the clients' threads. A client that has had more than its share is not read from for a while.

use std::collections::HashMap;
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

/// One for each certificate that is connected or in debt, so that connecting anew gains nothing.
#[derive(Default)]
pub struct Paces(HashMap<Arc<str>, Pace>);

/// Until when its time is spent.
#[derive(Clone)]
pub struct Pace(Arc<Mutex<Instant>>);

impl Paces {
    /// Without TLS, each connection has its own.
    pub fn of(&mut self, holder: &Holder) -> Pace {
        let (Holder::Entitled(certificate) | Holder::Stranger(certificate)) = holder else { return Pace::new() };
        if !self.0.contains_key(certificate) {
            self.0.retain(|_, pace| Arc::strong_count(&pace.0) > 1 || pace.spend(Duration::ZERO).is_some());
        }
        self.0.entry(certificate.clone()).or_insert_with(Pace::new).clone()
    }
}

impl Pace {
    fn new() -> Pace {
        Pace(Arc::new(Mutex::new(Instant::now())))
    }

    /// Returns until when the client has to wait, if at all.
    pub fn spend(&self, time: Duration) -> Option<Instant> {
        let (now, mut spent_until) = (Instant::now(), self.0.lock().expect("nothing panics under this lock"));
        *spent_until = now.max(*spent_until) + time;
        (*spent_until > now + BURST).then(|| *spent_until - BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Known issue. Each is held to its own share, however many there are.
    #[test]
    #[should_panic(expected = "they may fill the thread")]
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
    }
}

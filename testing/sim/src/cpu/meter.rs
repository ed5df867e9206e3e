//! Adds up the work of the turn that is being played. A turn is played in one go, and the meter tells how far into it
//! the thread has got.
//!
//! It is a static, since signatures are made deep inside the protocol, where nothing can be passed.

use std::cell::RefCell;
use std::time::Duration;

use serde::Serialize;

/// What CPU time goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Work {
    Waking,
    Signatures,
    Handshakes,
    /// The kernel's part of each read and write.
    Sockets,
    /// TLS, QUIC and parity.
    Transports,
    /// A relay or a mesh endpoint, but for its signatures.
    Mesh,
    /// An endpoint's disk and gRPC.
    Stream,
    /// The machine's own. It does not count as Scree's, nor does the next.
    Tunnels,
    OtherPrograms,
}

/// Nanoseconds for each unit of some work.
#[derive(Clone, Copy)]
pub struct Price(pub Work, pub f64);

#[derive(Default)]
struct Meter {
    began: Duration,
    slowness: f64,
    spent_ns: f64,
    bill: Vec<(Work, f64)>,
}

thread_local! {
    static METER: RefCell<Meter> = RefCell::default();
}

impl Price {
    pub fn charge(self, units: usize) {
        let Price(work, nanos) = self;
        METER.with_borrow_mut(|meter| {
            let nanos = nanos * units as f64 * meter.slowness;
            meter.spent_ns += nanos;
            meter.bill.extend((nanos > 0.0).then_some((work, nanos)));
        });
    }
}

/// Starts a turn on a processor that takes `slowness` times the prices. At zero, work takes no time.
pub fn begin(now: Duration, slowness: f64) {
    METER.with_borrow_mut(|meter| (meter.began, meter.slowness, meter.spent_ns) = (now, slowness, 0.0));
}

/// The simulator's time at this point of the turn.
pub fn now() -> Duration {
    METER.with_borrow(|meter| meter.began + Duration::from_nanos(meter.spent_ns as u64))
}

/// Tells `book` of each charge, in nanoseconds, and returns when the turn ends. Work between turns is free.
pub fn end(mut book: impl FnMut(Work, f64)) -> Duration {
    METER.with_borrow_mut(|meter| {
        meter.slowness = 0.0;
        meter.bill.drain(..).for_each(|(work, nanos)| book(work, nanos));
    });
    now()
}

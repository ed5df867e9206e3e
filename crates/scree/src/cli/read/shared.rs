//! The ledger, for two threads: the one that prints may wait in a write while the other takes marks and keeps time.

use std::time::SystemTime;

use scree_api::BootTime;
use tokio::sync::watch;

use super::ledger::{Ledger, Now};

#[derive(Clone)]
pub struct SharedLedger(watch::Sender<Ledger>);

impl SharedLedger {
    pub fn new(ledger: Ledger) -> SharedLedger {
        SharedLedger(watch::Sender::new(ledger))
    }

    pub fn ask<T>(&self, question: impl FnOnce(&Ledger) -> T) -> T {
        question(&self.0.borrow())
    }

    /// Wakes nobody, so it is for the thread that prints.
    pub fn edit<T>(&self, change: impl FnOnce(&mut Ledger) -> T) -> T {
        self.apply(change, false)
    }

    pub fn announce<T>(&self, change: impl FnOnce(&mut Ledger) -> T) -> T {
        self.apply(change, true)
    }

    pub async fn until(&self, holds: impl FnMut(&Ledger) -> bool) {
        self.0.subscribe().wait_for(holds).await.ok();
    }

    /// The program gets no more lines.
    pub fn end(&self) {
        self.announce(|ledger| ledger.handle_end(BootTime::now()));
    }

    fn apply<T>(&self, change: impl FnOnce(&mut Ledger) -> T, wakes: bool) -> T {
        let mut outcome = None;
        self.0.send_if_modified(|ledger| {
            outcome = Some(change(ledger));
            wakes
        });
        outcome.expect("it has been called")
    }
}

pub fn now() -> Now {
    Now { boot: BootTime::now(), wall: SystemTime::now() }
}

//! Ties a client's call to the period of service in which it began.

use std::time::Duration;

use tokio::sync::watch;

use super::call_error::{CallError, Cause};
use super::driver::{Driver, Role};
use super::leadership::{Lead, stepped_down};

/// A new leader catches up in one round trip of the mesh. A client that is refused meanwhile would pause for longer.
const CATCH_UP_WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Term {
    pub number: u64,
    period: u64,
    lead: watch::Receiver<Lead>,
}

impl Term {
    /// Fails at a member that does not lead.
    pub fn current(driver: &Driver<impl Role>) -> Result<Term, CallError> {
        driver.inspect(|role, _| {
            let (number, lead) = (role.leadership().term()?, role.leadership().subscribe());
            let period = lead.borrow().period;
            Ok(Term { number, period, lead })
        })
    }

    /// Such a term needs no confirming.
    pub fn is_of_lone_end(&self) -> bool {
        self.number == 0
    }

    /// Returns once a majority has shown that no other member had taken over when this was called. So what the machine
    /// says from then on is no older than the call.
    pub async fn confirm(&self, driver: &Driver<impl Role>) -> Result<(), CallError> {
        if self.is_of_lone_end() {
            return Ok(());
        }
        driver.drive(|role, _| role.leadership().ask_group(self.number))?.await.map_err(|_| stepped_down())
    }

    /// Gives a new leader a moment to hear from the far end.
    pub async fn await_catch_up(&mut self) {
        let is_over = |lead: &Lead| lead.is_running || lead.period != self.period;
        tokio::time::timeout(CATCH_UP_WAIT_MAX, self.lead.wait_for(is_over)).await.ok();
    }

    /// Gives the error for its calls.
    pub async fn await_end(mut self) -> CallError {
        self.lead.wait_for(|lead| lead.period != self.period).await.ok();
        if self.is_of_lone_end() { Cause::Unavailable.with("this machine has been retired") } else { stepped_down() }
    }
}

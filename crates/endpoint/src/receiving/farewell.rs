//! A single receiver that is told to stop leaves its readers' records with the sender (`journal/planned-moves.md`).

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use scree_stream::Receiver;

use crate::driver::{Driver, Role};

/// A few round trips of a long path. Without an answer, the next machine is treated as after a lost site.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);
const CHECK_GAP: Duration = Duration::from_millis(5);

/// Does nothing for a sender, or without named readers.
pub fn leave_before_termination(driver: Arc<Driver<impl Role>>) -> Result<()> {
    if driver.inspect(|role, _| role.receiver().is_none_or(|receiver| receiver.confirmations().is_empty())) {
        return Ok(());
    }
    scree_node::process::before_termination(ANSWER_WAIT_MAX, move || {
        while !driver.drive(|role, _| role.receiver().is_none_or(Receiver::leave)) {
            std::thread::sleep(CHECK_GAP);
        }
    })
}

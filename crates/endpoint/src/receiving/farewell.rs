//! A single receiver that is told to stop leaves its readers' records with the sender (`journal/planned-moves.md`).

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use scree_node::{Config, SiteStream};

use crate::hosted::Hosted;

/// A few round trips of a long path. Without an answer, the next machine is treated as after a lost site.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);
const CHECK_GAP: Duration = Duration::from_millis(5);

/// Does nothing without named readers.
pub fn leave_before_termination(config: &Config, hosted: Arc<Hosted>) -> Result<()> {
    if config.configured_streams().iter().filter_map(SiteStream::settings).all(|it| it.readers.is_empty()) {
        return Ok(());
    }
    scree_node::process::before_termination(ANSWER_WAIT_MAX, move || {
        while !hosted.leave() {
            std::thread::sleep(CHECK_GAP);
        }
    })
}

//! Remembers the stop that this endpoint's status has last shown. An overrule that names no stop means that one.
//!
//! A lone end gets its order while it is down, so the id is also in a file of the anchor's folder. That needs no sync:
//! without it, such an order gives up nothing.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use scree_node::Config;
use scree_stream::{Report, State, StopId};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::data::anchor_path;

const FILE: &str = "shown";
/// A status must come although the disk hangs.
const WRITE_WAIT_MAX: Duration = Duration::from_secs(1);

pub struct ShownStop {
    shown: watch::Sender<Option<StopId>>,
    written: watch::Sender<Option<StopId>>,
    path: PathBuf,
}

/// Of an endpoint that need not be running.
pub fn last_shown_stop(config: &Config) -> Option<StopId> {
    fs::read_to_string(anchor_path(config).ok()?.join(FILE)).ok()?.parse().ok()
}

impl ShownStop {
    pub fn open(config: &Config) -> Result<ShownStop> {
        let [shown, written] = [last_shown_stop(config); 2].map(watch::Sender::new);
        Ok(ShownStop { shown, written, path: anchor_path(config)?.join(FILE) })
    }

    pub fn last(&self) -> Option<StopId> {
        *self.shown.borrow()
    }

    /// Before `report` goes out to somebody who has asked for it.
    pub async fn note(&self, report: &Report) {
        if matches!(report.state, State::Stopped | State::Running) {
            self.shown.send_if_modified(|shown| std::mem::replace(shown, report.stop_id) != report.stop_id);
            let mut written = self.written.subscribe();
            timeout(WRITE_WAIT_MAX, written.wait_for(|&written| written == report.stop_id)).await.ok();
        }
    }

    pub async fn keep_file(&self) {
        let mut changes = self.shown.subscribe();
        loop {
            let (shown, path) = (*changes.borrow_and_update(), self.path.clone());
            if shown != *self.written.borrow() {
                spawn_blocking(move || write(&path, shown)).await.ok();
                self.written.send_replace(shown);
            }
            changes.changed().await.ok();
        }
    }
}

fn write(path: &Path, shown: Option<StopId>) -> io::Result<()> {
    let Some(id) = shown else { return fs::remove_file(path) };
    let mut file = fs::File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    file.write_all(id.to_string().as_bytes())
}

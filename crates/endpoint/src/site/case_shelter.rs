//! A site that runs without `main`'s folders keeps its cases in each further stream's anchor, so that no crash loses them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use scree_log::{Disk, Folder};
use scree_node::{Config, anchor_place};

use super::exclusions::Exclusions;
use crate::folders::upgrade;

const FOLDER: &str = "cases";
const LOOK_GAP: Duration = Duration::from_millis(250);

/// For the further stream that `config` describes. It takes in what an earlier run has left there.
pub fn start(config: &Config, exclusions: Exclusions, is_needed: bool) -> Result<()> {
    let anchor = anchor_place::path(config)?;
    let (path, has_room) = (anchor.join(FOLDER), upgrade::has_spare_room(config, anchor));
    let run = move || -> io::Result<()> {
        if !is_needed && !path.try_exists()? {
            return Ok(());
        }
        let folder: Arc<dyn Disk> = Arc::new(Folder::lock_lasting(&path)?);
        exclusions.take_from(folder.clone())?;
        if is_needed { keep_copying(&exclusions, &folder, &has_room) } else { Ok(()) }
    };
    let warn = |error| tracing::warn!("cannot keep the exclusions in this stream's anchor: {error}");
    std::thread::Builder::new().name("case shelter".into()).spawn(move || run().unwrap_or_else(warn))?;
    Ok(())
}

/// What fails is tried again at the next look.
fn keep_copying(exclusions: &Exclusions, folder: &Arc<dyn Disk>, has_room: &dyn Fn() -> bool) -> ! {
    let mut copied = 0;
    loop {
        let count = exclusions.count();
        if count > copied && exclusions.copy_to(folder.clone(), has_room).is_ok() {
            copied = count;
        }
        std::thread::sleep(LOOK_GAP);
    }
}

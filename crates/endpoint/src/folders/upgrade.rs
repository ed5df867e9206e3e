//! What the anchor needs before a data folder of an earlier format is opened. Each step can be repeated after a crash.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use scree_log::{Disk, Register, Ring, replace};
use scree_node::{Config, folder};

use super::rings::Rings;

/// The copies of the anchor's record, either of which makes a folder an anchor.
const RECORD: [&str; 2] = ["anchor.0", "anchor.1"];
/// What a member's anchor has, at the sender and at the receiver.
const LABELS: [&str; 2] = ["sent", "received"];
/// An empty file in a member's anchor. The last recovery epoch before its upgrade follows.
const UPGRADED: &str = "upgraded-after-";
const LEADER_CHECK_GAP: Duration = Duration::from_millis(20);
/// A lone end's other files in format 3.
const OTHERS: [&str; 5] = ["reach", "lives.0", "lives.1", "stop.0", "stop.1"];
/// More than both copies of a volume of exclusions take.
const SPARE_BYTES: u64 = 64 << 20;

/// A first upgrade is refused if the sender's ring could not hold a whole window. Any other start only warns, since
/// sending the backlog may be what makes room.
pub fn check_room(config: &Config, path: &Path, is_earlier_format: bool) -> Result<()> {
    let rings = Rings::beside(config, path)
        .with_context(|| format!("cannot tell how much room there is in {}", path.display()))?;
    let Some(room) = rings.room_bytes().filter(|&room| room < rings.needed_bytes()) else { return Ok(()) };
    let complaint = format!(
        "the anchor in {} needs {} MiB for the unsaved messages, and has room for {}; \
         make room, move it and set `anchor` in [endpoint], or lower `window_bytes`",
        path.display(),
        rings.needed_bytes() >> 20,
        room >> 20
    );
    ensure!(!is_earlier_format || path.join(Ring::NAME).exists(), "{complaint}. Nothing has been upgraded");
    tracing::warn!("{complaint}");
    Ok(())
}

/// Tells whether the anchor has room beyond all that the site's streams can need there.
pub fn has_spare_room(config: &Config, path: PathBuf) -> Box<dyn Fn() -> bool + Send> {
    let config = config.clone();
    let has_room = |rings: Rings| rings.room_bytes().is_none_or(|room| room >= rings.needed_bytes() + SPARE_BYTES);
    Box::new(move || Rings::beside(&config, &path).is_ok_and(has_room))
}

/// For a data folder from before there were anchors. If a program is running on it, the stream has gone on without this
/// one. Otherwise the folder may be a backup, which only the anchor shows to be old.
pub fn check_anchor_is_not_left_over(data: &Path, anchor: &Path, is_anchor: fn(&[String]) -> bool) -> Result<()> {
    let is_in_use = || File::open(data).is_ok_and(|it| matches!(it.try_lock_shared(), Err(TryLockError::WouldBlock)));
    refuse_left_anchor_if(is_anchor(&folder::list(anchor)?) && is_in_use(), anchor)
}

/// The same for a member, whether or not it runs. No backup is of a later recovery epoch than the upgrade. Gives the file
/// that a first upgrade must leave in the anchor.
pub fn check_member_has_not_gone_back(data: Arc<dyn Disk>, anchor: &Path) -> Result<Option<String>> {
    let (epoch, files) = (scree_group::stored_recovery_epoch(data)?, folder::list(anchor)?);
    if !has_members_anchor(&files) {
        return Ok(Some(format!("{UPGRADED}{epoch}")));
    }
    let upgraded: Option<u32> = files.iter().filter_map(|name| name.strip_prefix(UPGRADED)?.parse().ok()).max();
    let doubt = "the data folder is later than this member's upgrade; if it is only a backup, keep the anchor and start on \
                 an empty folder; otherwise";
    refuse_left_anchor_if(upgraded.is_some_and(|upgraded| upgraded < epoch), anchor).context(doubt).map(|()| None)
}

/// Whether this start upgrades a member for the first time.
pub fn is_members_first(anchor: &dyn Disk) -> bool {
    anchor.list().is_ok_and(|files| !has_members_anchor(&files) && files.iter().any(|it| it.starts_with(UPGRADED)))
}

/// The folder that was upgraded may be an old backup, so only the group can tell how late a true backup can be.
pub fn note_groups_epoch(anchor: Arc<dyn Disk>, epoch: impl Fn() -> Option<u32> + Send + 'static) -> io::Result<()> {
    let note = move || loop {
        match epoch() {
            Some(epoch) => break anchor.create(&format!("{UPGRADED}{epoch}")).and_then(|_| anchor.sync()),
            None => thread::sleep(LEADER_CHECK_GAP),
        }
    };
    thread::Builder::new().name("upgrade".into()).spawn(note).map(drop)
}

fn refuse_left_anchor_if(is_left: bool, anchor: &Path) -> Result<()> {
    ensure!(
        !is_left,
        "the anchor in {} is left from an upgrade that was taken back, and would stop the stream for the messages that \
         were given up then; the earlier version does not use it, so move its files away, at both ends",
        anchor.display()
    );
    Ok(())
}

pub fn has_anchor(files: &[String]) -> bool {
    files.iter().any(|name| RECORD.contains(&name.as_str()))
}

pub fn has_members_anchor(files: &[String]) -> bool {
    files.iter().any(|name| LABELS.contains(&name.as_str()))
}

/// Format 3 kept the anchor in the data folder if it could write nowhere else. One that is outside too is the later.
pub fn move_anchor(data: &Arc<dyn Disk>, anchor: &dyn Disk) -> io::Result<()> {
    let files = data.list_unsealed()?;
    let present: Vec<&str> =
        OTHERS.into_iter().chain(RECORD).filter(|name| files.iter().any(|it| it == name)).collect();
    if present.is_empty() {
        return Ok(());
    }
    if !has_anchor(&anchor.list()?) {
        // Opening it mends either copy from the other, and the first that is moved has to be enough.
        Register::open(data.clone(), "anchor")?;
        present.iter().try_for_each(|name| copy(&**data, anchor, name))?;
        tracing::info!("the anchor has been moved out of the data folder");
    }
    anchor.sync()?;
    present.iter().rev().try_for_each(|name| data.remove(name))?;
    data.sync()
}

fn copy(from: &dyn Disk, to: &dyn Disk, name: &str) -> io::Result<()> {
    let file = from.open(name)?;
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(0, &mut bytes)?;
    replace(to, name, |new| new.write_at(0, &bytes))
}

//! Tells the bare folder beneath a disk that has yet to be mounted from an empty disk.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

const FSTAB: &str = "/etc/fstab";
const MOUNT_UNITS: &str = "/etc/systemd/system";
const MOUNTED: &str = "/proc/self/mounts";

/// Fails if the machine is set up to mount a disk at or above `folder`, and has not.
pub fn ensure_mounted(folder: &Path) -> io::Result<()> {
    let Ok(mounted) = fs::read(MOUNTED) else { return Ok(()) };
    let planned = mount_points(&fs::read(FSTAB).unwrap_or_default()).into_iter().chain(units_mount_points());
    let (folder, mounted) = (resolve(&std::path::absolute(folder)?), mount_points(&mounted));
    // A root that was changed to a plain folder is in no table.
    let mut above = planned.filter(|point| point.parent().is_some() && folder.starts_with(point));
    let Some(point) = above.find(|point| !mounted.contains(point)) else { return Ok(()) };
    let advice = format!("mount it, or take it out of {FSTAB} or {MOUNT_UNITS}");
    Err(io::Error::new(ErrorKind::NotConnected, format!("the disk for {} is not mounted: {advice}", point.display())))
}

/// Of a table in the format of fstab(5).
fn mount_points(table: &[u8]) -> Vec<PathBuf> {
    let table = String::from_utf8_lossy(table);
    let entries = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    entries.filter_map(|line| Some(line.split_whitespace().nth(1)?.replace("\\040", " ").into())).collect()
}

fn units_mount_points() -> Vec<PathBuf> {
    let files = fs::read_dir(MOUNT_UNITS).into_iter().flatten().flatten().map(|entry| entry.path());
    let units = files.filter(|path| path.extension().is_some_and(|it| it == "mount")).flat_map(fs::read_to_string);
    let place = |unit: String| Some(unit.lines().find_map(|line| line.trim().strip_prefix("Where="))?.trim().into());
    units.filter_map(place).collect()
}

/// Follows the links in as much of the path as exists.
fn resolve(path: &Path) -> PathBuf {
    let real = |above: &Path| Some(above.canonicalize().ok()?.join(path.strip_prefix(above).ok()?));
    path.ancestors().find_map(real).unwrap_or_else(|| path.to_owned())
}

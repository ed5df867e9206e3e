//! Tells the bare folder beneath a disk that has yet to be mounted from an empty disk.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

const FSTAB: &str = "/etc/fstab";
const MOUNT_UNITS: &str = "/etc/systemd/system";
/// What systemd has made of the table. It has followed the links, and anybody may read it.
const GENERATED_UNITS: &str = "/run/systemd/generator";
const MOUNTED: &str = "/proc/self/mounts";

/// Fails if the machine is set up to mount a disk at or above `folder`, and has not.
pub fn ensure_mounted(folder: &Path) -> io::Result<()> {
    let Ok(mounted) = fs::read(MOUNTED) else { return Ok(()) };
    let planned = [mount_points(&fs::read(FSTAB).unwrap_or_default()), units_mount_points()].concat();
    let Some(point) = awaited(&std::path::absolute(folder)?, planned, &mount_points(&mounted)) else { return Ok(()) };
    let advice = format!("mount it, or take it out of {FSTAB} or {MOUNT_UNITS} and run `systemctl daemon-reload`");
    Err(io::Error::new(ErrorKind::NotConnected, format!("the disk for {} is not mounted: {advice}", point.display())))
}

fn awaited(folder: &Path, planned: Vec<PathBuf>, mounted: &[PathBuf]) -> Option<PathBuf> {
    let folder = resolve(folder);
    // A root that was changed to a plain folder is in no table.
    planned.into_iter().find(|point| point.parent().is_some() && folder.starts_with(point) && !mounted.contains(point))
}

/// Of a table in the format of fstab(5).
fn mount_points(table: &[u8]) -> Vec<PathBuf> {
    let table = String::from_utf8_lossy(table);
    let entries = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    entries.filter_map(|line| Some(line.split_whitespace().nth(1)?.replace("\\040", " ").into())).collect()
}

fn units_mount_points() -> Vec<PathBuf> {
    let files =
        [MOUNT_UNITS, GENERATED_UNITS].into_iter().flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path());
    let units = files.filter(|path| path.extension().is_some_and(|it| it == "mount")).flat_map(fs::read_to_string);
    let place = |unit: String| Some(unit.lines().find_map(|line| line.trim().strip_prefix("Where="))?.trim().into());
    units.filter_map(place).collect()
}

/// Follows the links in as much of the path as exists.
fn resolve(path: &Path) -> PathBuf {
    let real = |above: &Path| Some(above.canonicalize().ok()?.join(path.strip_prefix(above).ok()?));
    path.ancestors().find_map(real).unwrap_or_else(|| path.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_awaits_only_a_disk_that_is_planned_above_it_and_not_mounted() {
        let scratch = tempfile::tempdir().unwrap();
        let top = scratch.path().canonicalize().unwrap();
        let (disk, name) = (top.join("a disk"), format!("{}/a\\040disk", top.display()));
        fs::create_dir(&disk).unwrap();
        std::os::unix::fs::symlink(&disk, top.join("link")).unwrap();
        let fstab = format!("/dev/a / ext4\n# {}\n/dev/b none swap\n/dev/c\t{name}/ xfs nofail", top.display());
        let awaited = |folder, mounted: &str| {
            awaited(&top.join(folder), mount_points(fstab.as_bytes()), &mount_points(mounted.as_bytes()))
        };
        for folder in ["a disk", "a disk/sender", "link/sender"] {
            assert_eq!(awaited(folder, ""), Some(disk.clone()));
            assert_eq!(awaited(folder, &format!("/dev/c {name} xfs rw 0 0")), None);
        }
        assert_eq!(awaited("a disk.anchor", ""), None);
    }
}

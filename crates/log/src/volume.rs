//! The file system that has a folder. Nothing else asks the kernel for room.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatVfs, StatxFlags, makedev, statvfs, statx};

/// Two are equal if they share their room.
#[derive(Clone, Debug)]
pub struct Volume {
    folder: PathBuf,
    device: u64,
}

impl Volume {
    /// A folder that is yet to be made will be where its parent is.
    pub fn of(folder: &Path) -> io::Result<Volume> {
        let folder = std::path::absolute(folder)?;
        match (folder.metadata(), folder.parent()) {
            (Err(error), Some(parent)) if error.kind() == ErrorKind::NotFound => Volume::of(parent),
            (metadata, _) => Ok(Volume { device: mounted_device(&folder).unwrap_or(metadata?.dev()), folder }),
        }
    }

    /// `None` if the file system does not say, which is neither empty nor full.
    pub fn bytes(&self) -> Option<u64> {
        measure(&self.folder).map(|disk| disk.f_blocks.saturating_mul(disk.f_frsize))
    }

    pub fn free_bytes(&self) -> Option<u64> {
        Volume::free_bytes_at(&self.folder)
    }

    pub fn free_bytes_at(folder: &Path) -> Option<u64> {
        measure(folder).as_ref().map(usable_bytes)
    }
}

impl PartialEq for Volume {
    fn eq(&self, other: &Volume) -> bool {
        self.device == other.device
    }
}

fn measure(folder: &Path) -> Option<StatVfs> {
    statvfs(folder).ok().filter(|disk| disk.f_blocks > 0)
}

/// The log grows by new files, so without inodes it has no room. A file system that does not count them gives no total.
fn usable_bytes(disk: &StatVfs) -> u64 {
    if disk.f_files > 0 && disk.f_favail == 0 { 0 } else { disk.f_bavail.saturating_mul(disk.f_frsize) }
}

/// Each subvolume of btrfs shows a device of its own, but their mounts have the same.
fn mounted_device(folder: &Path) -> Option<u64> {
    let status = statx(CWD, folder, AtFlags::empty(), StatxFlags::MNT_ID).ok()?;
    let mount = (status.stx_mask & StatxFlags::MNT_ID.bits() != 0).then_some(status.stx_mnt_id)?;
    device_of_mount(&String::from_utf8_lossy(&std::fs::read("/proc/self/mountinfo").ok()?), mount)
}

fn device_of_mount(mounts: &str, mount: u64) -> Option<u64> {
    let line = mounts.lines().find(|line| line.split(' ').next() == Some(&mount.to_string()))?;
    let (major, minor) = line.split(' ').nth(2)?.split_once(':')?;
    Some(makedev(major.parse().ok()?, minor.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_without_free_inodes_has_no_room() {
        let disk =
            |f_files, f_favail| StatVfs { f_files, f_favail, f_bavail: 9, f_frsize: 10, ..statvfs(".").unwrap() };
        assert_eq!([disk(5, 1), disk(5, 0), disk(0, 0)].each_ref().map(usable_bytes), [90, 0, 90]);
    }

    #[test]
    fn a_file_system_without_a_size_is_not_full() {
        assert_eq!(Volume::of(Path::new("/proc/none/yet")).unwrap().free_bytes(), None);
    }

    #[test]
    fn two_subvolumes_of_one_file_system_are_one_volume() {
        let mounts = "30 1 0:45 /a /a rw - btrfs /dev/vdb rw\n31 1 0:45 /b /b rw - btrfs /dev/vdb rw\n3 1 8:1 / / rw";
        let [first, second, other] = [30, 31, 3].map(|mount| device_of_mount(mounts, mount).unwrap());
        assert!(first == second && first != other);
    }
}

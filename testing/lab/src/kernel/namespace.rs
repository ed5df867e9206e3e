//! A node's network namespace. A thread can enter and leave one, and a socket stays in that in which it was made.

use std::fs::File;
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};

const DEVICE: &str = "mesh";
/// As a network card's.
const QUEUE_TRAINS: usize = 1000;
const CURRENT: &str = "/proc/thread-self/ns/net";
/// Among a device's counts in `/proc/net/dev`.
const SEND_DROPS_COLUMN: usize = 11;

/// It has no name in any folder, so it ends with the last process that uses it.
pub struct Namespace {
    file: File,
    /// Its `/proc/net/dev`.
    counts: File,
}

impl Namespace {
    /// Returns it with the far side of its one device, which does not block.
    pub(super) fn create(ip: Ipv4Addr, mtu: u16, has_offload: bool) -> Result<(Namespace, File)> {
        come_back(|| {
            unshare(CloneFlags::CLONE_NEWNET)?;
            let device = open_device(has_offload)?;
            let mut setup = Command::new("ip").args(["-batch", "-"]).stdin(Stdio::piped()).spawn().context("ip")?;
            let script =
                format!("address add {ip}/8 dev {DEVICE}\nlink set {DEVICE} mtu {mtu} txqueuelen {QUEUE_TRAINS} up\n");
            setup.stdin.take().expect("it is piped").write_all(script.as_bytes())?;
            ensure!(setup.wait()?.success(), "cannot set up the device");
            Ok((Namespace::current()?, device))
        })?
    }

    pub(super) fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()).into()
    }

    pub fn open(path: &Path) -> io::Result<Namespace> {
        come_back(|| enter(File::open(path)?).and_then(|()| Namespace::current()))?
    }

    /// For good, with all threads that this one starts later.
    pub fn enter(&self) -> io::Result<()> {
        enter(&self.file)
    }

    pub fn visit<T>(&self, work: impl FnOnce() -> T) -> io::Result<T> {
        come_back(|| self.enter().map(|()| work()))?
    }

    /// By the device, because nobody read them in time.
    pub(super) fn dropped_packets(&self) -> u64 {
        let mut table = [0; 4096];
        let bytes = self.counts.read_at(&mut table, 0).unwrap_or(0);
        let table = String::from_utf8_lossy(&table[..bytes]);
        let counts = table.split_once(&format!("{DEVICE}:")).unwrap_or_default().1;
        counts.split_whitespace().nth(SEND_DROPS_COLUMN).and_then(|count| count.parse().ok()).unwrap_or(0)
    }

    fn current() -> io::Result<Namespace> {
        Ok(Namespace { file: File::open(CURRENT)?, counts: File::open("/proc/thread-self/net/dev")? })
    }
}

fn enter(namespace: impl AsFd) -> io::Result<()> {
    Ok(setns(namespace, CloneFlags::CLONE_NEWNET)?)
}

/// Puts the thread back in its namespace afterwards.
fn come_back<T>(work: impl FnOnce() -> T) -> io::Result<T> {
    let home = File::open(CURRENT)?;
    let outcome = work();
    enter(home).map(|()| outcome)
}

/// Like a network card, it sees to checksums, and with offload takes and gives up to 64 KiB of a flow's packets at once.
/// It outlasts its file and goes with the namespace, since closing 600 files that each remove a device takes half a minute.
#[expect(unsafe_code, reason = "a TUN device is made by ioctls")]
fn open_device(has_offload: bool) -> io::Result<File> {
    let file = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    let segmentation = if has_offload { libc::TUN_F_TSO4 | libc::TUN_F_USO4 | libc::TUN_F_USO6 } else { 0 };
    let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | segmentation);
    // SAFETY: zeros are a valid `ifreq`, and the first call touches nothing beyond it. The others take a number.
    let has_failed = unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        request.ifr_name.iter_mut().zip(DEVICE.bytes()).for_each(|(to, from)| *to = from as _);
        request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as _;
        libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &raw mut request) != 0
            || libc::ioctl(file.as_raw_fd(), libc::TUNSETOFFLOAD, offloads) != 0
            || libc::ioctl(file.as_raw_fd(), libc::TUNSETPERSIST, 1 as libc::c_ulong) != 0
    };
    if has_failed { Err(io::Error::last_os_error()) } else { Ok(file) }
}

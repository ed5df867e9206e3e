//! Lets a backup ask the member that has a data folder whether it is in touch with its group.
//!
//! The member listens on an abstract socket that is named after the folder, so the question needs no certificate and
//! no disk. It sends one byte once it is in touch, and nothing before.

use std::io::{self, Read};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::Path;
use std::time::Duration;

/// It outlasts an election, and the start of a member that has little to catch up on.
pub const WAIT_MAX: Duration = Duration::from_secs(15);

/// It does not block.
pub fn listen(data: &Path) -> io::Result<UnixListener> {
    let listener = UnixListener::bind_addr(&address(data)?)?;
    listener.set_nonblocking(true).map(|()| listener)
}

/// `None` unless a member runs on that folder.
pub fn ask(data: &Path) -> Option<bool> {
    let mut member = UnixStream::connect_addr(&address(data).ok()?).ok()?;
    Some(member.set_read_timeout(Some(WAIT_MAX)).and_then(|()| member.read_exact(&mut [0])).is_ok())
}

fn address(data: &Path) -> io::Result<SocketAddr> {
    let folder = data.metadata()?;
    SocketAddr::from_abstract_name(format!("scree-member-{}-{}", folder.dev(), folder.ino()))
}

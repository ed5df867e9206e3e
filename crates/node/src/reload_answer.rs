//! Tells whoever has asked for a reload how it went.
//!
//! The asker listens on an abstract socket that is named after the node's process, and then sends SIGHUP. The node
//! calls there before it reads any file. So the answer is never that of an earlier reload, and no disk is involved.

use std::io::{self, Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::path::Path;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Error, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use mio::net::UnixStream;
use rustix::net::sockopt::socket_peercred;
use rustix::process::{Pid, Signal, geteuid, getpid, kill_process};

/// Beyond what a node waits for files that hang, and within what systemd waits for a reload.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(45);

/// The node's end.
pub(crate) struct Asker(UnixStream);

#[derive(BorshSerialize, BorshDeserialize)]
enum Answer {
    /// From the config at this place.
    Taken(Place),
    Failed(String),
}

/// A device and an inode. A node in a sandbox may find another folder under the same path.
type Place = (u64, u64);

impl Asker {
    /// It does not block. Only root and the node's own user are answered.
    pub fn find() -> Option<Asker> {
        let stream = UnixStream::connect_addr(&address(getpid()).ok()?).ok()?;
        let user = socket_peercred(&stream).ok()?.uid;
        (user.is_root() || user == geteuid()).then_some(Asker(stream))
    }

    /// `ignored` are the settings that have changed and that only a start takes.
    pub fn answer(mut self, config: &Path, reloaded: Result<()>, ignored: &[&str]) {
        let taken = reloaded.and_then(|()| match ignored {
            [] => place_of(config),
            _ => bail!("it takes a restart to change {}", ignored.join(", ")),
        });
        let answer = taken.map_or_else(|error| Answer::Failed(format!("{error:#}")), Answer::Taken);
        self.0.write_all(&scree_base::encode(&answer)).ok();
    }
}

/// Has the node reload, and fails unless it has taken all of `config`. Whatever else fails, the node gets the signal.
pub fn ask(node: Pid, config: &Path) -> Result<()> {
    let listener = address(node).and_then(|address| UnixListener::bind_addr(&address));
    kill_process(node, Signal::HUP).context("cannot signal the node")?;
    let listener = listener.context("the node reloads, but its answer cannot be awaited")?;
    let (done, heard) = mpsc::channel();
    thread::Builder::new().spawn(move || done.send(hear(&listener, node)).ok())?;
    let answer = heard.recv_timeout(ANSWER_WAIT_MAX).map_err(Error::new).flatten().context(
        "the node has not answered, so see its log. One that has not been restarted since 0.6.0 reloads, but never answers",
    )?;
    match answer {
        Answer::Failed(why) => bail!("the node has taken only a part of its files: {why}"),
        Answer::Taken(place) => ensure!(
            place == place_of(config)?,
            "the node reads another folder than that of {}, as after a move: restart it",
            config.display()
        ),
    }
    Ok(())
}

fn hear(listener: &UnixListener, node: Pid) -> Result<Answer> {
    loop {
        let (mut stream, mut bytes) = (listener.accept()?.0, Vec::new());
        if socket_peercred(&stream).is_ok_and(|caller| caller.pid == node) {
            stream.read_to_end(&mut bytes)?;
            return Ok(borsh::from_slice(&bytes)?);
        }
    }
}

fn address(node: Pid) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("scree-reload-{}", node.as_raw_nonzero()))
}

fn place_of(config: &Path) -> Result<Place> {
    let folder = config.with_file_name(".").metadata().context("cannot find the config's folder")?;
    Ok((folder.dev(), folder.ino()))
}

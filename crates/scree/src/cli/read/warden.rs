//! A process that kills the program of `--exec` if the read dies first, as by SIGKILL, and so stops renewing its lease.
//!
//! The kernel's parent-death signal would not reach what the program has started.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::Result;
use nix::sys::signal::{SigSet, Signal, killpg};
use nix::unistd::Pid;

use super::signals::ENDING;

/// The warden is dismissed when this is dropped.
pub struct Warden(Child);

#[derive(clap::Args)]
pub struct Ward {
    #[arg(value_parser = clap::value_parser!(i32).range(2..))]
    group: i32,
}

impl Warden {
    /// Precedes the program's first line.
    pub fn start(group: Pid) -> io::Result<Warden> {
        Warden::spawn(["ward", &group.to_string()], [Stdio::null(), Stdio::null()])
    }

    /// A hidden command, whose input ends with the read.
    pub fn spawn(words: [&str; 2], [stdout, stderr]: [Stdio; 2]) -> io::Result<Warden> {
        // That path outlasts an upgrade. In a group of its own, it is not killed along with the read's.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("scree").args(words).process_group(0);
        command.stdin(Stdio::piped()).stdout(stdout).stderr(stderr).spawn().map(Warden)
    }

    pub fn input(&self) -> BorrowedFd<'_> {
        self.0.stdin.as_ref().expect("it is piped until the wait").as_fd()
    }
}

impl Drop for Warden {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

impl Ward {
    /// Only the read has the other end of its input.
    pub fn run(self) -> Result<()> {
        SigSet::from_iter(ENDING).thread_block()?;
        io::copy(&mut io::stdin(), &mut io::sink())?;
        Ok(killpg(Pid::from_raw(self.group), Signal::SIGKILL)?)
    }
}

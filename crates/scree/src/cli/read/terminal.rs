//! Lends the read's terminal to a program that asks a question there, as `ssh` and `sudo` do for a password.
//!
//! The program has a process group of its own, so the kernel stops it as a job in the background when it tries.

use std::fs::File;

use rustix::process::{Pid, Signal, getpgid, kill_process_group};
use rustix::termios::{tcgetpgrp, tcsetpgrp};

/// The read has it back once this is dropped. SIGTTOU must be blocked.
pub struct Terminal {
    device: File,
    /// Both are process groups.
    owner: Pid,
    program: Pid,
    is_asked_for: bool,
}

impl Terminal {
    pub fn of(read: Pid, program: Pid) -> Option<Terminal> {
        let (device, owner) = (File::open("/dev/tty").ok()?, getpgid(Some(read)).ok()?);
        Some(Terminal { device, owner, program, is_asked_for: false })
    }

    pub fn handle_stop(&mut self, signal: i32) {
        self.is_asked_for = [Signal::TTIN, Signal::TTOU].map(Signal::as_raw).contains(&signal);
        // Ctrl-Z is meant for the whole job, and the shell watches only the read.
        if signal == Signal::TSTP.as_raw() && self.pass(self.program, self.owner) {
            kill_process_group(self.owner, Signal::TSTP).ok();
            kill_process_group(self.program, Signal::CONT).ok();
        }
    }

    /// A read in the background has nothing to lend until it is brought to the foreground.
    pub fn lend_if_asked(&mut self) {
        if self.is_asked_for && self.pass(self.owner, self.program) {
            self.is_asked_for = false;
            kill_process_group(self.program, Signal::CONT).ok();
        }
    }

    fn pass(&self, from: Pid, to: Pid) -> bool {
        tcgetpgrp(&self.device) == Ok(from) && tcsetpgrp(&self.device, to).is_ok()
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        self.pass(self.program, self.owner);
    }
}

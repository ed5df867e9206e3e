//! Lends the read's terminal to a program that asks a question there, as `ssh` and `sudo` do for a password.
//!
//! The program has a process group of its own, so the kernel stops it as a job in the background when it tries.

use std::fs::File;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, getpgid, kill_process_group};
use rustix::termios::{tcgetpgrp, tcsetpgrp};

use super::family::state_of;

/// For the read to stop. Otherwise the program would get the terminal back at once, and take the shell's input.
const STOP_WAIT_MAX: Duration = Duration::from_secs(3);
const LOOK_GAP: Duration = Duration::from_millis(10);

/// The read has it back once this is dropped. SIGTTOU must be blocked.
pub struct Terminal {
    device: File,
    read: Pid,
    /// Both are process groups.
    owner: Pid,
    program: Pid,
    is_asked_for: bool,
}

impl Terminal {
    pub fn of(read: Pid, program: Pid) -> Option<Terminal> {
        let (device, owner) = (File::open("/dev/tty").ok()?, getpgid(Some(read)).ok()?);
        Some(Terminal { device, read, owner, program, is_asked_for: false })
    }

    pub fn handle_stop(&mut self, signal: i32) {
        self.is_asked_for = [Signal::TTIN, Signal::TTOU].map(Signal::as_raw).contains(&signal);
        // Ctrl-Z is meant for the whole job, and the shell watches only the read.
        if signal == Signal::TSTP.as_raw() && self.pass(self.program, self.owner) {
            kill_process_group(self.owner, Signal::TSTP).ok();
            let began_at = Instant::now();
            while !self.is_read_stopped() && began_at.elapsed() < STOP_WAIT_MAX {
                sleep(LOOK_GAP);
            }
            self.is_asked_for = true;
        }
    }

    /// A read that is stopped, or in the background, has nothing to lend until it is brought to the foreground.
    pub fn lend_if_asked(&mut self) {
        if self.is_asked_for && !self.is_read_stopped() && self.pass(self.owner, self.program) {
            self.is_asked_for = false;
            kill_process_group(self.program, Signal::CONT).ok();
        }
    }

    fn is_read_stopped(&self) -> bool {
        state_of(self.read) == Some('T')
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

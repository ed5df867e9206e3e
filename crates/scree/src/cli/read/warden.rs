//! The parent of the program of `--exec`. It kills the program's whole [`Family`] if the read dies first, as by SIGKILL,
//! and so stops renewing its lease. If the warden dies first, the read inherits that family, and does the same. If both
//! die at once, the warden's [`Lifelines`] do it.

use std::ffi::OsString;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::signal::{SigSet, Signal, killpg};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::process::{Pid, WaitOptions, getppid, kill_process_group, set_parent_process_death_signal, wait};
use rustix::stdio::{dup2_stdin, dup2_stdout};

use super::family::Family;
use super::lifeline::Lifelines;
use super::signals::ENDING;
use super::terminal::Terminal;

/// Something that the program has started may yet print the last mark, or may run for good.
const LINGER_MAX: Duration = Duration::from_millis(500);
const LOOK_GAP: Duration = Duration::from_millis(100);
pub const SWEEP_GAP: Duration = Duration::from_millis(10);
/// As in a shell, the number of the signal that has ended the program is added to this.
const SIGNALLED: i32 = 128;

/// It passes its standard input and output and the ending signals on to the program, and exits with that one's code.
#[derive(clap::Args)]
pub struct Ward {
    #[arg(value_parser = clap::value_parser!(i32).range(1..))]
    read: i32,
    #[arg(last = true, required = true)]
    program: Vec<OsString>,
}

/// One of this program's hidden commands, which gets the id of the read.
pub fn helper(name: &str) -> Command {
    // That path outlasts an upgrade. In a group of its own, it is not killed along with the read's.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("scree").arg(name).arg(std::process::id().to_string()).process_group(0);
    command
}

impl Ward {
    pub fn run(self) -> Result<ExitCode> {
        let (family, read) = (Family::found()?, Pid::from_raw(self.read));
        // This one also wakes a warden that is stopped.
        set_parent_process_death_signal(Some(rustix::process::Signal::CONT))?;
        let program = Command::new(&self.program[0]).args(&self.program[1..]).process_group(0).spawn();
        let program = Pid::from_child(&program.with_context(|| format!("cannot run {:?}", self.program[0]))?);
        let mut lifelines = Lifelines::default();
        lifelines.tie([program]);
        let code = watch(read, program, || lifelines.tie(family.members()));
        if !matches!(code, Ok(Some(0))) {
            kill_process_group(program, rustix::process::Signal::KILL).ok();
        }
        // After an exit the read sees to the others, since it knows whether a line is in hand.
        let began_at = Instant::now();
        while !matches!(code, Ok(Some(_))) && !family.sweep(None) && began_at.elapsed() < LINGER_MAX {
            sleep(SWEEP_GAP);
        }
        Ok(code?.and_then(|code| u8::try_from(code).ok()).map_or(ExitCode::FAILURE, ExitCode::from))
    }
}

/// Gives the program's code, or nothing if the read has died.
fn watch(read: Option<Pid>, program: Pid, mut look: impl FnMut()) -> Result<Option<i32>> {
    // No sooner, since the program would inherit that.
    let news = SigSet::from_iter(ENDING.into_iter().chain([Signal::SIGCHLD, Signal::SIGCONT]));
    SigSet::from_iter(news.iter().chain([Signal::SIGTTOU])).thread_block()?;
    let news = SignalFd::with_flags(&news, SfdFlags::SFD_NONBLOCK)?;
    let nothing = File::options().read(true).write(true).open("/dev/null")?;
    dup2_stdin(&nothing).and_then(|()| dup2_stdout(&nothing))?;
    let (mut terminal, mut end) = (read.and_then(|read| Terminal::of(read, program)), None::<(i32, Instant)>);
    while getppid() == read {
        match (wait(WaitOptions::NOHANG | WaitOptions::UNTRACED), end) {
            (Ok(Some((child, status))), _) if child == program => match status.stopping_signal() {
                Some(signal) => terminal.iter_mut().for_each(|terminal| terminal.handle_stop(signal)),
                None => {
                    let code = status.exit_status().unwrap_or(SIGNALLED + status.terminating_signal().unwrap_or(0));
                    end = Some((code, Instant::now()));
                }
            },
            (Ok(Some(_)), _) => {}
            (Err(Errno::CHILD), Some((code, _))) => return Ok(Some(code)),
            (Ok(None), Some((code, at))) if at.elapsed() > LINGER_MAX => return Ok(Some(code)),
            (Ok(None), _) => {
                look();
                terminal.iter_mut().for_each(Terminal::lend_if_asked);
                poll(&mut [PollFd::new(&news, PollFlags::IN)], Some(&LOOK_GAP.try_into()?)).ok();
                let signal = news.read_signal()?.and_then(|it| Signal::try_from(it.ssi_signo as i32).ok());
                if let Some(signal) = signal.filter(|it| ENDING.contains(it)) {
                    let group = nix::unistd::Pid::from_raw(program.as_raw_pid());
                    killpg(group, signal).and_then(|()| killpg(group, Signal::SIGCONT)).ok();
                }
            }
            (Err(error), _) => return Err(error).context("cannot wait for the program"),
        }
    }
    Ok(None)
}

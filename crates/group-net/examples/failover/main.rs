//! Runs a group as real processes on loopback, with TLS and real syncs, and measures commits and changes of leader.
//!
//!     cargo run --release -p scree-group-net --example failover -- --folder target
//!
//! Whichever member leads makes the load itself. The run fails if a position is committed twice, which a loss would cause.

mod member;

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rustix::process::{Pid, Signal, kill_process};

/// Long enough for a member to start and catch up.
const REST: Duration = Duration::from_millis(1500);

#[derive(Parser)]
struct Arguments {
    /// The members' data goes into a temporary folder in here.
    #[arg(long)]
    folder: PathBuf,
    #[arg(long, default_value_t = 3)]
    seats: usize,
    /// Messages of 1 KB a second, in a batch each millisecond. 0 is as many as the group takes.
    #[arg(long, default_value_t = 40_000)]
    rate: u32,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Of each kind.
    #[arg(long, default_value_t = 5)]
    faults: usize,
    #[arg(long, hide = true)]
    seat: Option<usize>,
    #[arg(long, hide = true)]
    address: Vec<SocketAddr>,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Handover,
    Kill,
    KillAndEmpty,
    Pause,
}

struct Commit {
    seat: usize,
    at: Instant,
    position: u64,
    latency: Duration,
}

struct Rig<'a> {
    arguments: &'a Arguments,
    folder: &'a Path,
    addresses: Vec<SocketAddr>,
    members: Vec<Child>,
    commits: (Sender<Commit>, Receiver<Commit>),
    positions: BTreeSet<u64>,
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    if let Some(seat) = arguments.seat {
        return member::run(seat, &arguments.address, &arguments.folder, arguments.rate);
    }
    let folder = tempfile::tempdir_in(&arguments.folder)?;
    let sockets: Vec<_> = (0..arguments.seats).map(|_| TcpListener::bind("127.0.0.1:0")).collect();
    let addresses = sockets.into_iter().map(|socket| socket?.local_addr()).collect::<Result<_, _>>()?;
    let (members, commits, positions) = (Vec::new(), mpsc::channel(), BTreeSet::new());
    let mut rig = Rig { arguments, folder: folder.path(), addresses, members, commits, positions };
    rig.members = (0..arguments.seats).map(|seat| rig.start(seat)).collect::<Result<_>>()?;
    rig.watch(REST)?;
    let calm = rig.watch(Duration::from_secs(arguments.seconds))?;
    println!("{} messages a second", (calm[calm.len() - 1].position - calm[0].position) / arguments.seconds);
    summarise("Commit", calm.iter().map(|commit| commit.latency).collect());
    for fault in [Fault::Handover, Fault::Kill, Fault::KillAndEmpty, Fault::Pause] {
        if arguments.faults > 0 && arguments.seats > 1 {
            summarise(&format!("{fault:?}"), (0..arguments.faults).map(|_| rig.strike(fault)).collect::<Result<_>>()?);
        }
    }
    Ok(())
}

fn summarise(name: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    let [median, p99, longest] = [50, 99, 100].map(|percent| times[(times.len() * percent).div_ceil(100) - 1]);
    println!("{name}: median {median:.2?}, p99 {p99:.2?}, longest {longest:.2?}, of {}", times.len());
}

impl Rig<'_> {
    fn start(&self, seat: usize) -> Result<Child> {
        let mut child = Command::new(std::env::current_exe()?)
            .args([format!("--seat={seat}"), format!("--rate={}", self.arguments.rate), "--folder".into()])
            .arg(self.folder.join(seat.to_string()))
            .args(self.addresses.iter().map(|address| format!("--address={address}")))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let (output, commits) = (BufReader::new(child.stdout.take().context("it is piped")?), self.commits.0.clone());
        let parse = move |line: std::io::Result<String>| {
            let (position, micros) = line.as_ref().ok()?.split_once(' ')?;
            let (position, latency) = (position.parse().ok()?, Duration::from_micros(micros.parse().ok()?));
            Some(Commit { seat, at: Instant::now(), position, latency })
        };
        thread::spawn(move || output.lines().map_while(parse).try_for_each(|commit| commits.send(commit)));
        Ok(child)
    }

    fn next(&mut self) -> Result<Commit> {
        let commit = self.commits.1.recv_timeout(Duration::from_secs(10)).context("the group has stopped")?;
        ensure!(self.positions.insert(commit.position), "position {} is committed twice", commit.position);
        Ok(commit)
    }

    fn watch(&mut self, time: Duration) -> Result<Vec<Commit>> {
        let mut commits = vec![self.next()?];
        while commits[commits.len() - 1].at < commits[0].at + time {
            commits.push(self.next()?);
        }
        Ok(commits)
    }

    /// Gives the time from the fault to another member's first commit.
    fn strike(&mut self, fault: Fault) -> Result<Duration> {
        let (seat, struck) = (self.next()?.seat, Instant::now());
        let process = Pid::from_child(&self.members[seat]);
        match fault {
            Fault::Handover => writeln!(self.members[seat].stdin.as_ref().context("it is piped")?)?,
            Fault::Kill | Fault::KillAndEmpty => self.members[seat].kill()?,
            Fault::Pause => kill_process(process, Signal::STOP)?,
        }
        let mut commit = self.next()?;
        while commit.seat == seat {
            ensure!(struck.elapsed() < 10 * REST, "the leader has stayed");
            commit = self.next()?;
        }
        match fault {
            Fault::Handover => {}
            Fault::Pause => kill_process(process, Signal::CONT)?,
            Fault::Kill | Fault::KillAndEmpty => {
                self.members[seat].wait()?;
                if matches!(fault, Fault::KillAndEmpty) {
                    std::fs::remove_dir_all(self.folder.join(seat.to_string()))?;
                }
                self.members[seat] = self.start(seat)?;
            }
        }
        self.watch(REST).map(|_| commit.at - struck)
    }
}

impl Drop for Rig<'_> {
    fn drop(&mut self) {
        self.members.iter_mut().for_each(|member| drop(member.kill().and_then(|()| member.wait())));
    }
}

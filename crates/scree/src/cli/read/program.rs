//! The program of `--exec`, which reads lines and prints the mark of each that it has carried out.

use std::convert::Infallible;
use std::io::{self, PipeReader};
use std::pin::pin;
use std::process::{Child, ChildStdout, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::FutureExt;
use futures_util::future::{FusedFuture, OptionFuture, maybe_done};
use nix::sys::signal::{Signal, kill};
use rustix::fs::fstat;
use rustix::process::{Pid, WaitId, WaitIdOptions, getpid, kill_process, waitid};
use rustix::stdio::dup2_stdout;
use scree_api::v1::ReadRequest;
use scree_api::{BootTime, Channel, LEASE, Reader};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::net::unix::pipe;
use tokio::sync::watch;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};
use tonic::Code;

use super::family::{Family, children_of, is_intake_stopped, is_stopped};
use super::ledger::Ledger;
use super::shared::SharedLedger;
use super::signals::{catch, end_by};
use super::warden::{SWEEP_GAP, helper};
use super::{Read, both, refused};
use crate::cli::place::Place;
use crate::cli::say;

/// Any mark is far shorter.
const ANSWER_BYTES_MAX: u64 = 1 << 10;
const LIMIT_CHECK_GAP: Duration = Duration::from_millis(20);
const STOP_CHECK_GAP: Duration = Duration::from_millis(100);
/// For the marks that are in the pipe. Something that the program has started may keep that open for good.
const LAST_ANSWER_WAIT_MAX: Duration = Duration::from_millis(100);
/// A process that outlasts SIGKILL for so long is another user's, or hangs in the kernel.
const DEATH_WAIT_MAX: Duration = Duration::from_secs(1);

pub struct Program {
    ledger: SharedLedger,
    /// The one that has ended the read.
    signal: watch::Receiver<Option<Signal>>,
    /// It has the runtime's other thread, and so goes on while a line waits for room.
    supervision: JoinHandle<Result<()>>,
}

struct Supervisor {
    ledger: SharedLedger,
    family: Family,
    input_inode: u64,
    has_time_limit: bool,
    is_exclusive: bool,
    signal: watch::Receiver<Option<Signal>>,
}

impl Program {
    /// Makes this process's standard output a pipe, and gives the other end.
    pub fn open_input() -> Result<PipeReader> {
        let (input, output) = io::pipe()?;
        dup2_stdout(output)?;
        Ok(input)
    }

    /// Any other child of this process must have been started before.
    pub fn start(options: &Read, channel: Channel, input: PipeReader, ledger: SharedLedger) -> Result<Program> {
        let ((report, signal), is_exclusive) = (watch::channel(None), options.exclusive);
        let supervisor = Supervisor {
            ledger: ledger.clone(),
            family: Family::found()?,
            input_inode: fstat(&input)?.st_ino,
            has_time_limit: options.time_limit.is_some(),
            is_exclusive,
            signal: signal.clone(),
        };
        let warden = helper("ward").arg("--").args(&options.exec).stdin(input).stdout(Stdio::piped()).spawn();
        let warden = warden.context("cannot start the process that ends the program with this one")?;
        // The last run may have ended before it had confirmed what this one goes on after.
        let opening = options.after.clone().filter(|it| it.mark.is_some()).map(|it| Place { token: None, ..it });
        let (done, to_confirm) = watch::channel(opening);
        let (parent, ending) = (Pid::from_child(&warden), ledger.clone());
        // No signal reaches the program's group by itself. The lease lasts until the exit, or a standby would work beside it.
        catch(move |signal| {
            report.send_replace(Some(signal));
            ending.end();
            // The warden passes it on, if it is still there.
            if children_of(getpid()).contains(&parent) {
                let warden = nix::unistd::Pid::from_raw(parent.as_raw_pid());
                kill(warden, signal).and_then(|()| kill(warden, Signal::SIGCONT)).ok();
            }
        })?;
        let (reader, mut signalled) = (options.reader.clone(), signal.clone());
        let supervision = tokio::spawn(async move {
            let confirmations = async {
                let outcome =
                    OptionFuture::from(reader.map(|reader| confirm(channel, reader, is_exclusive, to_confirm))).await;
                outcome.unwrap_or(Ok(())).inspect_err(|_| supervisor.ledger.end())
            };
            let (mut work, mut confirmations) = (pin!(supervisor.run(warden, done)), pin!(maybe_done(confirmations)));
            let work = tokio::select! {
                work = &mut work => work,
                () = &mut confirmations => work.await,
            };
            // The receiver may be away for good, and a signal has to end the read all the same.
            let signalled = async {
                signalled.wait_for(Option::is_some).await.ok();
                sleep(LEASE).await;
            };
            tokio::select! {
                () = &mut confirmations => {}
                () = signalled => {}
            }
            both(work, confirmations.take_output().unwrap_or(Err(anyhow!("the program's last mark is not confirmed"))))
        });
        Ok(Program { ledger, signal, supervision })
    }

    /// Waits until it has exited, and its answers are confirmed. Its input must be closed.
    pub async fn finish(self) -> Result<()> {
        self.ledger.end();
        let outcome = self.supervision.await?;
        if let Some(signal) = *self.signal.borrow() {
            outcome.as_ref().inspect_err(|error| say(&format!("{error:#}"))).ok();
            end_by(signal)?;
        }
        outcome?;
        match self.ledger.ask(|ledger| ledger.first_open().map(str::to_owned)) {
            Some(mark) => bail!("the program has exited without printing the mark {mark}"),
            None => Ok(()),
        }
    }
}

impl Supervisor {
    /// Ends only when nothing can be at work on a line any more, since that goes to a standby then.
    async fn run(&self, mut warden: Child, done: watch::Sender<Option<Place>>) -> Result<()> {
        let mut answering = pin!(self.take_marks(warden.stdout.take().expect("it is piped"), done).fuse());
        let mut watching = pin!(self.watch_for_stops(Pid::from_child(&warden)));
        let mut outcome = tokio::select! {
            never = &mut watching => match never {},
            Err(error) = &mut answering => Err(error),
            exit = await_exit(&mut warden) => exit,
            error = self.await_overdue(), if self.has_time_limit => Err(error),
        };
        self.ledger.end();
        if outcome.is_ok() && !answering.is_terminated() {
            outcome = timeout(LAST_ANSWER_WAIT_MAX, &mut answering).await.unwrap_or(Ok(()));
        }
        // What the finished commands of a program have left running is theirs to keep.
        let has_exited = warden.try_wait().is_ok_and(|status| status.is_some_and(|it| it.code().is_some()));
        // Without a lease, lines wait in the pipe or the program's buffer. Only its code tells that it has not begun them.
        let has_left_in_order = !self.is_exclusive && outcome.is_ok() && self.signal.borrow().is_some();
        if !has_exited || !has_left_in_order && self.ledger.ask(Ledger::may_be_working) {
            tokio::select! {
                never = &mut watching => match never {},
                () = self.kill(&mut warden) => {}
                // What it has done by then must not go to a standby.
                never = (&mut answering).then(|_| std::future::pending::<Infallible>()) => match never {},
            }
            if !answering.is_terminated() {
                timeout(LAST_ANSWER_WAIT_MAX, answering).await.ok();
            }
        }
        outcome
    }

    async fn take_marks(&self, output: ChildStdout, done: watch::Sender<Option<Place>>) -> Result<()> {
        let (mut output, mut line) = (BufReader::new(pipe::Receiver::from_owned_fd(output.into())?), Vec::new());
        while (&mut output).take(ANSWER_BYTES_MAX).read_until(b'\n', &mut line).await? > 0 {
            let mark = String::from_utf8_lossy(line.trim_ascii()).into_owned();
            if !mark.is_empty() {
                let words =
                    "which is not the mark of a line that it has in hand; other output belongs on standard error";
                let is_owed = self.ledger.announce(|ledger| ledger.handle_mark(BootTime::now(), &mark));
                ensure!(is_owed, "the program has printed {mark:?}, {words}");
                done.send_replace(Some(mark.parse()?));
            }
            line.clear();
        }
        self.ledger.end();
        Ok(())
    }

    async fn await_overdue(&self) -> anyhow::Error {
        while !self.ledger.ask(|ledger| ledger.is_overdue(BootTime::now())) {
            sleep(LIMIT_CHECK_GAP).await;
        }
        let deed = self.ledger.ask(|ledger| ledger.first_open().map(|mark| format!("printed the mark {mark}")));
        anyhow!("the program has not {} within `--time-limit`", deed.as_deref().unwrap_or("gone on"))
    }

    /// A command in hand may be with any of the warden's descendants, so all must be stopped then, for two looks.
    async fn watch_for_stops(&self, warden: Pid) -> Infallible {
        let (mut was_stopped, mut last_look) = (false, None);
        loop {
            sleep(STOP_CHECK_GAP).await;
            let is_late = self.ledger.ask(|ledger| ledger.delay(BootTime::now()) > STOP_CHECK_GAP / 2);
            let (children, is_wholly) =
                (is_late.then(|| children_of(warden)), self.ledger.ask(Ledger::has_line_in_hand));
            let seems_stopped = children.is_some_and(|children| match is_wholly {
                true => !children.is_empty() && children.iter().all(|&child| is_stopped(child)),
                false => children.first().is_some_and(|&program| is_intake_stopped(program, self.input_inode)),
            });
            let look = seems_stopped.then(|| self.family.activity_of_stopped()).filter(|it| !it.is_empty());
            let is_stopped = std::mem::replace(&mut last_look, look) == last_look && last_look.is_some();
            self.ledger.announce(|ledger| ledger.handle_look(is_stopped));
            if std::mem::replace(&mut was_stopped, is_stopped) != is_stopped {
                say(match is_stopped {
                    true if self.ledger.ask(Ledger::makes_way) => "the program is stopped, so a standby may take over",
                    true => "the program is stopped",
                    false => "the program goes on",
                });
            }
        }
    }

    /// The warden is left to exit by itself, since it may have the terminal to give back.
    async fn kill(&self, warden: &mut Child) {
        let (began_at, mut hint) = (Instant::now(), Some("the program cannot be killed, so the read waits for it"));
        loop {
            let spared = matches!(warden.try_wait(), Ok(None)).then(|| Pid::from_child(warden));
            spared.inspect(|&it| _ = kill_process(it, rustix::process::Signal::CONT));
            if self.family.sweep(spared) && spared.is_none() {
                return;
            }
            if began_at.elapsed() > DEATH_WAIT_MAX {
                if !self.ledger.ask(Ledger::may_be_working) {
                    return say("the program cannot be killed, but has no line in hand");
                }
                hint.take().inspect(|hint| say(hint));
            }
            sleep(SWEEP_GAP.max(began_at.elapsed() / 20).min(STOP_CHECK_GAP)).await;
        }
    }
}

async fn await_exit(warden: &mut Child) -> Result<()> {
    // The id stays taken, since this wait may be dropped.
    let id = Pid::from_child(warden);
    spawn_blocking(move || waitid(WaitId::Pid(id), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).map(drop)).await??;
    let status = warden.wait()?;
    ensure!(status.code().is_some(), "the process that ends the program with this one has died ({status})");
    ensure!(status.success(), "the program has failed ({status})");
    Ok(())
}

/// Each confirmation takes a sync, so it is of the latest mark only.
async fn confirm(
    channel: Channel,
    reader: String,
    is_exclusive: bool,
    mut done: watch::Receiver<Option<Place>>,
) -> Result<()> {
    // The last client repeats its confirmation while the next mark is awaited.
    let (mut _last, mut outcome) = (None, Ok(()));
    let opening = done.borrow().as_ref().map(|it| it.position);
    done.mark_changed();
    while done.changed().await.is_ok() {
        let Some(Place { position, mark, token }) = done.borrow_and_update().clone() else { continue };
        let request = ReadRequest {
            reader: reader.clone(),
            // What was done before this run may be confirmed even while another holds the lease.
            exclusive: is_exclusive && token.is_none() && opening == Some(position),
            done_through: opening,
            after: mark,
            fencing_token: token.unwrap_or_default(),
            ..ReadRequest::default()
        };
        let mut client = Reader::new(channel.clone(), request);
        let context = || format!("position {position} is not confirmed");
        match client.confirm(&reader, position).await {
            Ok(()) => (_last, outcome) = (Some(client), Ok(())),
            // The read is a standby again, and may get another turn.
            Err(status) if status.code() == Code::Aborted => {
                outcome = Err(refused(status)).with_context(context).inspect_err(|error| say(&format!("{error:#}")));
            }
            Err(status) => return Err(refused(status)).with_context(context),
        }
    }
    outcome
}

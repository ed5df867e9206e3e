//! The program of `--exec`, which reads lines and prints the mark of each that it has carried out.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{OptionFuture, maybe_done};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use rustix::stdio::dup2_stdout;
use scree_api::v1::ReadRequest;
use scree_api::{Channel, LEASE, Reader};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use tonic::Code;

use super::signals::{catch, end_by};
use super::warden::Warden;
use super::{Read, refused};
use crate::cli::place::Place;
use crate::cli::say;

/// The lines that a program may have without an answer, if they cannot go out of date. Further ones wait.
pub const UNANSWERED_MAX: usize = 1 << 16;
/// Any mark is far shorter.
const ANSWER_BYTES_MAX: u64 = 1 << 10;
const LIMIT_CHECK_GAP: Duration = Duration::from_millis(20);
/// Something that the program has started may keep its output open for good.
const LAST_ANSWER_WAIT_MAX: Duration = Duration::from_millis(500);

pub struct Program {
    answers: Answers,
    /// It has the runtime's other thread, and so goes on while a line waits for room.
    supervision: JoinHandle<Result<()>>,
}

/// What the program owes.
#[derive(Clone, Default)]
pub struct Answers(watch::Sender<Debt>);

#[derive(Default)]
struct Debt {
    marks: VecDeque<String>,
    /// Whether a message waits for the program, or the read for its exit.
    is_awaited: bool,
    /// When the program last answered, or last had nothing to do.
    since: Option<Instant>,
    is_over: bool,
    /// The one that has ended the read.
    signal: Option<Signal>,
}

impl Debt {
    fn is_due(&self) -> bool {
        self.is_awaited || !self.marks.is_empty()
    }
}

impl Program {
    /// Its input becomes this process's standard output.
    pub fn start(options: &Read, channel: Channel) -> Result<Program> {
        let ((input, output), mut command) = (io::pipe()?, Command::new(&options.exec[0]));
        // In a group of its own, whatever it has started can be killed with it.
        command.args(&options.exec[1..]).stdin(input).stdout(Stdio::piped()).process_group(0);
        let child = command.spawn().with_context(|| format!("cannot run {:?}", options.exec[0]))?;
        dup2_stdout(output)?;
        // The last run may have ended before it had confirmed what this one goes on after.
        let opening = options.after.clone().filter(|it| it.mark.is_some()).map(|it| Place { token: None, ..it });
        let (answers, (done, to_confirm)) = (Answers::default(), watch::channel(opening));
        let group =
            child.id().and_then(|id| id.try_into().ok()).map(Pid::from_raw).expect("it has not been waited for");
        let warden = Warden::start(group).context("cannot start the process that ends the program with this one")?;
        // No signal reaches that group by itself. The lease lasts until the exit, or a standby would work beside it.
        let debt = answers.clone();
        catch(move |signal| {
            debt.0.send_modify(|debt| (debt.signal, debt.is_over) = (Some(signal), true));
            killpg(group, signal).and_then(|()| killpg(group, Signal::SIGCONT)).ok();
        })?;
        let (debt, reader, time_limit) = (answers.clone(), options.reader.clone(), options.time_limit);
        let supervision = tokio::spawn(async move {
            let work = async {
                let outcome = supervise(child, group, &debt, done, time_limit).await;
                drop(warden);
                debt.end();
                outcome
            };
            let confirmations = async {
                let outcome = OptionFuture::from(reader.map(|reader| confirm(channel, reader, to_confirm))).await;
                outcome.unwrap_or(Ok(())).inspect_err(|_| debt.end())
            };
            let (mut work, mut confirmations) = (pin!(work), pin!(maybe_done(confirmations)));
            let work = tokio::select! {
                work = &mut work => work,
                () = &mut confirmations => work.await,
            };
            // The receiver may be away for good, and a signal has to end the read all the same.
            let signalled = async {
                debt.await_signal().await;
                sleep(LEASE).await;
            };
            tokio::select! {
                () = &mut confirmations => {}
                () = signalled => {}
            }
            work.and(confirmations.take_output().context("the program's last mark is not confirmed")?)
        });
        Ok(Program { answers, supervision })
    }

    pub fn answers(&self) -> Answers {
        self.answers.clone()
    }

    /// Waits until it has exited, and its answers are confirmed. Its input must be closed.
    pub async fn finish(self) -> Result<()> {
        self.answers.set_awaited(true);
        let outcome = self.supervision.await?;
        let signal = self.answers.0.borrow().signal;
        if let Some(signal) = signal {
            outcome.as_ref().inspect_err(|error| say(&format!("{error:#}"))).ok();
            end_by(signal)?;
        }
        outcome?;
        match self.answers.0.borrow().marks.front() {
            Some(mark) => bail!("the program has exited without printing the mark {mark}"),
            None => Ok(()),
        }
    }
}

impl Answers {
    pub fn owed(&self) -> usize {
        self.0.borrow().marks.len()
    }

    pub fn first_owed(&self) -> Option<Place> {
        self.0.borrow().marks.front()?.parse().ok()
    }

    /// Whether the program is to get no more lines.
    pub fn is_over(&self) -> bool {
        self.0.borrow().is_over
    }

    /// Before their lines are printed.
    pub fn expect(&self, marks: Vec<String>) {
        self.change(|debt| debt.marks.extend(marks));
    }

    /// The time limit also runs while a message waits behind a heartbeat, or is taken back and offered again.
    pub fn set_awaited(&self, is_awaited: bool) {
        self.change(|debt| debt.is_awaited = is_awaited);
    }

    /// Wakes nobody.
    fn change(&self, change: impl FnOnce(&mut Debt)) {
        self.0.send_if_modified(|debt| {
            debt.since = debt.since.filter(|_| debt.is_due()).or_else(|| Some(Instant::now()));
            change(debt);
            false
        });
    }

    /// The last lines have been taken back.
    pub fn forget(&self, count: usize) {
        self.0.send_modify(|debt| debt.marks.truncate(debt.marks.len().saturating_sub(count)));
    }

    pub async fn await_fewer_than(&self, count: usize) {
        self.0.subscribe().wait_for(|debt| debt.is_over || debt.marks.len() < count).await.ok();
    }

    /// A mark answers for the lines before it too. Says whether it was owed.
    fn settle(&self, mark: &str) -> bool {
        self.0.send_if_modified(|debt| {
            let Some(index) = debt.marks.iter().position(|owed| owed == mark) else { return false };
            debt.marks.drain(..=index);
            debt.since = Some(Instant::now());
            true
        })
    }

    fn end(&self) {
        self.0.send_modify(|debt| debt.is_over = true);
    }

    async fn await_signal(&self) {
        self.0.subscribe().wait_for(|debt| debt.signal.is_some()).await.ok();
    }

    /// Says what the program has not done for that long.
    async fn await_overdue(&self, limit: Duration) -> String {
        loop {
            sleep(LIMIT_CHECK_GAP).await;
            let debt = self.0.borrow();
            if debt.is_due() && debt.since.is_some_and(|it| it.elapsed() > limit) {
                return debt.marks.front().map_or("gone on".into(), |mark| format!("printed the mark {mark}"));
            }
        }
    }
}

async fn supervise(
    mut child: Child,
    group: Pid,
    answers: &Answers,
    done: watch::Sender<Option<Place>>,
    limit: Option<Duration>,
) -> Result<()> {
    let mut output = BufReader::new(child.stdout.take().expect("it is piped"));
    let mut answering = pin!(async {
        let mut line = Vec::new();
        while (&mut output).take(ANSWER_BYTES_MAX).read_until(b'\n', &mut line).await? > 0 {
            let mark = String::from_utf8_lossy(line.trim_ascii()).into_owned();
            if !mark.is_empty() {
                let words =
                    "which is not the mark of a line that it has in hand; other output belongs on standard error";
                ensure!(answers.settle(&mark), "the program has printed {mark:?}, {words}");
                done.send_replace(Some(mark.parse()?));
            }
            line.clear();
        }
        answers.end();
        Ok(())
    });
    let work = async {
        let status = tokio::select! {
            answered = &mut answering => answered.map(|()| child.wait())?.await?,
            status = child.wait() => timeout(LAST_ANSWER_WAIT_MAX, answering).await.unwrap_or(Ok(())).and(Ok(status?))?,
        };
        ensure!(status.success(), "the program has failed ({status})");
        Ok(())
    };
    let outcome = tokio::select! {
        outcome = work => outcome,
        Some(deed) = OptionFuture::from(limit.map(|limit| answers.await_overdue(limit))) => {
            Err(anyhow::anyhow!("the program has not {deed} within `--time-limit`, and is killed"))
        }
    };
    // Whatever it has started may still be at work on a line that goes to a standby now.
    if outcome.is_err() || answers.owed() > 0 {
        killpg(group, Signal::SIGKILL).ok();
    }
    outcome
}

/// Each confirmation takes a sync, so it is of the latest mark only.
async fn confirm(channel: Channel, reader: String, mut done: watch::Receiver<Option<Place>>) -> Result<()> {
    // The last client repeats its confirmation while the next mark is awaited.
    let (mut _last, mut outcome) = (None, Ok(()));
    let opening = done.borrow().as_ref().map(|it| it.position);
    done.mark_changed();
    while done.changed().await.is_ok() {
        let Some(Place { position, mark, token }) = done.borrow_and_update().clone() else { continue };
        let request = ReadRequest {
            reader: reader.clone(),
            // What was done before this run may be confirmed even while another holds the lease.
            exclusive: token.is_none() && opening == Some(position),
            done_through: Some(position),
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

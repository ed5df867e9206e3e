//! `scree send`

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use scree_api::{Draft, PAYLOAD_BYTES_MAX, Producer, ProducerError, Progress, Ticket, dated_name};
use signal_hook::consts::{SIGINT, SIGTERM};
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::arrivals::Arrivals;
use super::lines::{Line, Lines};
use super::scope::stream_name;
use super::tls::TlsOptions;
use super::{say, values};

/// Once the sender has answered, input is read as it comes. Only this much may wait.
const READ_AHEAD_LINES_MAX: usize = 64 << 10;
static READ_AHEAD_BYTES: Semaphore = Semaphore::const_new(16 << 20);

/// An error is the last.
type Drafted = Result<(Draft, SemaphorePermit<'static>)>;

#[derive(clap::Args)]
pub struct Send {
    /// The sender's API
    #[arg(long, default_value = "127.0.0.1:7400")]
    to: String,
    /// The stream, which that site must send
    #[arg(long, value_name = "NAME", value_parser = stream_name, default_value = scree_stream::MAIN)]
    stream: String,
    // It gains messages that hold any bytes. It is off because a command is usually a line; turn it on for binary
    // payloads. Nothing was measured, and it has no journal entry.
    /// Each line of input is the path of a file, which is sent as one message
    #[arg(long)]
    files: bool,
    // It gains input that lacks its last newline. It is off because half a command could be sent; turn it on only for
    // input that is known to be whole. Nothing was measured, and it has no journal entry.
    /// Send a last line that has no newline too. Without this it is an error, since the line may have been cut off
    #[arg(long)]
    unterminated: bool,
    /// The start of the producer's name. The rest is random, so that no run is taken for a repeat of another
    #[arg(long, default_value = "send")]
    label: String,
    /// Finish a run that failed. Give it the same input again: what the sender already has is compared, and skipped
    #[arg(long, value_name = "PRODUCER", conflicts_with = "label", allow_hyphen_values = true, value_parser = values::name)]
    resume: Option<String>,
    /// Give each message a deadline, this long after its line entered the input. Readers are not to act on it later
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds)]
    valid_for: Option<Duration>,
    /// Give each message this key
    #[arg(long)]
    message_key: Option<String>,
    /// Give each message this header. Repeat it for more
    #[arg(long, value_name = "NAME=VALUE", value_parser = header)]
    header: Vec<(String, String)>,
    // It gains each message's place in the stream. It is off so that the command prints nothing; turn it on to keep a
    // record. Nothing was measured. See journal/control-room.md.
    /// Print each message's position once it is saved, or `unknown` for a repeat of one that the sender has pruned
    #[arg(long)]
    positions: bool,
    /// Write the receipt for the last message to this file
    #[arg(long)]
    receipt: Option<PathBuf>,
    /// Give up when messages have waited this long and none was saved
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    patience: u32,
    #[command(flatten)]
    tls: TlsOptions,
}

#[derive(Debug, thiserror::Error)]
#[error("this machine's clock is behind the names that the stream has forgotten")]
struct Outdated;

impl Send {
    pub async fn run(self) -> Result<()> {
        let arrivals = Arrivals::new();
        tokio::select! {
            biased;
            never = arrivals.watch(), if self.valid_for.is_some() => match never {},
            outcome = self.run_with(&arrivals) => outcome,
        }
    }

    async fn run_with(&self, arrivals: &Arrivals) -> Result<()> {
        let name = self.resume.clone().unwrap_or_else(|| dated_name(&self.label));
        match self.run_as(&name, arrivals).await {
            Err(error) if error.is::<Outdated>() => {
                say(&format!("{Outdated}, so this run takes a name that is kept for good"));
                self.run_as(&name.replace('@', "-"), arrivals).await
            }
            outcome => outcome,
        }
    }

    async fn run_as(&self, name: &str, arrivals: &Arrivals) -> Result<()> {
        let channel = self.tls.connect(&self.to, &self.stream).await?;
        let patience = Duration::from_secs(self.patience.into());
        let producer = match self.resume {
            Some(_) => Producer::resume_with_patience(channel, name.to_owned(), Default::default(), patience),
            None => Producer::start(channel, name.to_owned()),
        };
        let (progress, mut interrupts, mut terminations) = (producer.progress(), catch(SIGINT)?, catch(SIGTERM)?);
        // The producer bounds the tickets that have no answer.
        let (tickets, issued) = mpsc::unbounded_channel();
        // An output that blocks must not keep the signals from being heard.
        let printing = spawn_blocking(|| Handle::current().block_on(print_positions(issued)));
        let outcome = tokio::select! {
            (outcome, printed) = async { tokio::join!(self.submit(producer, name, arrivals, tickets), printing) } => {
                outcome.and(printed?)
            }
            stall = stall(progress.clone(), patience) => Err(stall),
            _ = interrupts.read_u8() => Err(anyhow!("interrupted")),
            _ = terminations.read_u8() => Err(anyhow!("terminated")),
        };
        let Progress { given, skipped, saved_through, receipt, .. } = progress.borrow().clone();
        if let Err(error) = outcome {
            let saved = format!("only {saved_through} messages are known to be saved");
            return Err(match error.downcast_ref() {
                Some(ProducerError::Forgotten(_)) if skipped.is_none() && self.resume.is_none() => Outdated.into(),
                Some(ProducerError::Forgotten(_) | ProducerError::Conflict(_) | ProducerError::Unverifiable(_)) => {
                    error.context(saved)
                }
                _ => error.context(format!("{saved}; to go on, repeat with {}", resume_hint(name))),
            });
        }
        let saved = format!("saved {given} message{} as {name}", if given == 1 { "" } else { "s" });
        match skipped.unwrap_or(0).min(given) {
            0 => say(&saved),
            skipped => say(&format!("{saved}; skipped the first {skipped}, which the sender had")),
        }
        match &self.receipt {
            Some(path) => scree_node::output::write_synced(path, &receipt).with_context(|| {
                format!("cannot write {}; for the receipt, repeat with {}", path.display(), resume_hint(name))
            }),
            None => Ok(()),
        }
    }

    /// What precedes a bad line is still saved, so that the count in the error is exact.
    async fn submit(
        &self,
        producer: Producer,
        name: &str,
        arrivals: &Arrivals,
        tickets: mpsc::UnboundedSender<Ticket>,
    ) -> Result<()> {
        // No input is used up for a name that the sender refuses.
        let mut progress = producer.progress();
        let is_answered = progress.wait_for(|progress| progress.skipped.is_some()).await.is_ok();
        if is_answered && self.resume.is_none() {
            // Before anything is sent, since not every end of a process leaves it time for last words.
            say(&format!("sending; if this run is cut short, repeat it with {}", resume_hint(name)));
        }
        let (drafts, input) = mpsc::channel(READ_AHEAD_LINES_MAX);
        let fed = tokio::select! {
            fed = self.feed(&producer, input, tickets), if is_answered => fed,
            never = self.read_ahead(arrivals, drafts), if is_answered => never,
            // The producer has failed, however quiet the input is.
            _ = progress.wait_for(|_| false) => Ok(()),
        };
        producer.finish().await?;
        fed
    }

    /// It never ends.
    async fn read_ahead(&self, arrivals: &Arrivals, drafts: mpsc::Sender<Drafted>) -> Result<()> {
        let mut lines = Lines::of_stdin();
        while let Some(next) = self.next_draft(&mut lines, arrivals).await.with_context(|| lines.place()).transpose() {
            let is_last = next.is_err();
            if drafts.send(next).await.is_err() || is_last {
                break;
            }
        }
        drop(drafts);
        std::future::pending().await
    }

    async fn feed(
        &self,
        producer: &Producer,
        mut input: mpsc::Receiver<Drafted>,
        tickets: mpsc::UnboundedSender<Ticket>,
    ) -> Result<()> {
        while let Some((draft, _room)) = input.recv().await.transpose()? {
            if self.positions {
                // If printing has failed, that is reported at the end.
                tickets.send(producer.submit(draft).await?).ok();
            } else {
                producer.send_draft(draft).await?;
            }
        }
        Ok(())
    }

    fn draft(&self, payload: Vec<u8>, given_at: SystemTime) -> Draft {
        let deadline = self.valid_for.and_then(|span| given_at.checked_add(span));
        let draft = deadline.into_iter().fold(Draft::new(payload), Draft::deadline);
        let draft = self.message_key.iter().cloned().fold(draft, Draft::key);
        self.header.iter().cloned().fold(draft, |draft, (name, value)| draft.header(name, value))
    }

    async fn next_draft(
        &self,
        lines: &mut Lines,
        arrivals: &Arrivals,
    ) -> Result<Option<(Draft, SemaphorePermit<'static>)>> {
        let Some(Line { bytes, is_whole }) = lines.next().await? else { return Ok(None) };
        ensure!(
            is_whole || self.unterminated,
            "it has no newline and may have been cut off, so it was left out; `--unterminated` sends such a line"
        );
        let payload = if self.files { read_file(Path::new(OsStr::from_bytes(&bytes))).await? } else { bytes };
        let draft = self.draft(payload, arrivals.time_of(lines.bytes, lines.read_bytes()));
        let room = READ_AHEAD_BYTES.acquire_many(draft.bytes() as u32).await?;
        Ok(Some((draft, room)))
    }
}

/// If a shell changed the name, all would be sent again under another.
fn resume_hint(name: &str) -> String {
    format!("`--resume {}`", shlex::try_quote(name).expect("no argument holds a NUL"))
}

fn header(text: &str) -> Result<(String, String)> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).context("expected NAME=VALUE")
}

/// It ends early if the producer fails.
async fn print_positions(mut tickets: mpsc::UnboundedReceiver<Ticket>) -> Result<()> {
    while let Some(ticket) = tickets.recv().await
        && let Ok(saved) = ticket.saved().await
    {
        outln!("{}", saved.position.map_or("unknown".to_owned(), |position| position.to_string()))?;
    }
    Ok(())
}

/// Reads no more than it takes to tell that the file is too long.
async fn read_file(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let read =
        async { tokio::fs::File::open(path).await?.take(PAYLOAD_BYTES_MAX as u64 + 1).read_to_end(&mut bytes).await };
    read.await.with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(bytes.len() <= PAYLOAD_BYTES_MAX, "a message may have at most {PAYLOAD_BYTES_MAX} bytes");
    Ok(bytes)
}

/// Resolves once the producer has been waiting for the sender for `patience`, with nothing saved or compared.
async fn stall(mut progress: watch::Receiver<Progress>, patience: Duration) -> anyhow::Error {
    let waiting = |progress: &Progress| {
        progress.given > progress.saved_through || progress.skipped.is_none() || progress.first_unanswered.is_some()
    };
    let counts = |progress: &Progress| (progress.saved_through, progress.passed_through, progress.first_unanswered);
    while let Ok(before) = progress.wait_for(waiting).await.map(|progress| counts(&progress)) {
        let moved = progress.wait_for(|progress| counts(progress) != before || !waiting(progress));
        match timeout(patience, moved).await.map(|moved| moved.is_ok()) {
            Ok(true) => {}
            Ok(false) => break,
            Err(_) => {
                let obstacle = progress.borrow().obstacle.clone();
                return anyhow!(
                    "gave up after {patience:?}: {}",
                    obstacle.as_deref().unwrap_or("no receipt came back")
                );
            }
        }
    }
    std::future::pending().await
}

/// Gives a byte for each such signal, which no longer ends the process.
fn catch(signal: i32) -> Result<UnixStream> {
    let (news, handler) = UnixStream::pair()?;
    signal_hook::low_level::pipe::register(signal, handler.into_std()?)?;
    Ok(news)
}

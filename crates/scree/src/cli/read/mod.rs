//! `scree read`

mod beginning;
mod claim;
mod delivery;
mod ends;
mod family;
mod format;
mod ledger;
mod lifeline;
mod pipe;
mod program;
mod sentry;
mod shared;
mod signals;
mod terminal;
mod warden;
mod withdrawal;

use std::ffi::OsString;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use scree_api::v1::ReadRequest;
use scree_api::{HEARTBEAT_MS, Reader};
use tonic::Status;

use self::beginning::Beginning;
use self::delivery::{Delivery, tend_lease};
use self::ledger::{Ledger, Terms};
use self::pipe::Output;
use self::program::Program;
pub use self::sentry::Guard;
use self::shared::SharedLedger;
pub use self::warden::Ward;
use super::place::Place;
use super::scope::stream_name;
use super::tls::TlsOptions;
use super::{values, whole_lines};

/// A wait this long is worth an explanation.
const HINT_AFTER: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Read {
    /// The receiver's API
    #[arg(long, default_value = "127.0.0.1:7401")]
    at: String,
    /// The stream, which that site must receive
    #[arg(long, value_name = "NAME", value_parser = stream_name, default_value = scree_stream::MAIN)]
    stream: String,
    /// The first position to print, or `oldest`, `now`, or a time such as 2027-01-09T14:30:00Z. With `--as`, the last
    /// three skip nothing that is unconfirmed
    #[arg(long, value_name = "START", default_value = "1")]
    from: Beginning,
    /// Go on after this position. Given as `--marks` prints it, the read is refused unless the stream has that message
    #[arg(long, value_name = "MARK", conflicts_with = "from")]
    after: Option<Place>,
    // It gains new messages as they come. It is off so that the command ends; turn it on for a consumer that runs for
    // good. Nothing was measured, and it has no journal entry.
    /// Wait for new messages instead of stopping at the end
    #[arg(long, short)]
    follow: bool,
    // It gains a read that needs no sender; the time that it saves was not measured. It is off because an old disk then
    // passes its end off as the end of the stream. Turn it on when the sender's site is gone. See
    // journal/restart-time.md and journal/bugs/s7-allow-behind-at-a-hole.md.
    /// Read what a restarted receiver has, without waiting until it has heard from the sender
    #[arg(long)]
    allow_behind: bool,
    // It gains each message's origin, and one line for any payload. It is off so that a pipe gets the payloads as they
    // were sent; turn it on for payloads that may hold line breaks. Nothing was measured. See
    // journal/bugs/w10-one-message-as-two.md.
    /// Print position, producer, seq and the escaped payload, separated by tabs. A fifth field marks a stale message
    #[arg(long, short)]
    long: bool,
    // It gains a place to resume from that another history cannot pass for. It is off because the consumer must parse
    // it; turn it on for any that resumes or confirms. Nothing was measured. See
    // journal/bugs/w8-reader-in-another-history.md.
    /// Like `--long`, with each position as POSITION:DIGEST, for `--after` and `scree confirm`
    #[arg(long, group = "marked")]
    marks: bool,
    // It gains times, keys and headers. It is off because the consumer must parse it; turn it on for one that needs
    // those. Nothing was measured. journal/control-room.md is about this and the next three.
    /// Print all that is known of each message, as one line of JSON
    #[arg(long, group = "marked", conflicts_with = "long")]
    json: bool,
    /// Take a message for stale if it was accepted longer ago, as one is whose deadline has passed
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds)]
    max_age: Option<Duration>,
    // It gains word of a dead sender within 2 s. It is off because the ends then exchange four statuses a second while
    // the stream is idle; turn it on where silence must not pass for calm.
    /// Say when the sender falls silent. With `--json`, print each heartbeat
    #[arg(long, requires = "follow")]
    heartbeats: bool,
    // It gains one active consumer among several. It is off because it skips what the name has confirmed; turn it on
    // for a consumer that has a standby.
    /// Wait until no other reads under this name, and go on after what that has confirmed. Marks end in a fencing token.
    /// It needs `--exec`
    #[arg(long, requires_all = ["reader", "marked"], conflicts_with = "allow_behind")]
    exclusive: bool,
    /// Read as this named reader, and so not while it is refused. Only `--exec` and `scree confirm` confirm
    #[arg(long = "as", value_name = "READER", value_parser = values::name)]
    reader: Option<String>,
    // It gains throughput, and whole bursts for a program that reads in cycles. It is off because a line that a program
    // has read cannot be taken back; turn it on for one that acts at once on all that it reads. See
    // journal/answering-for-each-line.md, which is also about the next two.
    /// The program acts at once on up to so many lines. Otherwise it gets those that can go out of date singly
    #[arg(long, value_name = "LINES", value_parser = clap::value_parser!(u16).range(1..))]
    batch: Option<u16>,
    /// Kill the program and fail if it keeps the read waiting for so long, so that a standby takes over
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds, requires = "exec")]
    time_limit: Option<Duration>,
    /// Run this program, with all further words as its arguments, and give it the lines. It prints the mark of each
    /// when that is done, which `--as` then confirms
    #[arg(long, value_name = "PROGRAM", num_args = 1.., allow_hyphen_values = true, requires = "marked")]
    exec: Vec<OsString>,
    #[command(flatten)]
    tls: TlsOptions,
}

impl Read {
    pub async fn run(self) -> Result<()> {
        ensure!(
            !self.exclusive || !self.exec.is_empty(),
            "`--exclusive` needs `--exec`, since the read must know when its program is done with a command. In place of \
             `scree read ... | PROGRAM | scree confirm ...`, run `scree read ... --exec PROGRAM`"
        );
        let first = if let Beginning::Position(position) = self.from { position.get() } else { 1 };
        let request = ReadRequest {
            from_position: self.after.as_ref().map_or(first, |after| after.position.saturating_add(1)),
            after: self.after.clone().and_then(|after| after.mark),
            allow_behind: self.allow_behind,
            stop_at_end: !self.follow,
            reader: self.reader.clone().unwrap_or_default(),
            heartbeat_ms: if self.heartbeats { HEARTBEAT_MS } else { 0 },
            exclusive: self.exclusive,
            ..ReadRequest::default()
        };
        let input = (!self.exec.is_empty()).then(Program::open_input).transpose()?;
        whole_lines::check_start()?;
        signals::start_log()?;
        let channel = self.tls.connect(&self.at, &self.stream).await?;
        let mut output = Output::of_stdout(input.is_some())?;
        if self.is_all_paced() || self.max_age.is_some() {
            output.check_withdrawal()?;
        }
        // It renews the lease until it is dropped, and so until the program is done.
        let mut reader = Reader::new(channel.clone(), request);
        if let Beginning::Located(start) = self.from {
            reader = reader.starting(start);
        }
        let ledger = SharedLedger::new(Ledger::new(Terms {
            batch: self.batch(),
            takes_marks: input.is_some(),
            is_exclusive: self.exclusive,
            time_limit: self.time_limit,
        }));
        let delivery = Delivery::new(&self, &mut reader, &mut output, ledger.clone())?;
        let program = input.map(|input| Program::start(&self, channel, input, ledger.clone())).transpose()?;
        let delivered = delivery.run().await;
        output.close()?;
        let Some(program) = program else { return delivered.map(drop) };
        let finished = tokio::select! {
            finished = program.finish() => finished,
            never = tend_lease(&ledger, &mut reader) => match never {},
        };
        match (finished, delivered) {
            (Ok(()), Ok(false)) => Err(anyhow!("the program has exited before the end of its input")),
            (finished, delivered) => both(finished, delivered.map(drop)),
        }
    }

    fn batch(&self) -> usize {
        self.batch.map_or(1, usize::from)
    }

    /// Whether even a message that cannot expire must not wait in a program's buffer. It would outlast the lease, or
    /// hold up the heartbeats.
    fn is_all_paced(&self) -> bool {
        self.exclusive || self.heartbeats && self.json
    }
}

/// Either failure may be the one that names the remedy.
fn both(first: Result<()>, second: Result<()>) -> Result<()> {
    match (first, second) {
        (Err(first), Err(second)) => Err(anyhow!("{first:#}\nalso, {second:#}")),
        (first, second) => first.and(second),
    }
}

pub fn refused(status: Status) -> anyhow::Error {
    anyhow!("the receiver refused: {}", scree_api::reason(&status))
}

//! `scree read`

use std::io::{self, ErrorKind, Write};
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::FutureExt;
use scree_api::v1::{Heartbeat, Message, ReadRequest};
use scree_api::{Event, HEARTBEAT_MS, Reader};
use tonic::Status;

use super::pace::{self, Pace, Portion};
use super::place::Place;
use super::tls::TlsOptions;
use super::{json_lines, say, values, whole_lines};

/// A silence this long, before the end, is worth an explanation.
const HINT_AFTER: Duration = Duration::from_secs(3);
const HEARTBEAT_WAIT_MAX: Duration = Duration::from_secs(2);
/// Where the output is no pipe, and so does not show what has been taken.
const JUDGED_AHEAD_MAX: Portion = Portion { bytes: 4 << 10, ..Portion::ALL };
/// Without `--follow`, a program that has read nothing by then may be waiting for the exit.
const FIRST_READ_WAIT_MAX: Duration = Duration::from_secs(1);

/// All that the usual ways of splitting text into lines take for the end of one.
const LINE_BREAKS: [char; 10] = ['\n', '\r', '\x0b', '\x0c', '\x1c', '\x1d', '\x1e', '\u{85}', '\u{2028}', '\u{2029}'];

#[derive(clap::Args)]
pub struct Read {
    /// The receiver's API
    #[arg(long, default_value = "127.0.0.1:7401")]
    at: String,
    /// The first position to print
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    from: u64,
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
    /// Wait until no other reads under this name, and go on after what that has confirmed. Marks end in a fencing token
    #[arg(long, requires_all = ["reader", "marked"], conflicts_with = "allow_behind")]
    exclusive: bool,
    /// Read as this named reader, and so not while it is refused. Only `scree confirm` confirms
    #[arg(long = "as", value_name = "READER", value_parser = values::name)]
    reader: Option<String>,
    #[command(flatten)]
    tls: TlsOptions,
}

impl Read {
    pub async fn run(self) -> Result<()> {
        let request = ReadRequest {
            from_position: self.after.as_ref().map_or(self.from, |after| after.position.saturating_add(1)),
            after: self.after.clone().and_then(|after| after.mark),
            allow_behind: self.allow_behind,
            stop_at_end: !self.follow,
            reader: self.reader.clone().unwrap_or_default(),
            heartbeat_ms: if self.heartbeats { HEARTBEAT_MS } else { 0 },
            exclusive: self.exclusive,
            ..ReadRequest::default()
        };
        whole_lines::check_start()?;
        let reader = Reader::new(self.tls.connect(&self.at).await?, request);
        tokio::select! {
            outcome = self.print_events(reader) => outcome,
            () = pace::await_close() => Ok(()),
        }
    }

    async fn print_events(&self, mut reader: Reader) -> Result<()> {
        let (mut pace, mut is_sender_alive) = (Pace::of_output(), true);
        let mut is_perishable = self.exclusive || self.max_age.is_some() || self.heartbeats && self.json;
        let mut ready = None;
        loop {
            let next = match ready.take() {
                Some(next) => next,
                None => self.next_event(&mut reader).await,
            };
            let Some(event) = next.map_err(refused)? else { break };
            let printed = match event {
                Event::Messages(mut messages) => {
                    let (mut lasting, mut most) = (messages.len(), Portion::ALL);
                    if is_perishable {
                        most = pace.as_ref().map_or(JUDGED_AHEAD_MAX, Pace::room);
                    } else if let Some(index) = messages.iter().position(has_deadline) {
                        (lasting, is_perishable) = (index, true);
                    }
                    self.print(&messages[..lasting], reader.fencing_token(), most).map(|(count, portion)| {
                        reader.hand_back(messages.split_off(count));
                        portion
                    })
                }
                Event::Heartbeat(heartbeat) => self.tell(&heartbeat, &mut is_sender_alive),
                Event::Lease { from_position, .. } => {
                    say(&format!("this is the active reader, from position {from_position}"));
                    continue;
                }
            };
            let portion = match printed {
                // As in `scree read | head`.
                Err(error) if error.kind() == ErrorKind::BrokenPipe => break,
                printed => printed?,
            };
            pace.iter_mut().for_each(|pace| pace.note_printed(portion));
            let Some(paced) = pace.as_mut().filter(|_| is_perishable) else { continue };
            // Live messages come in small batches, of which a portion may hold many.
            if self.follow && paced.has_room() {
                ready = reader.next_event().now_or_never();
            }
            if ready.is_some() {
                continue;
            }
            if !self.follow && !paced.await_taken(FIRST_READ_WAIT_MAX) && paced.may_await_exit() {
                pace = None;
                continue;
            }
            if self.exclusive && !paced.await_taken_unless_frozen() {
                say("the program behind this one is stopped, so a standby may take over");
                reader.stand_down();
            }
            paced.await_taken(Duration::MAX);
        }
        Ok(())
    }

    async fn next_event(&self, reader: &mut Reader) -> Result<Option<Event>, Status> {
        let (patience, hint) = match self {
            Read { heartbeats: true, .. } => (HEARTBEAT_WAIT_MAX, "no heartbeat has come from the receiver"),
            Read { exclusive: true, .. } if reader.fencing_token().is_none() => (HINT_AFTER, "standing by"),
            Read { follow: false, allow_behind: false, .. } => {
                (HINT_AFTER, "waiting for the receiver, which may be waiting for the sender; see --allow-behind")
            }
            _ => return reader.next_event().await,
        };
        match tokio::time::timeout(patience, reader.next_event()).await {
            Ok(event) => return event,
            Err(_) => say(hint),
        }
        reader.next_event().await
    }

    fn tell(&self, heartbeat: &Heartbeat, was_alive: &mut bool) -> io::Result<Portion> {
        let is_alive = heartbeat.is_sender_alive();
        if std::mem::replace(was_alive, is_alive) != is_alive {
            say(if is_alive { "the sender is heard again" } else { "the sender is dead or cut off" });
        }
        let line = if self.json { format!("{}\n", json_lines::of_heartbeat(heartbeat)) } else { String::new() };
        whole_lines::print(line.as_bytes()).map(|()| Portion { lines: self.json.into(), bytes: line.len() })
    }

    /// Ends with the line that reaches `most`. Gives how many messages it has dealt with, and what it has printed.
    fn print(&self, messages: &[Message], token: Option<&str>, most: Portion) -> io::Result<(usize, Portion)> {
        let (mut output, mut count, mut lines) = (Vec::new(), 0, 0);
        for message @ Message { position, producer, seq, payload, .. } in messages {
            if lines >= most.lines.max(1) || output.len() > most.bytes {
                break;
            }
            count += 1;
            let is_stale = message.is_stale(self.max_age);
            let place = |mark: Option<_>| Place { position: *position, mark, token: token.map(str::to_owned) };
            if self.json {
                write!(output, "{}", json_lines::of_message(message, &place(message.mark()), is_stale))?;
            } else if self.long || self.marks {
                let place = place(self.marks.then(|| message.mark()).flatten());
                write!(output, "{place}\t{}\t{seq}\t{}", producer.escape_debug(), payload.escape_ascii())?;
                output.write_all(if is_stale { b"\tstale" } else { b"" })?;
            } else if is_stale {
                say(&format!("the message at position {position} is stale, and is left out; `--long` prints it"));
                continue;
            } else if has_line_break(payload) {
                whole_lines::print(&output)?;
                let words = "has a line break, and would pass for two messages; `--long` prints it escaped";
                return Err(io::Error::other(format!("the message at position {position} {words}")));
            } else {
                output.write_all(payload)?;
            }
            output.write_all(b"\n")?;
            lines += 1;
        }
        whole_lines::print(&output).map(|()| (count, Portion { lines, bytes: output.len() }))
    }
}

fn has_deadline(message: &Message) -> bool {
    message.attributes.as_ref().is_some_and(|it| it.deadline_unix_us.is_some())
}

/// A last carriage return makes one break with the newline that follows it.
fn has_line_break(payload: &[u8]) -> bool {
    let line = payload.strip_suffix(b"\r").unwrap_or(payload);
    // Without a branch for each byte, since nearly all payloads are plain.
    let is_plain = line.iter().fold(true, |is_plain, byte| is_plain & (b' '..=b'~').contains(byte));
    !is_plain && line.utf8_chunks().any(|chunk| chunk.valid().contains(LINE_BREAKS))
}

pub fn refused(status: Status) -> anyhow::Error {
    anyhow!("the receiver refused: {}", scree_api::reason(&status))
}

//! Applies each command of the stream exactly once, however often it crashes.
//!
//! A command is `FEEDER CHANGE`, such as `north -5`, and moves that feeder's setpoint. Applying one twice, or not at
//! all, leaves the setpoint wrong for good. So the position is committed in the same transaction as the effect, and
//! each start reads on from the position that the database holds. The message's digest is kept with it, so that a
//! stream which has other messages at those positions refuses this consumer, and does not let it skip them.
//!
//! A command that comes too late is set aside. Of several consumers with `--exclusive`, one is active and the rest stand
//! by. The database keeps the highest fencing token, and so refuses one that wakes up after it has been displaced.

use std::fs::File;
use std::io::{Write, stderr, stdout};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use rusqlite::{Connection, ErrorCode, OptionalExtension, Transaction, TransactionBehavior};
use scree_api::v1::{Mark, Message, ReadRequest};
use scree_api::{Event, HEARTBEAT_MS, Reader, is_fenced, reason};

const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS applied (only INTEGER PRIMARY KEY, position INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS mark (only INTEGER PRIMARY KEY, position INTEGER NOT NULL, digest BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS setpoints (feeder TEXT PRIMARY KEY, value INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS rejected (position INTEGER PRIMARY KEY, payload BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS stale (position INTEGER PRIMARY KEY, payload BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS fence (only INTEGER PRIMARY KEY, token TEXT NOT NULL);
    INSERT OR IGNORE INTO fence VALUES (0, '');
    INSERT OR IGNORE INTO applied VALUES (0, 0);";

/// Applies each command of the stream to a SQLite database, exactly once.
#[derive(Parser)]
struct Arguments {
    /// The receiver's API
    #[arg(long, default_value = "127.0.0.1:7401")]
    at: String,
    #[arg(long)]
    database: PathBuf,
    /// This consumer's name among the receiver's `readers`. The stream is kept until it has been applied
    #[arg(long)]
    name: Option<String>,
    // It gains a standby. It is off because the read then skips what the name has confirmed, which a database from a
    // backup needs again. Turn it on wherever two may run. See journal/control-room.md.
    /// Stand by while another consumer has that name
    #[arg(long, requires = "name")]
    exclusive: bool,
    /// Also set aside commands without a deadline, if they were accepted longer ago
    #[arg(long)]
    max_age_ms: Option<u64>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let mut database = open(&arguments.database)
        .with_context(|| format!("cannot open the database {}", arguments.database.display()))?;
    loop {
        consume(&arguments, &mut database).await?;
        writeln!(stderr(), "another consumer has a higher fencing token, so this one stands by again").ok();
    }
}

/// Returns once it has been displaced.
async fn consume(arguments: &Arguments, database: &mut Connection) -> Result<()> {
    let (position, name) = (applied(database)?, arguments.name.clone().unwrap_or_default());
    let after = mark_at(database, position)?;
    // A run that was killed may have written that and not synced it.
    File::open(format!("{}-wal", database.path().unwrap_or_default()))?.sync_all()?;
    let request = ReadRequest {
        from_position: position + 1,
        after,
        exclusive: arguments.exclusive,
        reader: name,
        heartbeat_ms: HEARTBEAT_MS,
        ..ReadRequest::default()
    };
    let mut reader = Reader::new(scree_api::connect(&arguments.at).await?, request);
    let refused = |status| anyhow!("the receiver refused: {}", reason(&status));
    let (age_max, mut was_alive) = (arguments.max_age_ms.map(Duration::from_millis), true);
    // A start repeats the last confirmation, for which a full disk may be waiting.
    if let Some(name) = &arguments.name {
        reader.confirm(name, position).await.map_err(refused)?;
    }
    while let Some(event) = reader.next_event().await.map_err(refused)? {
        let messages = match event {
            Event::Messages(messages) => messages,
            // With no messages, it only shuts out the last holder.
            Event::Lease { .. } => Vec::new(),
            Event::Heartbeat(heartbeat) => {
                if std::mem::replace(&mut was_alive, heartbeat.is_sender_alive()) != was_alive {
                    writeln!(stderr(), "the sender is {}", if was_alive { "back" } else { "dead or cut off" }).ok();
                }
                continue;
            }
        };
        let Some(position) = apply_batch(database, reader.fencing_token(), &messages, age_max)? else {
            break;
        };
        // Commands are applied even if nobody reads this.
        writeln!(stdout(), "applied through {position}").ok();
        // Only after the commit.
        if let Some((name, last)) = arguments.name.as_ref().zip(messages.last()) {
            match reader.confirm(name, last.position).await {
                Err(status) if is_fenced(&status) => break,
                outcome => outcome.map_err(refused)?,
            }
        }
    }
    Ok(())
}

fn open(path: &Path) -> Result<Connection> {
    let database = Connection::open(path)?;
    ensure!(database.path() != Some(""), "it must be a file, to outlast a crash");
    // A consumer that is frozen in a transaction keeps the lock, and its standby must outlast that.
    database.busy_timeout(Duration::from_millis(i32::MAX as u64))?;
    // The switch of a new database to WAL does not wait for another consumer's.
    while let Err(error) = database.execute_batch(SCHEMA) {
        ensure!(error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy), error);
        std::thread::sleep(Duration::from_millis(10));
    }
    Ok(database)
}

fn applied(database: &Connection) -> Result<u64> {
    Ok(database.query_row("SELECT position FROM applied", (), |row| row.get(0))?)
}

/// There is none before the first message, or after an operator has moved the position.
fn mark_at(database: &Connection, position: u64) -> Result<Option<Mark>> {
    let digest = database.query_row("SELECT digest FROM mark WHERE position = ?", [position], |row| row.get(0));
    Ok(digest.optional()?.map(|digest: Vec<u8>| Mark { position, digest: digest.into() }))
}

/// Gives the position that the database has reached, or `None` if it has seen a higher token.
fn apply_batch(
    database: &mut Connection,
    token: Option<&str>,
    messages: &[Message],
    age_max: Option<Duration>,
) -> Result<Option<u64>> {
    let transaction = database.transaction_with_behavior(TransactionBehavior::Immediate)?;
    if token.is_some() && transaction.execute("UPDATE fence SET token = ?1 WHERE token <= ?1", [token])? == 0 {
        return Ok(None);
    }
    let mut position = applied(&transaction)?;
    // The last holder may have applied more than it had confirmed.
    let new = &messages[messages.partition_point(|message| token.is_some() && message.position <= position)..];
    for message in new {
        position += 1;
        ensure!(message.position == position, "another consumer is using this database or this name");
        if message.is_stale(age_max) {
            transaction.execute("REPLACE INTO stale VALUES (?, ?)", (position, &message.payload[..]))?;
        } else {
            apply(&transaction, message)?;
        }
    }
    transaction.execute("UPDATE applied SET position = ?", [position])?;
    if let Some(mark) = new.last().and_then(Message::mark) {
        transaction.execute("REPLACE INTO mark VALUES (0, ?, ?)", (mark.position, &mark.digest[..]))?;
    }
    transaction.commit()?;
    Ok(Some(position))
}

/// A command that makes no sense is set aside, or it would block the stream at every start. After a rollback, its
/// position may have been used before.
fn apply(transaction: &Transaction, message: &Message) -> Result<()> {
    const MOVE: &str = "INSERT INTO setpoints VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = value + ?2";
    match parse(&message.payload) {
        Some(command) => transaction.prepare_cached(MOVE)?.execute(command)?,
        None => transaction.execute("REPLACE INTO rejected VALUES (?, ?)", (message.position, &message.payload[..]))?,
    };
    Ok(())
}

fn parse(payload: &[u8]) -> Option<(&str, i32)> {
    let (feeder, change) = str::from_utf8(payload).ok()?.split_once(' ')?;
    Some((feeder, change.trim().parse().ok()?))
}

//! All that the clients sent and got, and what was done to the mesh, in one order.
//!
//! A request is noted before it leaves and an answer after it arrives. So if an answer stands before a request in the
//! record, it really came first.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub type Name = Arc<str>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub at_s: f64,
    pub event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Submitted(Run),
    Answered {
        producer: Name,
        accepted: u64,
        saved: u64,
        refusal: Option<Refusal>,
        has_receipt: bool,
    },
    /// A producer that may share its name was told that these very messages are saved.
    ToldSaved(Run),
    /// What `scree receipt verify` made of the receipt that came with this saved count.
    ReceiptChecked {
        producer: Name,
        saved: u64,
        covers: Option<u64>,
    },
    ReadAsked {
        call: u64,
        from: u64,
    },
    Output {
        call: u64,
        position: u64,
        run: Run,
    },
    ReadEnded {
        call: u64,
        end: ReadEnd,
    },
    /// A producer was told where these saved messages are, or that the sender no longer knows.
    Placed {
        producer: Name,
        first_seq: u64,
        count: u64,
        position: Option<u64>,
    },
    /// An output message's time of acceptance, on the record's clock.
    Dated {
        producer: Name,
        seq: u64,
        accepted_at_s: Option<f64>,
    },
    Heartbeat {
        end: u64,
        sender_heard_ms_ago: Option<u64>,
    },
    /// One client asks this, once at a time.
    DescribeAsked,
    Described {
        end: u64,
    },
    /// A gateway has one read, and one confirmation under way.
    LeaseAsked {
        gateway: u32,
        from: u64,
    },
    Granted {
        gateway: u32,
        token: Name,
        from: u64,
    },
    ConfirmAsked {
        gateway: u32,
        position: u64,
    },
    Confirmed {
        gateway: u32,
        token: Name,
    },
    /// The sender may prune all but so many of the last messages, and then knows no position for the rest.
    SenderKeeps {
        messages: u64,
    },
    /// While true, every sender is known to be dead or frozen.
    SenderAway(bool),
    /// Retention may drop the stream up to here.
    Released {
        through: u64,
    },
    /// While true, the sender's disk may be swapped or cloned, which voids what is accepted and not saved.
    SenderDiskDoubted(bool),
    /// While true, the receiver is known to be dead, frozen or cut off.
    ReceiverAway(bool),
    /// Both copies of some data were destroyed, so an error is now a right answer.
    BothCopiesHarmed,
    /// While true, the only copy of accepted messages may be unreadable, and the stream may stop.
    StopAllowed(bool),
    Window {
        messages: u64,
    },
    Corrupted {
        relay: Name,
    },
    /// `convicts` is what `scree evidence verify` printed, if it took the file.
    Excluded {
        relay: Name,
        term_s: Option<f64>,
        convicts: Option<String>,
    },
}

/// Consecutive messages of one producer, each payload stood for by its digest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub producer: Name,
    pub first_seq: u64,
    pub digests: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    WindowFull {
        next_seq: u64,
    },
    OutOfSequence {
        next_seq: u64,
    },
    StorageFailed {
        next_seq: u64,
    },
    /// The counts that come with it mean nothing.
    CatchingUp,
    /// No client of the witness gives cause for any other.
    Other,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadEnd {
    /// The receiver says that this was all of the stream.
    Complete,
    OutOfRange(String),
    /// The receiver says that data is lost, or that it has stopped.
    Fatal(String),
    /// The connection failed or fell silent, which says nothing.
    Broken,
}

impl Refusal {
    pub fn next_seq(self) -> Option<u64> {
        match self {
            Self::WindowFull { next_seq } | Self::OutOfSequence { next_seq } | Self::StorageFailed { next_seq } => {
                Some(next_seq)
            }
            Self::CatchingUp | Self::Other => None,
        }
    }
}

pub struct Recorder {
    start: Instant,
    start_unix_us: f64,
    entries: Mutex<Vec<Entry>>,
}

impl Recorder {
    pub fn new() -> Recorder {
        let start_unix_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as f64;
        Recorder { start: Instant::now(), start_unix_us, entries: Mutex::default() }
    }

    pub fn note(&self, event: Event) {
        let mut entries = self.entries.lock().unwrap();
        entries.push(Entry { at_s: self.start.elapsed().as_secs_f64(), event });
    }

    /// Puts a time of this machine's wall clock on the record's.
    pub fn at_s(&self, unix_us: u64) -> f64 {
        (unix_us as f64 - self.start_unix_us) / 1e6
    }

    /// Whether such an event has been noted.
    pub fn has(&self, wanted: impl Fn(&Event) -> bool) -> bool {
        self.entries.lock().unwrap().iter().rev().any(|entry| wanted(&entry.event))
    }

    pub fn take(&self) -> Vec<Entry> {
        std::mem::take(&mut self.entries.lock().unwrap())
    }
}

pub fn write(path: &Path, entries: &[Entry]) -> Result<()> {
    let mut file = BufWriter::new(File::create(path).with_context(|| format!("cannot create {}", path.display()))?);
    for entry in entries {
        serde_json::to_writer(&mut file, entry)?;
        file.write_all(b"\n")?;
    }
    Ok(file.flush()?)
}

pub fn read(path: &Path) -> Result<Vec<Entry>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    BufReader::new(file).lines().map(|line| Ok(serde_json::from_str(&line?)?)).collect()
}

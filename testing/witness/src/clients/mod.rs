//! Producers and readers, written from the .proto file alone. They note what happens and judge nothing.

mod crowd;
mod gateway;
mod namesake;
mod producer;
mod reader;

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::seq::IteratorRandom;
use tokio::runtime::Runtime;
use tokio::time::timeout;
use tonic::transport::{Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, Status};

use crate::record::{Entry, Event, Name, ReadEnd, Recorder, Run};
use crate::system::{FURTHER_STREAMS, MAIN, PATIENCE, SENDER, Verifier, wait_until};
use producer::Producer;

mod api {
    tonic::include_proto!("scree.v1");
}

/// A call that is silent for this long is made again, since a machine that loses power sends no reset.
const SILENCE_MAX: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Each check starts a process, so only this many receipts of a run are checked, spread evenly over it.
const RECEIPTS_CHECKED_MAX: usize = 200;
/// `main` has so many times the load of each other stream.
const MAINS_SHARE: u32 = 10;

pub struct Clients {
    runtime: Runtime,
    shared: Arc<Shared>,
    /// Those of the site's other streams, which follow this one's load and waits. `None` at a site without any.
    further: Option<OnceLock<Vec<Clients>>>,
}

struct Shared {
    /// Its name, and the site that sends it.
    stream: (&'static str, &'static str),
    recorder: Recorder,
    receiver: String,
    tls: Option<ClientTlsConfig>,
    /// Producers make no new messages, and end once theirs are saved.
    draining: AtomicBool,
    producers_started: AtomicU64,
    producers_done: AtomicU64,
    /// Numbers the reads in the record.
    read_calls: AtomicU64,
    saved_messages: AtomicU64,
    /// The highest position that the following reader has got.
    followed_through: AtomicU64,
    receipts: Mutex<Vec<KeptReceipt>>,
    is_hang_due: AtomicBool,
    /// Only then may a gateway be refused, and have its name reset.
    is_site_restored: AtomicBool,
    /// Leases that have gone to a standby.
    takeovers: AtomicU64,
    /// The gateway that was granted one last.
    holder: AtomicU32,
}

/// A receipt that came with an answer, to be verified after the run.
struct KeptReceipt {
    producer: Name,
    saved: u64,
    bytes: Vec<u8>,
}

impl Clients {
    /// Starts a reader that follows the stream from a position, and one that keeps asking where the stream ends.
    pub fn start(receiver: &str, from: u64) -> Result<Clients> {
        Clients::start_with(receiver, from, None)
    }

    pub fn start_with(receiver: &str, from: u64, tls: Option<ClientTlsConfig>) -> Result<Clients> {
        Clients::start_in((MAIN, SENDER), receiver, from, tls)
    }

    /// From the first load on, each of [`FURTHER_STREAMS`] has clients too.
    pub fn with_further_streams(self) -> Clients {
        Clients { further: Some(OnceLock::new()), ..self }
    }

    fn start_in(
        stream: (&'static str, &'static str),
        receiver: &str,
        from: u64,
        tls: Option<ClientTlsConfig>,
    ) -> Result<Clients> {
        let shared = Arc::new(Shared {
            stream,
            recorder: Recorder::new(),
            receiver: receiver.to_owned(),
            tls,
            draining: AtomicBool::default(),
            producers_started: AtomicU64::default(),
            producers_done: AtomicU64::default(),
            read_calls: AtomicU64::default(),
            saved_messages: AtomicU64::default(),
            followed_through: AtomicU64::new(from - 1),
            receipts: Mutex::default(),
            is_hang_due: AtomicBool::default(),
            is_site_restored: AtomicBool::default(),
            takeovers: AtomicU64::default(),
            holder: AtomicU32::new(u32::MAX),
        });
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        runtime.spawn(reader::follow(shared.clone()));
        runtime.spawn(reader::probe(shared.clone(), from));
        Ok(Clients { runtime, shared, further: None })
    }

    /// Adds producers with this rate in all. Each turns to the next sender whenever a call ends.
    pub fn produce(&self, senders: &[&str], producers: u32, messages_per_s: f64) {
        self.shared.draining.store(false, SeqCst);
        for _ in 0..producers {
            self.shared.producers_started.fetch_add(1, SeqCst);
            let producer = Producer::new(self.shared.clone(), messages_per_s / f64::from(producers));
            self.runtime.spawn(producer.run(senders.iter().map(|&sender| sender.to_owned()).collect()));
        }
        let sites = |from| {
            if from == SENDER {
                [senders.join(","), self.shared.receiver.clone()]
            } else {
                [self.shared.receiver.clone(), senders.join(",")]
            }
        };
        let start = |(name, from, _)| Clients::start_in((name, from), &sites(from)[1], 1, self.shared.tls.clone());
        let start_all = || FURTHER_STREAMS.into_iter().map(|it| start(it).expect("threads can be had")).collect();
        for other in self.further.iter().flat_map(|it| it.get_or_init(start_all)) {
            other.produce(&[&sites(other.shared.stream.1)[0]], producers, messages_per_s / f64::from(MAINS_SHARE));
        }
    }

    /// Adds exclusive readers that take turns under that name, and a client that keeps asking for the stream's end.
    pub fn add_gateways(&self, reader: &'static str, count: u32) {
        for number in 0..count {
            self.runtime.spawn(gateway::run(self.shared.clone(), reader, number));
        }
        self.runtime.spawn(reader::keep_describing(self.shared.clone()));
    }

    /// All of the receiver's disks are about to go back, with the last confirmations.
    pub fn expect_restored_site(&self) {
        self.shared.is_site_restored.store(true, SeqCst);
    }

    /// Has the active gateway hang, and waits until another has taken over.
    pub fn hang_gateway(&self) -> Result<()> {
        self.shared.is_hang_due.store(true, SeqCst);
        let mut takeovers = self.shared.takeovers.load(SeqCst);
        wait_until("a gateway hangs", || {
            let (count, is_due) = (self.shared.takeovers.load(SeqCst), self.shared.is_hang_due.load(SeqCst));
            takeovers = if is_due { count } else { takeovers };
            !is_due
        })?;
        wait_until("a standby takes over", || self.shared.takeovers.load(SeqCst) > takeovers)
    }

    /// Has the first message of each of these numbered producers saved, on one call for each.
    pub fn crowd(&self, sender: &str, numbers: impl Iterator<Item = u64>) -> Result<()> {
        let forgotten = self.count_forgotten(sender, numbers.map(|number| format!("crowd-{number}")))?;
        ensure!(forgotten == 0, "{forgotten} names without a date were forgotten");
        Ok(())
    }

    /// Like a crowd, in which the sender may refuse a name as forgotten.
    pub fn count_forgotten(&self, sender: &str, names: impl Iterator<Item = String>) -> Result<u64> {
        self.runtime.block_on(crowd::submit_once_each(&self.shared, sender, names))
    }

    /// Gives how many were verified as saved before a conflict, if there was one. It notes nothing.
    pub fn submit_verified(&self, sender: &str, name: &str, payloads: &[Vec<u8>]) -> Result<u64> {
        let submit = namesake::submit(&self.shared, sender, name, payloads);
        Ok(self.runtime.block_on(async { timeout(PATIENCE, submit).await })?)
    }

    /// Opens calls that never take an answer: readers from position 1, and producers that ask without end.
    pub fn stall(&self, sender: &str, calls: u32) {
        for _ in 0..calls {
            self.runtime.spawn(reader::stall(self.shared.clone()));
            self.runtime.spawn(crowd::stall(self.shared.clone(), sender.to_owned()));
        }
    }

    /// Reads to the end of the stream once. Also gives the position after the last one read.
    pub fn read(&self, from: u64) -> (ReadEnd, u64) {
        self.runtime.block_on(reader::read_to_end(&self.shared, from))
    }

    /// Reads from the start what the receiver has, whether or not it has heard from the sender. Gives how much that was.
    pub fn read_behind(&self, may_have_holes: bool) -> Result<u64> {
        let read = || self.runtime.block_on(reader::read_behind(&self.shared));
        let (end, next) = until_unbroken("the receiver shows what it has", read)?;
        let is_at_hole =
            may_have_holes && matches!(&end, ReadEnd::Fatal(why) if why.contains("are missing or damaged here"));
        ensure!(end == ReadEnd::Complete || is_at_hole, "a read with allow_behind ended at {next} with {end:?}");
        Ok(next - 1)
    }

    /// Reads to the end of the stream, through broken calls.
    pub fn reread(&self, mut from: u64) -> Result<()> {
        self.in_further(|other| other.reread(1))?;
        let (end, next) = until_unbroken("a read reaches the end of the stream", || {
            let (end, next) = self.read(from);
            from = next;
            (end, next)
        })?;
        ensure!(end == ReadEnd::Complete, "a read ended at {next} with {end:?}");
        Ok(())
    }

    /// A read from here on must be told that data is lost, or that the receiver has stopped.
    pub fn expect_fatal_read(&self, from: u64) -> Result<()> {
        let (end, _) = until_unbroken("a read is told of the loss", || self.read(from))?;
        ensure!(matches!(end, ReadEnd::Fatal(_)), "a read across a loss ended with {end:?}");
        Ok(())
    }

    pub fn confirm(&self, reader: &str, position: u64) -> Result<()> {
        let confirm = || self.runtime.block_on(reader::confirm(&self.shared, reader, position));
        wait_until("a confirmation is taken", || confirm().is_ok())
    }

    pub fn try_confirm(&self, reader: &str, position: u64) -> Result<Code> {
        until_answered(|| self.runtime.block_on(reader::confirm(&self.shared, reader, position)))
    }

    pub fn try_read(&self, reader: &str, from: u64) -> Result<Code> {
        until_answered(|| self.runtime.block_on(reader::begin_read(&self.shared, reader, from)))
    }

    pub fn note(&self, event: Event) {
        self.shared.recorder.note(event);
    }

    /// In each stream that this site sends.
    pub fn note_of_sender(&self, site: &str, event: &Event) {
        let all = self.others().chain([self]);
        all.filter(|it| it.shared.stream.1 == site).for_each(|it| it.note(event.clone()));
    }

    pub fn await_event(&self, what: &str, wanted: impl Fn(&Event) -> bool) -> Result<()> {
        wait_until(what, || self.shared.recorder.has(&wanted))
    }

    pub fn saved_messages(&self) -> u64 {
        self.shared.saved_messages.load(SeqCst)
    }

    pub fn followed_through(&self) -> u64 {
        self.shared.followed_through.load(SeqCst)
    }

    /// Waits until this many more messages are saved, and as many more are output.
    pub fn await_progress(&self, messages: u64) -> Result<()> {
        let (saved, output) = (self.saved_messages() + messages, self.followed_through() + messages);
        wait_until("the stream moves on", || self.saved_messages() >= saved && self.followed_through() >= output)?;
        // Few, or `main` would have to wait, and its drill would slow down.
        self.in_further(|other| other.await_progress(1))
    }

    /// Ends the producers, once all that they ever submitted is saved.
    pub fn drain(&self) -> Result<()> {
        let Shared { draining, producers_started, producers_done, .. } = &*self.shared;
        draining.store(true, SeqCst);
        self.in_further(Clients::drain)?;
        wait_until("all that was submitted is saved", || producers_done.load(SeqCst) == producers_started.load(SeqCst))
    }

    fn others(&self) -> impl Iterator<Item = &Clients> {
        self.further.iter().filter_map(OnceLock::get).flatten()
    }

    fn in_further(&self, step: impl Fn(&Clients) -> Result<()>) -> Result<()> {
        self.others().try_for_each(|it| step(it).with_context(|| format!("in {}", it.shared.stream.0)))
    }

    /// One for each stream, by its name.
    pub fn into_records(mut self, verifier: &Verifier) -> Result<Vec<(&'static str, Vec<Entry>)>> {
        let others = self.further.take().and_then(OnceLock::into_inner).unwrap_or_default();
        [self].into_iter().chain(others).map(|it| Ok((it.shared.stream.0, it.into_record(verifier)?))).collect()
    }

    /// Stops all clients, and adds what the verifier makes of their receipts.
    pub fn into_record(self, verifier: &Verifier) -> Result<Vec<Entry>> {
        drop(self.runtime);
        let receipts = self.shared.receipts.lock().unwrap();
        for KeptReceipt { producer, saved, bytes } in receipts.iter().step_by(receipts.len() / RECEIPTS_CHECKED_MAX + 1)
        {
            let printed = verifier.verify("receipt", &["--stream", self.shared.stream.0], bytes)?;
            let covers =
                printed.and_then(|text| text.strip_prefix("position ")?.split_whitespace().next()?.parse().ok());
            self.shared.recorder.note(Event::ReceiptChecked { producer: producer.clone(), saved: *saved, covers });
        }
        Ok(self.shared.recorder.take())
    }
}

impl Shared {
    /// As a request has it.
    fn stream_field(&self) -> String {
        if self.stream.0 == MAIN { String::new() } else { self.stream.0.to_owned() }
    }

    /// Of a group's addresses, with commas between them, it takes any. So followers and deposed leaders are asked too,
    /// and a client finds the leader by calling again.
    async fn connect(&self, addresses: &str) -> Result<Channel> {
        let address = addresses.split(',').choose(&mut rand::rng()).expect("a split gives at least one part");
        let endpoint = match &self.tls {
            Some(tls) => Endpoint::from_shared(format!("https://{address}"))?.tls_config(tls.clone())?,
            None => Endpoint::from_shared(format!("http://{address}"))?,
        };
        Ok(endpoint.connect_timeout(Duration::from_secs(1)).connect().await?)
    }
}

/// Reads again for as long as the connection fails.
fn until_unbroken(what: &str, mut read: impl FnMut() -> (ReadEnd, u64)) -> Result<(ReadEnd, u64)> {
    let (mut end, mut next) = (ReadEnd::Broken, 0);
    wait_until(what, || {
        (end, next) = read();
        end != ReadEnd::Broken
    })?;
    Ok((end, next))
}

/// Asks again until the receiver says yes, or no for good.
fn until_answered(ask: impl Fn() -> Result<()>) -> Result<Code> {
    let mut code = Code::Unavailable;
    wait_until("the receiver answers a named reader", || {
        code = ask().map_or_else(|error| error.downcast_ref().map_or(Code::Unavailable, Status::code), |()| Code::Ok);
        !matches!(code, Code::Unavailable | Code::Unknown | Code::Cancelled)
    })?;
    Ok(code)
}

pub fn run_of(producer: &str, first_seq: u64, payloads: &[Vec<u8>]) -> Run {
    Run { producer: producer.into(), first_seq, digests: payloads.iter().map(|payload| digest(payload)).collect() }
}

fn digest_of(payload: &[u8], attributes: Option<&api::Attributes>) -> u64 {
    digest(payload) ^ attributes.map_or(0, |it| digest(&prost::Message::encode_to_vec(it)).rotate_left(1))
}

fn digest(payload: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(payload).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

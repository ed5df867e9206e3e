//! Keeps a producer from going on behind a record that has failed.
//!
//! The stream takes no number before the one below it, so it is enough to guard the failed one. kafkajs gives that to
//! its next record, and librdkafka comes round to it again. Java and kafka-python rightly use it for the first half of a
//! batch that was too large. A producer hears of its failure only once a majority of the members has synced the fence,
//! and so has the receiver. A leader takes no batch before it has the receiver's, so they follow the sender anywhere.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kafka_protocol::ResponseError;
use scree_log::Disk;
use scree_stream::{DEPOSIT_BYTES_MAX, ProducerId, ShortDigest};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::connection::retry_for;
use crate::limits::FENCES_MAX;
use crate::records::{Origin, first_record};
use crate::replica::{Replica, STORAGE_RETRY_GAP, TICK, Version, encode};
use crate::shelf::Shelf;
use crate::{Host, Refusal};

const FILE: &str = "kafka-fences";
/// For a new leader to hear of the others' fences. Those who elected it answer far sooner, if they serve Kafka at all.
const HEARING_MAX: Duration = Duration::from_secs(2);
/// For a fence to be synced. Then the producer is told to try again.
const WAIT_MAX: Duration = Duration::from_secs(3);
/// The receiver keeps only the latest.
const DEPOSITED_MAX: usize = (DEPOSIT_BYTES_MAX - size_of::<u32>()) / size_of::<Fence>();

pub struct Fences {
    host: Arc<dyn Host>,
    shelf: Mutex<Shelf>,
    state: Mutex<State>,
    has_work: Notify,
}

struct State {
    replica: Replica,
    /// The term that this member leads, and since when.
    led: Option<(u64, Instant)>,
    /// While it serves. The latest is last.
    fences: Option<VecDeque<Fence>>,
    /// What the receiver was last given or found to keep, once it has been heard in this term.
    deposit: Option<(Version, Bytes)>,
    /// The last that it is known to have synced.
    deposited: Option<Version>,
}

/// This is a format: see `crates/stream/FORMATS.md`.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct Fence {
    producer: ProducerId,
    sequence: u32,
    /// The only record that may have this number, if any may.
    record: Option<ShortDigest>,
}

impl Fences {
    pub fn open(host: Arc<dyn Host>, disk: Arc<dyn Disk>) -> io::Result<Fences> {
        let (shelf, stored) = Shelf::open(disk, FILE)?;
        let replica = Replica::new(host.seat(), rand::random(), stored);
        let state = State { replica, led: None, fences: None, deposit: None, deposited: None };
        Ok(Fences { host, shelf: shelf.into(), state: state.into(), has_work: Notify::new() })
    }

    /// Never ends.
    pub async fn run(self: Arc<Self>) {
        loop {
            if let Err(error) = self.clone().store().await {
                tracing::error!("cannot store which Kafka producers have failed: {error}");
                sleep(STORAGE_RETRY_GAP).await;
            }
            let status = self.exchange().replica.status(Instant::now());
            self.host.gossip(encode(&status));
            timeout(TICK, self.has_work.notified()).await.ok();
        }
    }

    pub fn handle_gossip(&self, message: &[u8]) {
        if self.lock().replica.handle_gossip(Instant::now(), message) {
            self.has_work.notify_one();
        }
    }

    /// Gives a new leader time to hear of the others' fences, and of the receiver's.
    pub async fn await_known(&self, patience: Duration) {
        let is_settled = |state: MutexGuard<State>| state.led.is_some() == state.deposit.is_some();
        retry_for(patience, || (is_settled(self.lock()) || is_settled(self.exchange())).then_some(())).await;
    }

    /// That batch is to be refused for good, and so are its parts if `is_for_all`. The error takes that refusal's place.
    pub async fn raise(&self, producer: &str, origin: Origin, batch: Bytes, is_for_all: bool) -> Result<(), Refusal> {
        let fence =
            Fence { producer: ProducerId::of(producer), sequence: origin.sequence, record: first_record(batch) };
        let (term, version) = {
            let mut state = self.lock();
            state.raise(fence, is_for_all)?;
            (state.replica.serving_term(), state.replica.version())
        };
        self.has_work.notify_one();
        let counts = |State { replica, deposited, .. }: &State| {
            replica.serving_term() == term && replica.is_committed(version) && *deposited >= Some(version)
        };
        let stored = retry_for(WAIT_MAX, || counts(&self.exchange()).then_some(())).await;
        stored.ok_or_else(|| Refusal::new(ResponseError::NotEnoughReplicas, "this batch's refusal cannot be stored"))
    }

    pub fn check(&self, producer: &str, origin: Origin, batch: Bytes) -> Result<(), Refusal> {
        // It has given up on some records, and numbers the rest anew. The stream may have those already.
        if origin.epoch != 0 {
            return Err(fenced());
        }
        let State { replica, fences, deposit, .. } = &mut *self.lock();
        let fences = fences.as_mut().ok_or(ResponseError::NotLeaderOrFollower)?;
        if deposit.is_none() {
            return Err(Refusal::new(ResponseError::RequestTimedOut, "this sender has yet to hear from the receiver"));
        }
        let Some(index) = find(fences, ProducerId::of(producer), origin.sequence) else { return Ok(()) };
        fences[index].record.filter(|&record| Some(record) == first_record(batch)).ok_or_else(fenced)?;
        fences.remove(index);
        replica.propose(encode(fences));
        Ok(())
    }

    pub fn is_behind_fence(&self, producer: &str, seq: u64) -> Option<bool> {
        let (state, producer) = (self.exchange(), ProducerId::of(producer));
        // Kafka's numbers begin at 0, and wrap at 2^31.
        let is_passed =
            |fence: &Fence| ((seq as u32).wrapping_sub(1).wrapping_sub(fence.sequence) << 1).cast_signed() >= 0;
        let fences = state.deposit.as_ref().and(state.fences.as_ref())?;
        Some(fences.iter().any(|fence| fence.producer == producer && is_passed(fence)))
    }

    /// Brings the state up to date with the endpoint's.
    fn lock(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock().expect("nothing panics under this lock");
        let (seat, now) = (self.host.seat(), Instant::now());
        state.replica.handle_seat(seat);
        if state.led.map(|(term, _)| term) != seat.leads().then_some(seat.term) {
            (state.led, state.fences) = (seat.leads().then_some((seat.term, now)), None);
            (state.deposit, state.deposited) = (None, None);
        }
        if state.fences.is_none() {
            state.try_serving(now);
        }
        state
    }

    /// The same, and takes the next step towards having the same fences as the receiver.
    fn exchange(&self) -> MutexGuard<'_, State> {
        let mut state = self.lock();
        self.host.revise_deposit(&mut |kept| state.revise_deposit(kept));
        state
    }

    async fn store(self: Arc<Self>) -> io::Result<()> {
        let Some(value) = self.lock().replica.unsynced() else { return Ok(()) };
        let store = move || {
            self.shelf.lock().expect("nothing panics under this lock").store(value.clone())?;
            self.lock().replica.handle_synced(value);
            Ok(())
        };
        spawn_blocking(store).await?
    }
}

impl State {
    fn try_serving(&mut self, now: Instant) {
        if self.led.is_some_and(|(_, since)| now >= since + HEARING_MAX) {
            self.replica.overrule();
        }
        if self.replica.serving_term().is_some() {
            // Only a version of this term is sure to outlast the next election. It also makes the file in good time.
            let fences = self.fences.insert(borsh::from_slice(self.replica.value()).unwrap_or_default());
            self.replica.propose(encode(fences));
        }
    }

    fn revise_deposit(&mut self, kept: &Bytes) -> Option<Bytes> {
        let fences = self.fences.as_mut()?;
        match &self.deposit {
            Some((version, given)) if given == kept => self.deposited = Some(*version),
            _ if kept.is_empty() => {}
            _ => {
                merge(fences, borsh::from_slice(kept).unwrap_or_default());
                self.replica.propose(encode(fences));
            }
        }
        let own = match self.deposit.take() {
            Some((version, given)) if version == self.replica.version() => given,
            _ if kept.is_empty() && fences.is_empty() => Bytes::new(),
            _ => encode(&Vec::from_iter(fences.range(fences.len().saturating_sub(DEPOSITED_MAX)..))),
        };
        self.deposit = Some((self.replica.version(), own.clone()));
        (own != kept).then_some(own)
    }

    fn raise(&mut self, mut fence: Fence, is_for_all: bool) -> Result<(), Refusal> {
        let fences = self.fences.as_mut().ok_or(ResponseError::NotLeaderOrFollower)?;
        let earlier = find(fences, fence.producer, fence.sequence).and_then(|index| fences.remove(index));
        fence.record = earlier.as_ref().unwrap_or(&fence).record.filter(|_| !is_for_all);
        if fences.len() == FENCES_MAX {
            fences.pop_front();
        }
        fences.push_back(fence);
        if fences.back() != earlier.as_ref() {
            self.replica.propose(encode(fences));
        }
        Ok(())
    }
}

/// Those that only the receiver has were raised on another machine, and count as the latest.
fn merge(fences: &mut VecDeque<Fence>, kept: Vec<Fence>) {
    let indices = BTreeMap::from_iter(fences.iter().enumerate().map(|(index, it)| ((it.producer, it.sequence), index)));
    for fence in kept {
        match indices.get(&(fence.producer, fence.sequence)) {
            Some(&index) => drop(fences[index].record.take_if(|own| Some(*own) != fence.record)),
            None => fences.push_back(fence),
        }
    }
    fences.drain(..fences.len().saturating_sub(FENCES_MAX));
}

fn fenced() -> Refusal {
    let reason =
        "an earlier record of this producer has failed, so going on could skip or double some; start a new one";
    Refusal::new(ResponseError::ProducerFenced, reason)
}

fn find(fences: &VecDeque<Fence>, producer: ProducerId, sequence: u32) -> Option<usize> {
    fences.iter().rposition(|fence| fence.sequence == sequence && fence.producer == producer)
}

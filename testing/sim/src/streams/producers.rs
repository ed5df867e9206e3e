//! Producers that follow the load's schedule, and resend until each message is saved.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use scree_faults::{Due, Waits};
use scree_stream::{Answer, ProducerId, Reason, Sender};

use crate::Score;
use crate::clock::LEAD_IN;

const RETRY_INTERVAL: Duration = Duration::from_millis(5);
/// Of the largest payloads, this many still fit in one request.
const REQUEST_MESSAGES_MAX: u64 = 15;

pub struct Producers {
    by_id: BTreeMap<ProducerId, Producer>,
    /// Those that may have a request to make. There can be a million others.
    busy: BTreeSet<ProducerId>,
    request_messages_max: u64,
    /// After a refusal all hold back until then.
    pub retry_at: Option<Duration>,
    pub tally: Tally,
}

/// Of what has been saved.
pub struct Tally {
    pub waits: Waits,
    pub bytes: u64,
    /// The latest, until somebody has checked it.
    pub receipt: Option<Bytes>,
}

struct Producer {
    name: String,
    /// By seq, from 1.
    messages: Vec<Due>,
    accepted: u64,
    saved: u64,
    /// `None` until this start of the sender has said.
    next_seq: Option<u64>,
}

impl Producers {
    pub fn new(window: u64) -> Producers {
        let request_messages_max = REQUEST_MESSAGES_MAX.min(window);
        let tally = Tally { waits: Waits::coarse(), bytes: 0, receipt: None };
        Producers { by_id: BTreeMap::new(), busy: BTreeSet::new(), request_messages_max, retry_at: None, tally }
    }

    pub fn offer(&mut self, due: Due) {
        let name = format!("p{}", due.producer);
        let entry = self.by_id.entry(ProducerId::of(&name));
        self.busy.insert(*entry.key());
        entry
            .or_insert(Producer { name, messages: Vec::new(), accepted: 0, saved: 0, next_seq: None })
            .messages
            .push(due);
    }

    pub fn reconnect(&mut self) {
        self.by_id.values_mut().for_each(|producer| producer.next_seq = None);
        self.busy.extend(self.by_id.keys());
    }

    /// Takes the sender's answers, and submits what it has yet to accept.
    pub fn call(&mut self, now: Duration, sender: &mut Sender, score: &mut Score) -> Result<(), String> {
        while let Some((id, answer)) = sender.poll_answer() {
            let producer = self.by_id.get_mut(&id).ok_or("an answer came for a stranger")?;
            producer.handle_answer(now, &answer, &mut self.tally, score)?;
            self.busy.insert(id);
        }
        if self.retry_at.is_some() {
            return Ok(());
        }
        let mut turn = self.busy.first().copied();
        while let Some(id) = turn {
            self.busy.remove(&id);
            turn = self.busy.range(id..).next().copied();
            let producer = self.by_id.get_mut(&id).expect("it has been offered a message");
            while let Some((first_seq, payloads)) = producer.next_request(self.request_messages_max) {
                let Some(answer) = sender.handle_submit(&producer.name, first_seq, &payloads) else { continue };
                producer.handle_answer(now, &answer, &mut self.tally, score)?;
                if let Some(refusal) = answer.refusal {
                    self.retry_at = Some(now + RETRY_INTERVAL);
                    self.busy.insert(id);
                    turn.take_if(|_| refusal.reason == Reason::CatchingUp);
                    break;
                }
            }
        }
        Ok(())
    }

    /// What a reader should get, if there is such a message.
    pub fn payload(&self, id: ProducerId, seq: u64) -> Option<Vec<u8>> {
        self.by_id.get(&id)?.payload(seq)
    }
}

impl Producer {
    /// A request without payloads asks where the producer stands.
    fn next_request(&mut self, messages_max: u64) -> Option<(u64, Vec<Vec<u8>>)> {
        let Some(first_seq) = self.next_seq else { return Some((1, Vec::new())) };
        let payloads: Vec<_> = (first_seq..first_seq + messages_max).map_while(|seq| self.payload(seq)).collect();
        self.next_seq = Some(first_seq + payloads.len() as u64);
        (!payloads.is_empty()).then_some((first_seq, payloads))
    }

    fn handle_answer(
        &mut self,
        now: Duration,
        answer: &Answer,
        tally: &mut Tally,
        score: &mut Score,
    ) -> Result<(), String> {
        let (name, saved) = (&self.name, self.saved);
        match answer.refusal.as_ref().map(|refusal| (refusal.reason, refusal.next_seq)) {
            None => self.next_seq = self.next_seq.or(Some(answer.accepted_through + 1)),
            Some((Reason::WindowFull, next_seq)) => self.next_seq = Some(next_seq),
            Some((Reason::CatchingUp, _)) => {
                self.next_seq = None;
                return Ok(());
            }
            Some(_) => return Err(format!("{name} made a fair request, and got {:?}", answer.refusal)),
        }
        if ![saved, answer.saved.seq, answer.accepted_through, self.messages.len() as u64].is_sorted() {
            return Err(format!("{name} has {saved} of {} saved, and got {answer:?}", self.messages.len()));
        }
        if answer.accepted_through < self.accepted {
            return Err(format!("{name} had {} accepted, and got {answer:?}", self.accepted));
        }
        (self.accepted, self.saved) = (answer.accepted_through, answer.saved.seq);
        for &due in &self.messages[saved as usize..self.saved as usize] {
            score.note_saved(now, due);
            tally.waits.record(now - LEAD_IN - due.at);
            (tally.bytes, tally.receipt) = (tally.bytes + u64::from(due.bytes), Some(answer.receipt.clone()));
        }
        Ok(())
    }

    /// A message's time tells it from all others.
    fn payload(&self, seq: u64) -> Option<Vec<u8>> {
        let due = self.messages.get(seq.checked_sub(1)? as usize)?;
        let mut bytes = (due.at.as_nanos() as u64).to_le_bytes().repeat((due.bytes as usize).div_ceil(8));
        bytes.truncate(due.bytes as usize);
        Some(bytes)
    }
}

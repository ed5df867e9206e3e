//! The way in for messages that a sender accepted, and that the stream went on without (`journal/salvage.md`).
//!
//! They are offered under their own names, numbers and checksums. So the sender skips those that were resent, and refuses
//! those whose numbers have gone to others, and nothing here need be remembered between two runs.

mod offer;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use self::offer::Offered;
pub use self::offer::{Attempt, Offer, Reply, Sum};
use crate::batch::{Batch, unpack};
use crate::producers::{Step, checksum_after};
use crate::{Leftovers, Message};

/// Of the offers in one exchange. A single one may be longer.
const EXCHANGE_BYTES: usize = 4 << 20;

/// Call [`Salvage::ask`] and [`Salvage::submit`] in turn, until no strand [is open](Strand::is_open).
///
/// Both take a function that brings offers to the sender, and gives its replies. Those may end early, at one that is not taken.
pub struct Salvage {
    /// In the order of their first positions.
    pub strands: Vec<Strand>,
}

/// Consecutive messages of one producer.
pub struct Strand {
    requests: Vec<Request>,
    pub fate: Fate,
    /// The operator wants it submitted.
    pub is_chosen: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    /// The words say why.
    Unknown(String),
    /// The stream has the same messages before this seq, and none from there on.
    LackedFrom(u64),
    Saved,
    Fenced,
    Refused(String),
}

/// It gets in whole or not at all, as it did the first time.
struct Request {
    after: Sum,
    end: Sum,
    messages: Vec<Message>,
}

impl Salvage {
    pub fn of(leftovers: &mut Leftovers) -> Salvage {
        let key = |request: &Request, sum: Sum| (request.messages[0].producer.clone(), sum.seq, sum.checksum);
        let (mut strands, mut seen, mut by_end) = (Vec::new(), BTreeSet::new(), BTreeMap::<(Bytes, _, _), _>::new());
        for request in whole_requests(leftovers.unsaved()).into_iter().filter(|it| seen.insert(key(it, it.end))) {
            let index = by_end.remove(&key(&request, request.after)).unwrap_or_else(|| {
                let fate = Fate::Unknown("the sender has not been asked".to_owned());
                strands.push(Strand { requests: Vec::new(), fate, is_chosen: true });
                strands.len() - 1
            });
            by_end.insert(key(&request, request.end), index);
            strands[index].requests.push(request);
        }
        Salvage { strands }
    }

    /// Learns what the stream has of each strand whose fate may still change. It submits nothing.
    pub fn ask<E>(&mut self, exchange: impl FnMut(&[Offer]) -> Result<Vec<Reply>, E>) -> Result<(), E> {
        let open = self.strands.iter().enumerate().filter(|(_, strand)| strand.is_open());
        let questions = open.map(|(index, strand)| (index, strand.question())).collect();
        self.exchange(questions, exchange)
    }

    /// Offers what the stream was last found to lack of the chosen strands, in the order in which it was accepted.
    ///
    /// It stops at a chosen strand whose fate is unknown, since that may be lacked too, and must not be overtaken.
    pub fn submit<E>(&mut self, exchange: impl FnMut(&[Offer]) -> Result<Vec<Reply>, E>) -> Result<(), E> {
        let chosen = self.strands.iter().enumerate().filter(|(_, strand)| strand.is_chosen);
        let unknown = chosen.clone().filter(|(_, strand)| matches!(strand.fate, Fate::Unknown(_)));
        let bound = unknown.map(|(_, strand)| strand.requests[0].position()).min().unwrap_or(u64::MAX);
        let mut lacked = Vec::from_iter(chosen.flat_map(|(index, strand)| strand.lacked().map(move |it| (index, it))));
        lacked.retain(|(_, request)| request.position() < bound);
        lacked.sort_by_key(|(_, request)| request.position());
        let offers = lacked.into_iter().map(|(index, request)| (index, request.offer())).collect();
        self.exchange(offers, exchange)
    }

    fn exchange<E>(
        &mut self,
        offers: Vec<(usize, Offer)>,
        mut exchange: impl FnMut(&[Offer]) -> Result<Vec<Reply>, E>,
    ) -> Result<(), E> {
        let (indices, offers): (Vec<usize>, Vec<Offer>) = offers.into_iter().unzip();
        let mut done = 0;
        while done < offers.len() {
            let mut bytes = 0;
            let has_room = |offer: &&Offer| {
                let before = bytes;
                bytes += borsh::object_length(offer).unwrap_or(EXCHANGE_BYTES);
                before < EXCHANGE_BYTES
            };
            let part = &offers[done..][..offers[done..].iter().take_while(has_room).count()];
            let replies = exchange(part)?;
            let is_cut_short =
                replies.len() < part.len() || !part[0].is_question() && replies.last() != Some(&Reply::Taken);
            indices[done..].iter().zip(replies).for_each(|(&index, reply)| self.strands[index].handle_reply(reply));
            done = if is_cut_short { offers.len() } else { done + part.len() };
        }
        Ok(())
    }
}

impl Strand {
    pub fn producer(&self) -> &str {
        str::from_utf8(&self.requests[0].messages[0].producer).expect("the batch was parsed")
    }

    pub fn messages(&self) -> impl DoubleEndedIterator<Item = &Message> {
        self.requests.iter().flat_map(|request| &request.messages)
    }

    pub fn first_seq(&self) -> u64 {
        self.requests[0].after.seq + 1
    }

    pub fn last_seq(&self) -> u64 {
        self.end().seq
    }

    pub fn is_open(&self) -> bool {
        matches!(self.fate, Fate::Unknown(_) | Fate::LackedFrom(_))
    }

    /// Nothing is lost if its files go.
    pub fn is_settled(&self) -> bool {
        matches!(self.fate, Fate::Saved | Fate::Fenced)
    }

    fn end(&self) -> Sum {
        self.requests.last().expect("a strand has a request").end
    }

    fn question(&self) -> Offer {
        Offer { after: self.end(), ..self.requests[0].offer_of(&[]) }
    }

    fn lacked(&self) -> impl Iterator<Item = &Request> {
        self.requests.iter().filter(|request| matches!(self.fate, Fate::LackedFrom(seq) if seq <= request.end.seq))
    }

    fn handle_reply(&mut self, reply: Reply) {
        self.fate = match reply {
            Reply::Taken => return,
            Reply::Saved => Fate::Saved,
            Reply::Short(saved) => self.fate_beside(saved),
            Reply::Fenced => Fate::Fenced,
            Reply::Later(words) => Fate::Unknown(words),
            Reply::Refused(words) => Fate::Refused(words),
        };
    }

    fn fate_beside(&self, Sum { seq, checksum }: Sum) -> Fate {
        let Some(request) = self.requests.iter().rfind(|request| request.after.seq <= seq) else {
            let before = self.first_seq() - 1;
            return Fate::Refused(format!("its messages {} to {before} are neither here nor in the stream", seq + 1));
        };
        let shared = request.messages.iter().take_while(|message| message.seq <= seq);
        if shared.fold(request.after.checksum, checksum_after) != checksum {
            return Fate::Refused(format!("the stream has other messages from this producer, up to number {seq}"));
        }
        Fate::LackedFrom(seq + 1)
    }
}

impl Request {
    fn position(&self) -> u64 {
        self.messages[0].position
    }

    fn offer(&self) -> Offer {
        self.offer_of(&self.messages)
    }

    /// Formats before 4 have no time. Such messages count as the oldest.
    fn offer_of(&self, messages: &[Message]) -> Offer {
        let offered = |it: &Message| Offered { payload: it.payload.clone(), attributes: it.attributes.clone() };
        Offer {
            producer: String::from_utf8_lossy(&self.messages[0].producer).into_owned(),
            after: self.after,
            accepted_unix_us: self.messages[0].accepted_unix_us.unwrap_or(0),
            messages: messages.iter().map(offered).collect(),
        }
    }
}

/// The front of a request whose end is in no batch was never accepted.
fn whole_requests<'a>(batches: impl Iterator<Item = &'a Batch>) -> Vec<Request> {
    let (mut requests, mut fronts) = (Vec::new(), BTreeMap::<_, Vec<Message>>::new());
    for batch in batches {
        let (mut unpacked, mut messages) = (Vec::new(), fronts.remove(&batch.before.digest.0).unwrap_or_default());
        unpack(&batch.bytes, 0, &mut unpacked).expect("the batch was parsed");
        let mut unpacked = unpacked.into_iter().peekable();
        for (_, count) in batch.counts.iter() {
            messages.extend(std::iter::from_fn(|| unpacked.next_if(|it| it.position <= count.position)));
            let messages = std::mem::take(&mut messages);
            if batch.is_continued && count.position == batch.end.position {
                fronts.insert(batch.end.digest.0, messages);
                break;
            }
            let checksum = messages.iter().rfold(count.checksum, |sum, message| Step::of(message).undo(sum));
            let after = Sum { seq: messages[0].seq - 1, checksum };
            requests.push(Request { after, end: Sum { seq: count.seq, checksum: count.checksum }, messages });
        }
    }
    requests
}

//! The first pass: all reads together must show one stream, made of what was submitted.

use std::collections::hash_map::Entry::{Occupied, Vacant};
use std::collections::{HashMap, HashSet};

use super::{Breach, Verdict};
use crate::record::{Entry, Event, Name, Run};

#[derive(Default)]
pub struct Stream<'a> {
    /// Producer and seq, by position.
    messages: HashMap<u64, (&'a Name, u64)>,
    /// In order of seq.
    producers: HashMap<&'a Name, Vec<Fate>>,
    /// Producer, seq and digest of what was submitted under a number that already had another payload.
    rivals: HashSet<(&'a Name, u64, u64)>,
}

/// Of one submitted message.
struct Fate {
    /// The first that was submitted, until a rival is output.
    digest: u64,
    position: Option<u64>,
}

pub fn rebuild_stream<'a>(record: &'a [Entry], verdict: &mut Verdict) -> Stream<'a> {
    let (mut stream, mut next_of_call) = (Stream::default(), HashMap::new());
    for entry in record {
        match &entry.event {
            Event::Submitted(run) => stream.submit(run),
            Event::ReadAsked { call, from } => _ = next_of_call.insert(call, *from),
            Event::Output { call, position, run } => {
                let expected = next_of_call.insert(call, position + run.digests.len() as u64);
                verdict.require(expected == Some(*position), Breach::Gap, entry);
                verdict.count("outputs", run.digests.len() as u64);
                stream.output(*position, run, entry, verdict);
            }
            _ => {}
        }
    }
    stream.check_order(record, verdict);
    verdict.count("messages", stream.messages.len() as u64);
    stream
}

impl<'a> Stream<'a> {
    pub fn position_of(&self, producer: &Name, seq: u64) -> Option<u64> {
        self.fate(producer, seq)?.position
    }

    pub fn digest_of(&self, producer: &Name, seq: u64) -> Option<u64> {
        self.fate(producer, seq).filter(|fate| fate.position.is_some()).map(|fate| fate.digest)
    }

    fn fate(&self, producer: &Name, seq: u64) -> Option<&Fate> {
        self.producers.get(producer)?.get(seq.checked_sub(1)? as usize)
    }

    fn submit(&mut self, run: &'a Run) {
        let fates = self.producers.entry(&run.producer).or_default();
        let known = (fates.len() + 1).saturating_sub(run.first_seq as usize);
        for (seq, &digest) in (run.first_seq..).zip(&run.digests).take(known) {
            self.rivals.extend((fates[seq as usize - 1].digest != digest).then_some((&run.producer, seq, digest)));
        }
        fates.extend(run.digests.iter().skip(known).map(|&digest| Fate { digest, position: None }));
    }

    fn output(&mut self, first_position: u64, run: &'a Run, entry: &Entry, verdict: &mut Verdict) {
        let mut fates = self.producers.get_mut(&run.producer);
        for ((position, seq), &digest) in (first_position..).zip(run.first_seq..).zip(&run.digests) {
            match self.messages.entry(position) {
                Occupied(known) => verdict.require(*known.get() == (&run.producer, seq), Breach::Forked, entry),
                Vacant(slot) => _ = slot.insert((&run.producer, seq)),
            }
            let fate = fates.as_mut().and_then(|fates| fates.get_mut(seq.checked_sub(1)? as usize));
            verdict.require(fate.is_some(), Breach::Forged, entry);
            if let Some(fate) = fate {
                if fate.position.is_none() && self.rivals.contains(&(&run.producer, seq, digest)) {
                    fate.digest = digest;
                }
                verdict.require(fate.digest == digest, Breach::Altered, entry);
                verdict.require(*fate.position.get_or_insert(position) == position, Breach::Duplicate, entry);
            }
        }
    }

    /// Order within a run is given, so only the first of each needs its predecessor before it.
    fn check_order(&self, record: &[Entry], verdict: &mut Verdict) {
        for entry in record {
            if let Event::Output { position, run, .. } = &entry.event
                && run.first_seq > 1
            {
                let before = self.position_of(&run.producer, run.first_seq - 1);
                verdict.require(before.is_some_and(|before| before < *position), Breach::Reordered, entry);
            }
        }
    }
}

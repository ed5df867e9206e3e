//! Names the messages that a sender has gone on without.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use scree_log::{Span, Spans};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GivenUp {
    /// These may have been saved and read.
    pub rolled_back: Spans,
    /// These were only accepted.
    pub unsaved_lost: Spans,
}

impl GivenUp {
    pub fn is_empty(&self) -> bool {
        self.rolled_back.is_empty() && self.unsaved_lost.is_empty()
    }

    pub fn all(&self) -> Spans {
        self.rolled_back.iter().chain(self.unsaved_lost.iter()).collect()
    }

    pub fn add(&mut self, other: &GivenUp) {
        other.rolled_back.iter().for_each(|span| self.rolled_back.insert(span));
        other.unsaved_lost.iter().for_each(|span| self.unsaved_lost.insert(span));
    }
}

impl BorshSerialize for GivenUp {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let pairs = |spans: &Spans| spans.iter().map(|span| (span.first, span.last)).collect::<Vec<_>>();
        [&self.rolled_back, &self.unsaved_lost].map(pairs).serialize(writer)
    }
}

impl BorshDeserialize for GivenUp {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<GivenUp> {
        let spans = |pairs: Vec<(u64, u64)>| pairs.into_iter().map(|(first, last)| Span::new(first, last)).collect();
        let [rolled_back, unsaved_lost] = <[Vec<_>; 2]>::deserialize_reader(reader)?.map(spans);
        Ok(GivenUp { rolled_back, unsaved_lost })
    }
}

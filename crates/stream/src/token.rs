//! What an exclusive reader's lease is known by.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::wire::Generation;

/// A new one sorts after all before it, as text too: generations rise, terms rise within one, and counts within a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct FencingToken {
    pub generation: Generation,
    /// Of the receiver's leader, or 0.
    pub term: u64,
    /// Names the holder, who keeps it through all generations and terms. The upper half rises with each new holder, and
    /// the lower half is random, since a restored receiver counts the same numbers again. A fence has 0, and the upper
    /// half is 0 in the tokens of format 5.
    pub count: u64,
}

impl FencingToken {
    /// The count of the next holder after `count`.
    pub(crate) fn next_count(count: u64, salt: u32) -> u64 {
        ((count >> 32) + 1) << 32 | u64::from(salt)
    }

    pub(crate) fn holder(self) -> Option<u64> {
        Some(self.count).filter(|count| count >> 32 > 0)
    }

    /// `None` unless a receiver would write it so.
    pub fn parse(text: &str) -> Option<FencingToken> {
        let mut parts = text.split('-').map(|part| u64::from_str_radix(part, 16).ok());
        let generation = Generation { epoch: parts.next()??, turn: parts.next()??.try_into().ok()? };
        Some(FencingToken { generation, term: parts.next()??, count: parts.next()?? })
            .filter(|it| it.to_string() == text)
    }
}

impl fmt::Display for FencingToken {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let FencingToken { generation: Generation { epoch, turn }, term, count } = self;
        write!(f, "{epoch:016x}-{turn:08x}-{term:016x}-{count:016x}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tokens_rise_with_the_generation_and_then_with_the_term() {
        let tokens = [(9, 15, 15, 16), (9, 15, 16, 1), (9, 16, 0, 1), (16, 1, 0, 1)]
            .map(|(epoch, turn, term, count)| FencingToken { generation: Generation { epoch, turn }, term, count });
        assert!(tokens.is_sorted_by(|a, b| a < b && a.to_string() < b.to_string()));
        assert_eq!(tokens.map(|token| FencingToken::parse(&token.to_string())), tokens.map(Some));
        assert_eq!(["", "older", "9-f-f-1"].map(FencingToken::parse), [None; 3]);
    }
}

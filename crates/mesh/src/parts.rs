//! What stands before each item in the run. A paced item goes in parts, so that other flows' items can pass between them.

use std::collections::BTreeMap;

use scree_base::Rope;

use crate::limits::PART_BYTES_MAX;

pub const PREFIX_BYTES: usize = size_of::<u32>();
const IS_PART: u32 = 1 << 31;
const IS_FIRST: u32 = 1 << 30;
const IS_LAST: u32 = 1 << 29;
/// A part's flow stands above its length.
const FLOW_SHIFT: u32 = u16::BITS;
const _: () = assert!(PART_BYTES_MAX < 1 << FLOW_SHIFT);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prefix {
    pub length: usize,
    /// `None` for a whole item.
    pub part: Option<Part>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub flow_number: u8,
    pub is_first: bool,
    pub is_last: bool,
}

/// For each flow, the item whose last part has yet to come.
#[derive(Debug, Default)]
pub struct Joiner(BTreeMap<u8, Rope>);

impl Prefix {
    pub fn encode(self) -> [u8; PREFIX_BYTES] {
        let flags = self.part.map_or(0, |Part { flow_number, is_first, is_last }| {
            let ends = (IS_FIRST * u32::from(is_first)) | (IS_LAST * u32::from(is_last));
            IS_PART | ends | (u32::from(flow_number) << FLOW_SHIFT)
        });
        (flags | self.length as u32).to_le_bytes()
    }

    pub fn decode(word: u32) -> Prefix {
        if word & IS_PART == 0 {
            return Prefix { length: word as usize, part: None };
        }
        let (is_first, is_last) = (word & IS_FIRST != 0, word & IS_LAST != 0);
        let part = Part { flow_number: (word >> FLOW_SHIFT) as u8, is_first, is_last };
        Prefix { length: (word as u16).into(), part: Some(part) }
    }
}

impl Joiner {
    /// Returns the item that this completes. One whose beginning was missed, or whose rest was given up, is dropped.
    pub fn push(&mut self, Part { flow_number, is_first, is_last }: Part, bytes: &Rope) -> Option<Rope> {
        if is_first {
            self.0.insert(flow_number, Rope::default());
        }
        let item = self.0.get_mut(&flow_number)?;
        bytes.within(0..bytes.len()).for_each(|strand| item.push(strand));
        is_last.then(|| self.0.remove(&flow_number))?
    }
}

/// Into parts of about equal length. It copies nothing.
pub fn cut(flow_number: u8, mut item: Rope) -> impl Iterator<Item = (Part, Rope)> {
    let count = item.len().div_ceil(PART_BYTES_MAX).max(1);
    (1..=count).rev().map(move |left| {
        let bytes = item.split_to(item.len().div_ceil(left)).expect("it is a share of what is left");
        (Part { flow_number, is_first: left == count, is_last: left == 1 }, bytes)
    })
}

//! Bytes that lie in several places, so that a busy thread can pass them on without copying.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

#[derive(Clone, Debug, Default)]
pub struct Rope {
    strands: VecDeque<Bytes>,
    len: usize,
}

impl Rope {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn strands(&self) -> impl Iterator<Item = &[u8]> {
        self.strands.iter().map(AsRef::as_ref)
    }

    /// The parts of its strands that lie in the range, which may reach beyond its end.
    pub fn within(&self, range: Range<usize>) -> impl Iterator<Item = Bytes> {
        let mut end = 0;
        self.strands.iter().map(move |strand| {
            let start = end;
            end += strand.len();
            strand.slice(range.start.clamp(start, end) - start..range.end.clamp(start, end) - start)
        })
    }

    pub fn push(&mut self, strand: Bytes) {
        self.len += strand.len();
        self.strands.extend(Some(strand).filter(|strand| !strand.is_empty()));
    }

    /// Takes off the first `len` bytes, if there are so many.
    pub fn split_to(&mut self, len: usize) -> Option<Rope> {
        self.len = self.len.checked_sub(len)?;
        let mut front = Rope::default();
        while let Some(strand) = self.strands.front_mut().filter(|_| front.len < len) {
            front.push(strand.split_to(strand.len().min(len - front.len)));
            self.strands.pop_front_if(|strand| strand.is_empty());
        }
        Some(front)
    }

    /// Copies only if there is more than one strand.
    pub fn join(mut self) -> Bytes {
        match &*self.strands.make_contiguous() {
            [only] => only.clone(),
            strands => strands.concat().into(),
        }
    }
}

impl FromIterator<Bytes> for Rope {
    fn from_iter<I: IntoIterator<Item = Bytes>>(strands: I) -> Rope {
        let mut rope = Rope::default();
        strands.into_iter().for_each(|strand| rope.push(strand));
        rope
    }
}

impl<B: Into<Bytes>> From<B> for Rope {
    fn from(bytes: B) -> Rope {
        Rope::from_iter([bytes.into()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_splits_anywhere_as_one_run_of_bytes_would() {
        let rope = Rope::from_iter(["ab", "", "c", "def"].map(Bytes::from));
        for at in 0..=6 {
            let mut back = rope.clone();
            let front = back.split_to(at).unwrap();
            assert_eq!((front.len(), back.len()), (at, 6 - at));
            assert_eq!([front.join(), back.join()], [&b"abcdef"[..at], &b"abcdef"[at..]]);
        }
        assert!(rope.clone().split_to(7).is_none());
    }
}

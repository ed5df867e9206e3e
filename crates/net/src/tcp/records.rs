//! Follows TLS's records through a stream, since TLS does not say how many bring nothing.
//!
//! Such a record is mostly a change of keys, which costs a hundred times what its bytes would.

use crate::frame::FrameError;

const HEADER_BYTES: usize = 5;
/// The end of a handshake is one, and a goodbye another.
const FIRST_EMPTY_MAX: u64 = 4;
/// An honest end changes its key after sixteen times as many.
const RECORDS_PER_EMPTY_MIN: u64 = 1 << 20;

#[derive(Default)]
pub(crate) struct Records {
    header: [u8; HEADER_BYTES],
    /// Of the current record.
    seen_bytes: usize,
    all: u64,
    empty: u64,
}

impl Records {
    /// Takes from `stream` up to the end of a record. Returns that, and whether it ends a record.
    pub fn cut<'a>(&mut self, stream: &mut &'a [u8]) -> (&'a [u8], bool) {
        let of_header = &mut self.header[self.seen_bytes.min(HEADER_BYTES)..];
        of_header.iter_mut().zip(*stream).for_each(|(place, &byte)| *place = byte);
        // While the header is not whole, this is wrong but out of reach.
        let record_bytes = HEADER_BYTES + usize::from(u16::from_be_bytes([self.header[3], self.header[4]]));
        let (piece, rest) = stream.split_at(stream.len().min(record_bytes - self.seen_bytes));
        (*stream, self.seen_bytes) = (rest, (self.seen_bytes + piece.len()) % record_bytes);
        (piece, self.seen_bytes == 0)
    }

    /// For each record after the handshake.
    pub fn count(&mut self, plaintext_bytes: usize) -> Result<(), FrameError> {
        self.all += 1;
        self.empty += u64::from(plaintext_bytes == 0);
        if self.empty > FIRST_EMPTY_MAX + self.all / RECORDS_PER_EMPTY_MIN {
            Err(FrameError::EmptyRecords)
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_are_found_in_any_cutting_of_the_stream() {
        let record = |bytes: u16| [&[23, 3, 3][..], &bytes.to_be_bytes(), &vec![7; bytes.into()]].concat();
        let stream = [300, 0, 1, 17].map(record).concat();
        for chunk_bytes in 1..stream.len() {
            let (mut records, mut offset, mut ends) = (Records::default(), 0, Vec::new());
            for mut chunk in stream.chunks(chunk_bytes) {
                while !chunk.is_empty() {
                    let (piece, is_end) = records.cut(&mut chunk);
                    offset += piece.len();
                    ends.extend(is_end.then_some(offset));
                }
            }
            assert_eq!(ends, [305, 310, 316, 338]);
        }
    }
}

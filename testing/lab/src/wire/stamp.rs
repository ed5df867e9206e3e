//! The lab's envelope around each write to a socket: when it was made, and how long it is.

use std::time::Duration;

use crate::clock;

pub const STAMP_BYTES: usize = 12;
/// More than any one write of a node, whose frames are bounded. A longer one is cut short, as sockets may.
pub const WRITE_BYTES_MAX: usize = 256 << 10;

pub fn stamp(sent: Duration, length: usize) -> [u8; STAMP_BYTES] {
    let mut stamp = [0; STAMP_BYTES];
    stamp[..8].copy_from_slice(&clock::to_nanos(sent).to_le_bytes());
    stamp[8..].copy_from_slice(&(length as u32).to_le_bytes());
    stamp
}

/// Cuts a stream of bytes back into the writes that made it.
#[derive(Default)]
pub struct Unstamper {
    stamp: Vec<u8>,
    body: Vec<u8>,
}

impl Unstamper {
    /// Consumes `input` up to the end of the next write, and returns that write with its time once it is whole.
    pub fn next(&mut self, input: &mut &[u8]) -> Option<(Duration, Vec<u8>)> {
        fill(&mut self.stamp, STAMP_BYTES, input)?;
        let sent = Duration::from_nanos(u64::from_le_bytes(*self.stamp.first_chunk()?));
        let length = u32::from_le_bytes(*self.stamp.last_chunk()?) as usize;
        fill(&mut self.body, length.min(WRITE_BYTES_MAX), input)?;
        self.stamp.clear();
        Some((sent, std::mem::take(&mut self.body)))
    }
}

fn fill(part: &mut Vec<u8>, length: usize, input: &mut &[u8]) -> Option<()> {
    let missing = length - part.len();
    part.reserve_exact(missing);
    part.extend_from_slice(input.split_off(..missing.min(input.len()))?);
    (part.len() == length).then_some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_come_back_however_the_stream_is_cut() {
        let writes = [(Duration::from_nanos(7), vec![1; 40]), (Duration::from_secs(9), vec![2])];
        let stream = writes.iter().flat_map(|(sent, body)| [&stamp(*sent, body.len())[..], body].concat());
        let stream: Vec<u8> = stream.collect();
        for size in 1..=stream.len() {
            let (mut unstamper, mut found) = (Unstamper::default(), Vec::new());
            for mut piece in stream.chunks(size) {
                found.extend(std::iter::from_fn(|| unstamper.next(&mut piece)));
            }
            assert_eq!(found, writes);
        }
    }
}

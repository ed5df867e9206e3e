//! Cut-through: the front of a long frame travels on while the rest is still on the line.
//!
//! A dialler sends such a frame as two records. Its callee shows the front to [the machine](scree_mesh::Machine::foresee),
//! and passes it to the neighbour that this names. When the machine later sends that neighbour the whole frame, the transport
//! compares the two, and leaves out what the neighbour has. So a machine gets exactly the frames that the other has sent, and
//! a false front costs only its own bytes.
//!
//! ```text
//! front: | length u24 | 1 | the first bytes of a frame |
//! rest:  | length u24 | 2 | patch's length u16 | patch | the bytes that follow the front |
//! ```
//!
//! A connection has one front at a time, which the next replaces and a rest uses up. The patch takes the place of its first
//! bytes, since each node puts its own name and times there.

use std::time::{Duration, Instant};

use bytes::Bytes;
use scree_mesh::{FRAME_BYTES_MAX, Transmit};

use super::parity::GROUP_BYTES_MAX;
use crate::frame::{FrameError, WHOLE};

/// Of the link protocol.
pub(super) const FIRST_VERSION: u8 = 5;
pub const FRONT: u8 = 1;
pub const REST: u8 = 2;
/// A shorter one would not pay for the check of its signature.
const FRONT_BYTES_MIN: usize = 16 << 10;
/// A front whose frame has not followed by then is taken back, so that the neighbour does not seem to hoard it.
const PATIENCE: Duration = Duration::from_millis(20);

/// What a [`crate::Deframer`] cuts, with its kind.
pub(super) type Record = (u8, Transmit);

/// The reader's side.
#[derive(Default)]
pub struct Joiner {
    front: Bytes,
    is_new: bool,
}

/// The writer's side: the front that it has passed on, until when, and the payload that was counted for it.
#[derive(Default)]
pub(super) struct Splitter(Option<(Bytes, Instant, u32)>);

impl Joiner {
    /// Returns the frame that the record completes.
    pub fn take(&mut self, kind: u8, record: Bytes) -> Result<Option<Bytes>, FrameError> {
        match kind {
            WHOLE => Ok(Some(record)),
            FRONT if record.len() <= GROUP_BYTES_MAX => {
                (self.is_new, self.front) = (record.len() >= FRONT_BYTES_MIN, record);
                Ok(None)
            }
            REST => join(&std::mem::take(self).front, &record).map(Some).ok_or(FrameError::Misfit),
            _ => Err(FrameError::Misfit),
        }
    }

    pub fn has_new_front(&self) -> bool {
        self.is_new
    }

    /// Each once, unless its rest has come meanwhile.
    pub fn poll_front(&mut self) -> Option<Bytes> {
        std::mem::take(&mut self.is_new).then(|| self.front.clone())
    }

    pub fn held_bytes(&self) -> usize {
        self.front.len()
    }
}

fn join(front: &[u8], record: &[u8]) -> Option<Bytes> {
    let (&patch_bytes, record) = record.split_first_chunk()?;
    let (patch, rest) = record.split_at_checked(u16::from_le_bytes(patch_bytes).into())?;
    let kept = front.get(patch.len()..).filter(|_| front.len() + rest.len() <= FRAME_BYTES_MAX)?;
    Some([patch, kept, rest].concat().into())
}

impl Splitter {
    /// `None` while another front waits for its frame.
    pub fn pass(&mut self, now: Instant, front: Bytes, payload_bytes: u32) -> Option<Record> {
        self.0.is_none().then(|| {
            self.0 = Some((front.clone(), now + PATIENCE, payload_bytes));
            (FRONT, Transmit { body: front, payload_bytes, ..Transmit::default() })
        })
    }

    /// The records for a frame. It is cut in two if it exceeds a packet of so many bytes anyway.
    pub fn split(&mut self, mut frame: Transmit, packet_bytes: Option<usize>) -> (Option<Record>, Record) {
        if let Some((front, _, counted)) = self.0.take_if(|(front, ..)| begins_with(&frame, front)) {
            let differs = frame.head.iter().zip(&front).rposition(|(own, passed)| own != passed);
            let patch = &frame.head[..differs.map_or(0, |last| last + 1)];
            let head = [&(patch.len() as u16).to_le_bytes(), patch].concat().into();
            let (body, payload_bytes) =
                (frame.body.slice(front.len() - frame.head.len()..), frame.payload_bytes.saturating_sub(counted));
            return (None, (REST, Transmit { head, body, payload_bytes, ..frame }));
        }
        let bytes = frame.head.len() + frame.body.len();
        let front_bytes = packet_bytes.filter(|&it| bytes > it).map_or(0, |it| it.min(bytes / 2));
        if self.0.is_some() || front_bytes < FRONT_BYTES_MIN.max(frame.head.len()) {
            return (None, (WHOLE, frame));
        }
        let body = frame.body.split_to(front_bytes - frame.head.len());
        let payload_bytes = frame.payload_bytes.min(body.len() as u32);
        let rest =
            Transmit { head: Bytes::from_static(&[0; 2]), payload_bytes: frame.payload_bytes - payload_bytes, ..frame };
        (Some((FRONT, Transmit { head: frame.head, body, payload_bytes, ..Transmit::default() })), (REST, rest))
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.0.as_ref().map(|&(_, until, _)| until)
    }

    pub fn poll_withdrawal(&mut self, now: Instant) -> Option<Record> {
        self.0.take_if(|&mut (_, until, _)| until <= now).map(|_| (FRONT, Transmit::default()))
    }
}

/// Apart from its head, which a patch can replace.
fn begins_with(frame: &Transmit, front: &[u8]) -> bool {
    let of_body = front.get(frame.head.len()..).filter(|_| frame.head.len() <= u16::MAX.into());
    of_body.is_some_and(|it| !it.is_empty() && frame.body.starts_with(it))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn frame(head: u8, body: &Bytes) -> Transmit {
        let head = [[head; 20], [0; 20]].concat().into();
        Transmit { head, body: body.clone(), payload_bytes: body.len() as u32, ..Transmit::default() }
    }

    fn bytes(transmit: &Transmit) -> Bytes {
        [&transmit.head[..], &transmit.body].concat().into()
    }

    fn body(rng: &mut StdRng, bytes: usize) -> Bytes {
        let mut body = vec![0; bytes];
        rng.fill(&mut body[..]);
        body.into()
    }

    #[test]
    fn a_frame_whose_front_has_gone_ahead_costs_only_its_rest_and_what_differs_in_its_head() {
        let (body, mut splitter) = (body(&mut StdRng::seed_from_u64(1), 80_000), Splitter::default());
        splitter.pass(Instant::now(), bytes(&frame(1, &body)).slice(..40_040), 40_000);
        let (None, (REST, rest)) = splitter.split(frame(2, &body), None) else { panic!("the front is not used") };
        assert_eq!((bytes(&rest).len(), rest.payload_bytes), (2 + 20 + 40_000, 40_000));
    }

    #[test]
    fn whatever_fronts_are_passed_on_the_frames_arrive_as_they_were_sent() {
        let (mut rng, mut now) = (StdRng::seed_from_u64(1), Instant::now());
        let (mut splitter, mut joiner, mut kinds) = (Splitter::default(), Joiner::default(), [0; 3]);
        let bodies = [0, 100, 30_000, 61_000, 80_000, FRAME_BYTES_MAX - 40].map(|bytes| body(&mut rng, bytes));
        for _ in 0..5000 {
            now += PATIENCE.mul_f64(rng.random::<f64>() / 4.0);
            let (sent, mut records) = (frame(rng.random(), &bodies[rng.random_range(0..6)]), Vec::new());
            records.extend(splitter.poll_withdrawal(now));
            let mut expected = Vec::new();
            if rng.random() {
                let mut front = bytes(&sent).to_vec();
                front.truncate(rng.random_range(1..=GROUP_BYTES_MAX));
                let place = rng.random_range(0..front.len());
                front[place] ^= u8::from(rng.random_ratio(1, 3));
                records.extend(splitter.pass(now, front.into(), 0));
            } else {
                expected.push(bytes(&sent));
                let (first, last) = splitter.split(sent, rng.random::<bool>().then_some(59_000));
                records.extend(first.into_iter().chain([last]));
            }
            records.iter().for_each(|&(kind, _)| kinds[usize::from(kind)] += 1);
            let frames = records.iter().filter_map(|(kind, record)| joiner.take(*kind, bytes(record)).unwrap());
            assert_eq!(Vec::from_iter(frames), expected);
            assert_eq!(joiner.held_bytes() > 0, splitter.poll_timeout().is_some());
        }
        assert!(kinds.iter().all(|&count| count > 100), "{kinds:?}");
    }

    #[test]
    fn records_that_do_not_fit_together_are_refused() {
        let outcome = |front_bytes, rest: Vec<u8>| {
            let mut joiner = Joiner::default();
            joiner.take(FRONT, vec![0; front_bytes].into()).and_then(|_| joiner.take(REST, rest.into())).map(drop)
        };
        let long = vec![0; 2 + FRAME_BYTES_MAX - 10];
        assert_eq!(outcome(10, long.clone()), Ok(()));
        let misfits =
            [(11, long), (GROUP_BYTES_MAX + 1, vec![0; 2]), (1, vec![2, 0, 7, 7]), (9, vec![2, 0, 7]), (9, vec![0])];
        misfits.into_iter().for_each(|(front, rest)| assert_eq!(outcome(front, rest), Err(FrameError::Misfit)));
    }
}

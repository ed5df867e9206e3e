//! What two tunnels say to each other. Each frame is one message.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::clock::Time;

const VERSION: u8 = 1;

/// Drawn at each start of a tunnel.
pub type Run = u64;
/// Drawn by the listening tunnel.
pub type ConnectionId = u64;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Frame {
    pub from: Run,
    /// `None` until the far tunnel has been heard.
    pub to: Option<Run>,
    pub sent_at: Time,
    pub body: Body,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Body {
    Greeting {
        max_delay_ms: u32,
    },
    Part {
        connection: ConnectionId,
        /// By the recipient's clock, what it tells of happened no earlier.
        since: Time,
        part: Part,
    },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Part {
    Open,
    Bytes(Vec<u8>),
    /// No more bytes follow in this direction.
    End,
    /// So much more has been written, counted with each piece's cost.
    Credit(u32),
    Reset,
}

impl Frame {
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(&(VERSION, self)).expect("a vector takes all")
    }

    pub fn decode(bytes: &[u8]) -> Option<Frame> {
        borsh::from_slice(bytes.strip_prefix(&[VERSION])?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::PIECE_BYTES_MAX;

    #[test]
    fn the_longest_fits_a_message_and_no_part_of_it_passes() {
        let (time, part) = (Time::from_millis(1), Part::Bytes(vec![7; PIECE_BYTES_MAX]));
        let body = Body::Part { connection: 1, since: time, part };
        let bytes = Frame { from: 2, to: Some(3), sent_at: time, body }.encode();
        assert!(bytes.len() <= scree_api::PAYLOAD_BYTES_MAX && Frame::decode(&bytes).is_some());
        assert!([0, 1, 40, bytes.len() - 1].iter().all(|&length| Frame::decode(&bytes[..length]).is_none()));
    }
}

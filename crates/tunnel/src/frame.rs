//! What two tunnels say to each other. Each frame is one message.

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::clock::Time;

const VERSION: u8 = 2;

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
    /// The recipient's clock showed at least this at that moment. `None` until the recipient is the peer.
    pub sent_at_far: Option<Time>,
    pub body: Body,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Body {
    Greeting {
        max_delay_ms: u32,
    },
    Part {
        connection: ConnectionId,
        /// How old what it tells of was when it was sent.
        age_us: u64,
        part: Part,
    },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Part {
    Open,
    Bytes(Vec<u8>),
    /// The first of these was sent as urgent data.
    Urgent(Vec<u8>),
    /// No more bytes follow in this direction.
    End,
    /// So much more has been written, counted with each piece's cost. The first also says that the target has answered.
    Credit(u32),
    /// The program has gone, and bytes for it were lost. Those that it wrote before still follow.
    Gone,
    /// The program's socket is finished, and all that it wrote has been sent. Each tunnel says so once, or else resets.
    Closed,
    /// Whatever has not been delivered is given up.
    Reset,
}

impl Frame {
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(&(VERSION, self)).expect("a vector takes all")
    }

    pub fn decode(bytes: &[u8]) -> Result<Frame> {
        let (&version, frame) = bytes.split_first().context("the far tunnel has sent an empty frame")?;
        ensure!(
            version == VERSION,
            "the far tunnel speaks version {version} of the protocol, and this one {VERSION}: run one release at both sites"
        );
        borsh::from_slice(frame).context("the far tunnel cannot be understood")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::PIECE_BYTES_MAX;

    #[test]
    fn the_longest_fits_a_message_and_no_part_of_it_passes() {
        let (time, part) = (Time::from_millis(1), Part::Bytes(vec![7; PIECE_BYTES_MAX]));
        let body = Body::Part { connection: 1, age_us: 1, part };
        let bytes = Frame { from: 2, to: Some(3), sent_at: time, sent_at_far: Some(time), body }.encode();
        assert!(bytes.len() <= scree_api::PAYLOAD_BYTES_MAX && Frame::decode(&bytes).is_ok());
        assert!([0, 1, 40, bytes.len() - 1].iter().all(|&length| Frame::decode(&bytes[..length]).is_err()));
    }

    #[test]
    fn another_version_is_named() {
        let refusal = Frame::decode(&[1, 0, 0]).err().unwrap().to_string();
        assert!(refusal.contains("version 1") && refusal.contains("both sites"), "{refusal}");
    }
}

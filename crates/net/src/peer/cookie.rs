//! How a callee tells its neighbour's calls from those of a thief who has the same key.
//!
//! All that the thief lacks is the neighbour's address. So each call shows a random *cookie*, which only ever goes to
//! the callee's address, and a callee in doubt *inquires*: it dials the neighbour, who answers with the cookie's hash.
//! Anybody may be told that *voucher*, so an inquiry needs no handshake, and has no allowance that could be used up.

use borsh::{BorshDeserialize, BorshSerialize};

/// As long as QUIC's first connection id has room for. It is soon replaced, which limits a search for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cookie([u8; 8]);

pub(crate) type Voucher = [u8; blake3::OUT_LEN];

impl Cookie {
    /// In a preamble, it asks for the callee's voucher and for no connection.
    pub const INQUIRY: Cookie = Cookie([0; 8]);

    pub fn draw() -> Cookie {
        Cookie(rand::random())
    }

    pub(crate) fn voucher(self) -> Voucher {
        blake3::derive_key("scree 2 link voucher", &self.0)
    }
}

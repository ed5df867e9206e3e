//! How the membership log reaches every node, and how an endpoint learns who has it.
//!
//! A node with stale keys has no links, so none of this uses them. All that it carries is signed, and goes over plain
//! calls that anybody can make. A caller only gives, and only to the address in its charter. A callee only says how far
//! it has got.

mod by_hand;
mod call_back;
mod callers;
mod gossip;
mod hold;
mod inquiry;
mod message;
mod neighbour;
mod roll;
mod roll_call;
mod rota;
pub mod tuning;

pub use by_hand::Withdrawal;
pub use gossip::{Action, Call, Gossip};
pub use hold::Holding;
pub use inquiry::Wait;
pub use message::{MAGIC, Message, Serials, Summary};
pub use roll::Roll;
pub use roll_call::{Heartbeat, Reply, Report, RollCall, RollId};

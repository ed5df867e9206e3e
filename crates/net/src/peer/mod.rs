//! Who a neighbour is, and what it may take of this node, over any transport.

pub mod address;
pub mod bodies;
pub mod buffer_budget;
pub mod call_budget;
pub mod cookie;
pub mod frame_budget;
pub mod identity;
pub mod peers;
pub mod preamble;
pub mod sockets;
pub mod tls;
pub mod turns;
pub mod warnings;

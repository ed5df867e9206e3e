//! What the nodes decide, for a simulator to count and print. It only flows outward, and costs nothing unless somebody
//! is [`listen`]ing on this thread.

use std::cell::RefCell;
use std::time::Duration;

use scree_base::NodeId;
use serde::Serialize;

thread_local! {
    static HEARD: RefCell<Option<Vec<Decision>>> = const { RefCell::new(None) };
}

#[derive(Clone, Debug, Serialize)]
#[serde(tag = "does", rename_all = "snake_case")]
pub enum Decision {
    /// An endpoint signs a packet. `path` is the one that it means it to take, if any, and `reason` is for a reader.
    Send { serial: u64, offset: u64, bytes: u64, path: Vec<NodeId>, reason: String },
    /// An endpoint holds a link to blame for a packet that it sent `age` ago.
    Charge { link: [NodeId; 2], age: Duration, reason: &'static str },
    /// The scheduled mode strikes a link for a packet that it sent `age` ago. `mbit_s` is the rate of the packet's
    /// class and all below it. A strike `closes` the link if no path with it stays within the class's ceiling.
    Strike { link: [NodeId; 2], age: Duration, mbit_s: f64, allowed: Duration, closes: bool },
    /// A node offers a packet to a neighbour.
    HandOver { next_hop: NextHopChoice },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NextHopChoice {
    /// The one that the packet's origin put first.
    Planned,
    /// The best that is left, as those before it are down or have had the packet.
    Detour,
    /// A better one works, but its backlog has raised it or left it no room.
    ByHeight,
}

/// Runs `work`, and returns what was decided in it.
pub fn listen(work: impl FnOnce()) -> Vec<Decision> {
    HEARD.set(Some(Vec::new()));
    work();
    HEARD.take().unwrap_or_default()
}

pub(crate) fn note(decision: impl FnOnce() -> Decision) {
    HEARD.with_borrow_mut(|heard| heard.as_mut().map(|heard| heard.push(decision())));
}

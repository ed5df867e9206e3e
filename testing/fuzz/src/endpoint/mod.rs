//! The two endpoints among relays that hold their own real keys and say what they like.
//!
//! Whatever they claim, neither endpoint panics, spins or grows, the one honest relay is never convicted, and the path
//! through it carries the data in the end.

mod mesh;
mod relays;
#[cfg(test)]
mod tests;
mod timed;

use std::num::NonZeroU32;
use std::time::Duration;

use arbitrary::Arbitrary;
use mesh::{Mesh, Passage};
use relays::{CORRUPT, Conduct, HONEST};
use scree_base::NodeId;
use scree_mesh::Settings;
use scree_mesh::wire::Outcome;
use timed::TimedStep;

use crate::clock::Magnitude;
use crate::script::steps;

pub const HEAP_BYTES_MAX: usize = 16 << 20;
const WAIT_MAX: Duration = Duration::from_millis(400);
const ITEM_BYTES_MAX: u32 = 200 << 10;
/// More than floods alone could carry in the time allowed.
const LAST_ITEM_BYTES: usize = 100 << 10;
const LINE_KBIT_S: u32 = 20_000;
const DELIVERY_TIME_MAX: Duration = Duration::from_secs(10);

#[derive(Debug, Arbitrary)]
pub enum Step {
    Wait(Magnitude),
    /// Both processes stand still, and their timers fire late.
    Pause(Magnitude),
    Send {
        by_receiver: bool,
        bytes: Magnitude,
    },
    Behave(Liar, Conduct),
    /// For this long.
    Exclude(Liar, Magnitude),
    /// From the receiver if true, and else from the sender.
    Disconnect(Liar, bool),
    /// Something more about a recent packet.
    Add {
        age: u8,
        extra: Extra,
        /// The nodes that it is said to have gone to after its first hop.
        trail: Vec<u8>,
    },
}

#[derive(Debug, Arbitrary)]
pub enum Extra {
    Replay,
    Record(Liar),
    Stalled {
        is_stuck: bool,
    },
    /// With the signatures of the last on the trail, if that is a relay.
    Timeout,
    /// The packet's own, or else the latest.
    Ack,
}

#[derive(Clone, Copy, Debug, Arbitrary)]
pub struct Liar(u8);

pub fn run(input: &[u8]) {
    let (mut mesh, mut items_sent) = (Mesh::new(), 0);
    for step in steps::<Step>(input) {
        items_sent += usize::from(matches!(step, Step::Send { .. }));
        step.take(&mut mesh);
        mesh.wait(Duration::ZERO);
    }
    check_delivery(&mut mesh, items_sent);
    assert!(!mesh.convicted.contains(&HONEST));
}

/// The same with the scheduled mode alone, with few rate classes.
pub fn rate_classes(input: &[u8]) {
    let settings = Settings {
        fast_router: false,
        line_kbit_s: NonZeroU32::new(LINE_KBIT_S),
        flooding: false,
        ..Settings::default()
    };
    let (mut mesh, mut items_sent) = (Mesh::with(&settings), 0);
    for step in steps::<TimedStep>(input) {
        items_sent += usize::from(matches!(step, TimedStep::Other(Step::Send { .. })));
        step.take(&mut mesh);
        mesh.wait(Duration::ZERO);
    }
    check_delivery(&mut mesh, items_sent);
    assert!(!mesh.convicted.contains(&HONEST));
}

fn check_delivery(mesh: &mut Mesh, items_sent: usize) {
    mesh.endpoints[0].send(vec![0; LAST_ITEM_BYTES].into(), 0);
    let deadline = mesh.clock.now + DELIVERY_TIME_MAX;
    while mesh.items_delivered <= items_sent {
        assert!(mesh.clock.now < deadline, "the honest path is not used: {:?}", mesh.endpoints[0].survey(deadline));
        mesh.wait(Duration::from_millis(2));
    }
}

impl Step {
    fn take(self, mesh: &mut Mesh) {
        let now = mesh.clock.now;
        match self {
            Step::Wait(span) => mesh.wait(WAIT_MAX.min(span.into())),
            Step::Pause(span) => _ = mesh.clock.advance(None, now + span.into()),
            Step::Send { by_receiver, bytes } => {
                let item = vec![0; u32::from(bytes).clamp(1, ITEM_BYTES_MAX) as usize];
                mesh.endpoints[usize::from(by_receiver)].send(item.into(), 0);
            }
            Step::Behave(liar, conduct) => mesh.puppet(liar.node()).conduct = conduct,
            Step::Exclude(liar, term) => mesh.endpoints[0].exclude(liar.node(), now + term.into()),
            Step::Disconnect(liar, end) => mesh.disconnect(liar.node(), node(end.into())),
            Step::Add { age, extra, trail } => {
                let passage = mesh.recent.get(usize::from(age)).cloned();
                let trail: Vec<_> = trail.into_iter().take(8).map(|index| node(index % 8)).collect();
                passage.into_iter().for_each(|passage| extra.add(mesh, passage, &trail));
            }
        }
    }
}

impl Extra {
    fn add(&self, mesh: &mut Mesh, passage: Passage, trail: &[NodeId]) {
        let path = [&[passage.origin, passage.first_hop], trail].concat();
        let [upstream, downstream] = *path.last_chunk().expect("it has a first hop");
        let outcome = match *self {
            Extra::Replay => return mesh.carry(passage),
            // The honest relay vouches only for what it has seen.
            _ if path[1..path.len().max(3) - 1].contains(&HONEST) => return,
            Extra::Record(liar) => Outcome::Record(mesh.puppet(liar.node()).record().into()),
            Extra::Stalled { is_stuck } => Outcome::Stalled { is_stuck },
            Extra::Timeout => {
                let custody = mesh
                    .puppets
                    .contains_key(&downstream)
                    .then(|| mesh.sign_for_two([upstream, downstream], passage.id));
                mesh.puppet(passage.first_hop).timeout(custody.unwrap_or_default())
            }
            Extra::Ack => {
                let own = mesh.acks.iter().find(|(packet, _)| *packet == passage.id);
                let Some((_, ack)) = own.or(mesh.acks.front()) else { return };
                ack.clone()
            }
        };
        mesh.report(passage.id, &path, outcome);
    }
}

impl Liar {
    fn node(self) -> NodeId {
        CORRUPT[usize::from(self.0) % CORRUPT.len()]
    }
}

/// Most of these do not exist.
fn node(index: u8) -> NodeId {
    NodeId::from_index(index.into())
}

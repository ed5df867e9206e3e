//! Groups whose leaders change in any order, beside a thief who has all relays' keys and has overheard every frame.
//!
//! Followers originate nothing, no honest relay can be convicted, and the last leaders find each other.

mod mesh;
#[cfg(test)]
mod tests;

use std::time::Duration;

use arbitrary::Arbitrary;
use mesh::{Mesh, Sent};
use scree_base::NodeId;
use scree_mesh::wire::Frame;
use scree_mesh::{Event, Routes, Settings};

use crate::cast::on_the_wire;
use crate::script;

pub const HEAP_BYTES_MAX: usize = 64 << 20;
const STEPS_MAX: usize = 48;
/// Under the router's credit, so that no later layer can make up for a fault.
const RECOVERY: Duration = Duration::from_secs(7);

/// A `u8` that names a node counts round all of them.
#[derive(Debug, Arbitrary)]
enum Step {
    Wait {
        centiseconds: u8,
    },
    /// The earlier leader is not told.
    Elect(u8),
    /// As in a group that has lost its disks.
    ElectInAnyTerm(u8, u8),
    Follow(u8),
    Send(u8, u8),
    Brief {
        leader: u8,
        follower: u8,
        spoil: Option<(u8, u8)>,
    },
    Pause(u8),
    Resume(u8),
    CutPower(u8),
    Start(u8),
    Reload(u8),
    Replay {
        frames_ago: u16,
        relay: u8,
        to: u8,
    },
    FeignRole {
        term: Option<u64>,
        relay: u8,
        to: u8,
    },
}

pub fn run(input: &[u8]) {
    let Some((&shape, input)) = input.split_first() else { return };
    let digit = |place: u32| usize::from(shape) / 3usize.pow(place) % 3;
    let settings = Settings { fast_router: digit(3) > 0, ..Settings::default() };
    let mut mesh = Mesh::new(digit(0) as u32, [1, 2].map(|place| [3, 1, 5][digit(place)]), settings);
    let nodes: Vec<_> = mesh.mesh_endpoints.keys().chain(mesh.relays.keys()).copied().collect();
    [NodeId::SENDER, NodeId::RECEIVER].into_iter().for_each(|end| mesh.elect(end, 1));
    for (term, step) in (2..).zip(script::steps(input).take(STEPS_MAX)) {
        mesh.play(step, term, |number| nodes[usize::from(number) % nodes.len()]);
        mesh.wait(5 * mesh::DELAY);
    }
    mesh.paused.clear();
    for &node in &nodes {
        if !mesh.mesh_endpoints.contains_key(&node) && !mesh.relays.contains_key(&node) {
            mesh.start(node);
        }
        mesh.step_down(node);
    }
    let last = |end| nodes.iter().copied().rfind(|node| node.end() == end).expect("each end has a member");
    let [sender, receiver] = [NodeId::SENDER, NodeId::RECEIVER].map(last);
    [sender, receiver].into_iter().for_each(|member| mesh.elect(member, 1 << 32));
    assert!(mesh.carry(sender, receiver, RECOVERY).is_some(), "nothing reaches the receiver");
    assert!(mesh.carry(receiver, sender, RECOVERY).is_some(), "nothing reaches the sender");
    mesh.audit();
}

impl Mesh {
    fn elect(&mut self, member: NodeId, term: u64) {
        self.mesh_endpoints
            .get_mut(&member)
            .into_iter()
            .for_each(|mesh_endpoint| mesh_endpoint.lead(self.clock.now, term));
        self.set_status(member, &format!("{member} in {term}"));
    }

    fn step_down(&mut self, member: NodeId) {
        self.mesh_endpoints.get_mut(&member).into_iter().for_each(|mesh_endpoint| mesh_endpoint.follow(self.clock.now));
    }

    fn set_status(&mut self, member: NodeId, status: &str) {
        self.mesh_endpoints
            .get_mut(&member)
            .into_iter()
            .for_each(|mesh_endpoint| mesh_endpoint.set_status(status.to_owned().into()));
    }

    /// Sends a new item, and returns how long it took.
    fn carry(&mut self, from: NodeId, to: NodeId, patience: Duration) -> Option<Duration> {
        let item = format!("{from} at {:?}", self.clock.now).into_bytes();
        self.mesh_endpoints.get_mut(&from)?.send(item.clone().into(), 0);
        let is_it =
            |(at, event): &(NodeId, Event)| *at == to && matches!(event, Event::Item(it) if it.clone().join() == item);
        self.wait_for(patience, |mesh| mesh.events.iter().any(is_it))
    }

    fn play(&mut self, step: Step, term: u64, node: impl Fn(u8) -> NodeId) {
        match step {
            Step::Wait { centiseconds } => self.wait(Duration::from_millis(10 * u64::from(centiseconds))),
            Step::Elect(member) => self.elect(node(member), term),
            Step::ElectInAnyTerm(member, term) => self.elect(node(member), 1 + u64::from(term)),
            Step::Follow(member) => self.step_down(node(member)),
            Step::Send(member, size) => {
                if let Some(mesh_endpoint) = self.mesh_endpoints.get_mut(&node(member)) {
                    mesh_endpoint.send(vec![size; 1 + 100 * usize::from(size)].into(), 0);
                }
            }
            Step::Brief { leader, follower, spoil } => _ = self.brief(node(leader), node(follower), spoil),
            Step::Pause(number) => _ = self.paused.insert(node(number)),
            Step::Resume(number) => _ = self.paused.remove(&node(number)),
            Step::CutPower(number) => self.cut_power(node(number)),
            Step::Start(number) => self.start(node(number)),
            Step::Reload(number) => self.reload(node(number)),
            Step::Replay { frames_ago, relay, to } if node(relay).is_relay() => {
                let signed = self.sent.iter().rev().filter(|sent| sent.is_worth_replaying());
                let frame = signed.cycle().nth(frames_ago.into()).map(|sent| on_the_wire(&sent.frame.encode()));
                self.squat(node(relay), node(to), frame);
            }
            Step::FeignRole { term, relay, to } if node(relay).is_relay() => {
                self.squat(node(relay), node(to), [Frame::Heartbeat, Frame::Role { term }].map(|it| it.encode().head));
            }
            Step::Replay { .. } | Step::FeignRole { .. } => {}
        }
    }

    /// Hands on the leader's routes, perhaps with another byte at some place.
    fn brief(&mut self, leader: NodeId, follower: NodeId, spoil: Option<(u8, u8)>) -> Option<()> {
        let mut bytes = self.mesh_endpoints.get(&leader)?.export_routes(self.clock.now).to_bytes();
        if let Some((place, byte)) = spoil {
            *bytes.get_mut(usize::from(place))? = byte;
        }
        self.mesh_endpoints.get_mut(&follower)?.import_routes(self.clock.now, Routes::from_bytes(&bytes).ok()?);
        Some(())
    }
}

impl Sent {
    /// A call may bring it, and an endpoint has signed it.
    fn is_worth_replaying(&self) -> bool {
        matches!(self.frame, Frame::Offer { .. } | Frame::Flood(_) | Frame::Beacon(_) | Frame::Share { .. })
    }
}

//! A member of a group follows or leads. To the rest of the mesh each term is a new incarnation of its end.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use rand::Rng;
use scree_base::{Incarnation, Instant, Malformed, NodeId, decode, encode};

use super::fallback::Fallback;
use super::presence::Presence;
use super::seal::{Seal, Ticket};
use super::{MeshEndpoint, TOLD_TERM_MAX};
use crate::limits::{ROUTES_BYTES_MAX, SHARED_EXCLUSIONS_MAX};
use crate::link_tuning::{HEARTBEAT_INTERVAL, HEARTBEAT_PATIENCE};
use crate::mode::{Sweep, is_vast};
use crate::router::Summary;
use crate::{Connection, Side};

/// A line that is silent for longer has missed a heartbeat.
const LINE_SILENCE: Duration = HEARTBEAT_INTERVAL.saturating_add(HEARTBEAT_PATIENCE);

/// One direction of a member's link to a neighbour. A firewall may pass one and not the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Line {
    pub peer: NodeId,
    pub is_dialled: bool,
}

/// What a leader has learnt of the mesh. Only speed depends on it, so it may be lost, late or repeated.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Routes {
    router: Summary,
    /// With the seconds that each has left.
    exclusions: Vec<(NodeId, u32)>,
    /// What the far end will ask of the next incarnation. With it, a successor saves a round trip.
    ticket: Option<Ticket>,
    sweep: Sweep,
}

impl Routes {
    /// No more than [`ROUTES_BYTES_MAX`].
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Routes, Malformed> {
        if bytes.len() <= ROUTES_BYTES_MAX { decode(bytes) } else { Err(Malformed) }
    }
}

impl MeshEndpoint {
    /// A lone end always does. A member starts as a follower.
    pub fn is_leading(&self) -> bool {
        self.slide.term().is_some()
    }

    /// The lines that have lately brought this member anything. While neighbours hear one member, they send heartbeats to all.
    pub fn lines_heard(&self, now: Instant) -> Vec<Line> {
        self.frames_at.iter().filter(|&(_, &at)| now - at < LINE_SILENCE).map(|(&line, _)| line).collect()
    }

    /// Has a leader send heartbeats on those for a while, as its followers do.
    pub fn try_lines(&mut self, now: Instant, lines: &[Line]) {
        lines.iter().for_each(|line| self.slide.try_link(now, line.peer.end()));
    }

    /// Since the far end last showed that it runs, or else since the start of the term.
    pub fn silence(&self, now: Instant) -> Duration {
        now - self.presence.seen_at
    }

    /// The charter bounds how many lines there are.
    pub(super) fn note_frame(&mut self, now: Instant, Connection { peer, side }: Connection) {
        if self.is_member && self.frames_at.insert(Line { peer, is_dialled: side == Side::Dialled }, now).is_none() {
            self.frames_at.retain(|line, _| self.slide.charter.is_neighbour(line.peer));
        }
    }

    /// For a new one that speaks for its end alone, although the charter makes it one of a group.
    pub fn alone(mut self) -> MeshEndpoint {
        if std::mem::take(&mut self.is_member) {
            self.slide.lead(Instant::START, 0, self.slide.ledger.incarnation());
        }
        self
    }

    /// This member has been elected in `term`, which is above 0. It means nothing to a lone end.
    pub fn lead(&mut self, now: Instant, term: u64) {
        assert!(term > 0, "nobody is elected in term 0");
        if !self.is_member || self.slide.term() == Some(term) {
            return;
        }
        self.follow(now);
        let incarnation = Incarnation::draw_in_term(term, &mut self.rng);
        self.slide.lead(now, term, incarnation);
        self.seal = Seal::new(
            self.slide.charter.node,
            incarnation,
            self.settings.dialect,
            &self.slide.key,
            MeshEndpoint::far_keys(&self.slide.charter),
        );
        (self.presence, self.fallback) = (Presence::new(now, incarnation), Fallback::in_term(now, term));
        let (Routes { router, exclusions, ticket, sweep }, imported_at) = std::mem::take(&mut self.routes);
        self.ticket = ticket;
        if is_vast(self.shape.relays) {
            self.fallback.arbiter.inherit(now, sweep);
        }
        self.router.import(now, &router, now - imported_at);
        for (relay, left_s) in exclusions {
            self.exclude(relay, (imported_at + Duration::from_secs(left_s.into())).min(now + TOLD_TERM_MAX));
        }
    }

    /// Steps down. Items, events, the status and the session are dropped, as by a restart, and only the connections, the
    /// routes and the flows' statuses, whose streams have terms of their own, are kept. It means nothing to a lone end.
    pub fn follow(&mut self, now: Instant) {
        if !self.is_member || !self.is_leading() {
            return;
        }
        let (charter, key) = (self.slide.charter.clone(), self.slide.key.clone());
        let mut follower = MeshEndpoint::new(charter, key, self.settings.clone(), self.rng.random());
        (follower.is_member, follower.sealer) = (true, self.sealer.take());
        for (flow, status) in std::mem::take(&mut self.flow_statuses).into_newest() {
            follower.set_flow_status(flow, Some(status));
        }
        follower.frames_at = std::mem::take(&mut self.frames_at);
        follower.slide.follow_after(now, &mut self.slide);
        follower.import_routes(now, self.export_routes(now));
        *self = follower;
    }

    /// How long after one packet the next leaves, unless it is full.
    pub fn packet_gap(&self) -> Duration {
        self.router.packet_gap()
    }

    /// For the leader to send to its followers, several times a second.
    pub fn export_routes(&self, now: Instant) -> Routes {
        let running = self.router.exclusions(now).k_largest_by_key(SHARED_EXCLUSIONS_MAX, |&(_, left)| left);
        let exclusions = running.map(|(relay, left)| (relay, left.as_secs().try_into().unwrap_or(u32::MAX))).collect();
        Routes {
            router: self.router.export(),
            exclusions,
            ticket: self.next_ticket,
            sweep: self.fallback.arbiter.sweep(),
        }
    }

    /// A follower keeps the latest, and starts from them when it is elected. A leader ignores them.
    pub fn import_routes(&mut self, now: Instant, routes: Routes) {
        if !self.is_leading() {
            self.slide.prefer(routes.router.downstreams_of(self.ends()[0]));
            self.routes = (routes, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use scree_base::{Authority, Seat, SecretKey, Topology};

    use super::*;
    use crate::endpoint::Sealed;
    use crate::erasure::Shard;
    use crate::limits::{WARM_LINKS_MAX, WORKING_NODES_MAX};
    use crate::router::Plan;
    use crate::wire::label::Label;
    use crate::wire::{Course, Flood, Frame, Outcome};
    use crate::{Connection, Input, Machine, Output, Settings};

    const NOW: Instant = Instant::START;
    const RELAYS: u32 = 4 * WORKING_NODES_MAX as u32;

    /// Each relay links the two ends.
    fn sender_in_a_large_mesh() -> MeshEndpoint {
        let links = (0..RELAYS).map(NodeId::relay).flat_map(|it| [(NodeId::SENDER, it), (it, NodeId::RECEIVER)]);
        let (topology, key) = (Topology { relays: RELAYS, links: links.collect() }, SecretKey::from_seed([1; 32]));
        let lone = Authority::new(key.clone(), topology, |_| key.public()).unwrap();
        let group = lone.with_group(NodeId::SENDER, &[Seat { keys: key.public(), address: None }; 2], Vec::new());
        let charter = group.unwrap().charter(NodeId::SENDER).verify(&key.public().signing).unwrap();
        MeshEndpoint::new(charter, key, Settings::default(), [0; 32])
    }

    fn outputs(endpoint: &mut MeshEndpoint, now: Instant) -> Vec<Output> {
        endpoint.handle_timeout(now);
        std::iter::from_fn(|| endpoint.poll_output(now)).collect()
    }

    #[test]
    fn packets_are_sealed_in_any_order_under_nonces_of_their_own_and_leave_only_in_their_term() {
        let mut endpoint = sender_in_a_large_mesh();
        endpoint.lead(NOW, 1);
        let plan = || Plan { pieces: Vec::new(), first: Shard::PLAIN, courses: vec![Course::Flood(Flood::default())] };
        let [first, second] = [(); 2].map(|()| endpoint.prepare(NOW, vec![plan(), plan()]));
        let [second, first] = [second.run(), first.run()];
        let numbers = first
            .0
            .iter()
            .chain(&second.0)
            .map(|packet| (packet.serial, Label::deserialize(&mut &packet.packet().body[..]).unwrap().nonce[0]));
        assert_eq!(numbers.collect_vec(), [(1, 1), (2, 2), (3, 3), (4, 4)]);

        let is_held = |endpoint: &mut MeshEndpoint, sealed: Sealed| {
            let packet = sealed.0[0].id();
            endpoint.handle_sealed(NOW, sealed);
            endpoint.slide.report(NOW, packet, Outcome::Stalled { is_stuck: true });
            endpoint.slide.poll_returned().is_some()
        };
        assert!(is_held(&mut endpoint, second));
        endpoint.lead(NOW, 2);
        assert!(!is_held(&mut endpoint, first));
    }

    #[test]
    fn the_fullest_routes_keep_to_their_bound() {
        let mut endpoint = sender_in_a_large_mesh();
        endpoint.lead(NOW, 1);
        for relay in (0..RELAYS).map(NodeId::relay) {
            endpoint.exclude(relay, NOW + Duration::from_secs(30));
            endpoint.router.hint(&[relay]);
        }
        let bytes = endpoint.export_routes(NOW).to_bytes();
        assert!(bytes.len() > ROUTES_BYTES_MAX * 9 / 10 && Routes::from_bytes(&bytes).is_ok());
    }

    #[test]
    fn a_follower_keeps_few_links_up_and_starts_on_the_leaders_path_outside_its_own_working_set() {
        let mut endpoint = sender_in_a_large_mesh();
        let known = endpoint.survey(NOW).relays.iter().map(|it| it.relay).collect_vec();
        let relay = (0..RELAYS).map(NodeId::relay).rfind(|relay| !known.contains(relay)).unwrap();
        let pace = Some((20_000u32, [2u8; 2], [4000u32; 3]));
        let links = vec![(NodeId::SENDER, relay, 10_000u32), (relay, NodeId::RECEIVER, 10_000)];
        let routes = encode(&(pace, None::<u32>, [0u16; 2], links, [0u32; 2], None::<Ticket>, Sweep::default()));
        endpoint.import_routes(NOW, Routes::from_bytes(&routes).unwrap());
        let dialled = |output| if let Output::Dial(peer) = output { Some(peer) } else { None };
        let dials = outputs(&mut endpoint, NOW).into_iter().filter_map(dialled).collect_vec();
        assert!(dials.len() == WARM_LINKS_MAX && dials.contains(&relay));

        endpoint.handle_input(NOW, Input::Connected(Connection::dialled(relay)));
        endpoint.lead(NOW, 1);
        let is_offer = |output| match output {
            Output::Send(to, frame) => to.peer == relay && matches!(Frame::decode(frame.head), Ok(Frame::Offer { .. })),
            _ => false,
        };
        assert!((0..10).flat_map(|ms| outputs(&mut endpoint, NOW + Duration::from_millis(ms))).any(is_offer));
    }
}

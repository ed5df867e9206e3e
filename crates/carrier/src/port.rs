//! Makes one stream's calls on the mesh endpoint that all share.

use bytes::Bytes;
use scree_base::{Flow, Instant, Lane, PerLane, Rope};
use scree_mesh::MeshEndpoint;
use scree_stream::MeshCall;

use crate::frame::{Badge, Header, add_count, wrap, wrap_status};

/// One stream's way into the mesh. It has no state, so each stream's thread can keep a copy.
#[derive(Clone, Copy, Debug)]
pub struct Port {
    /// `None` for `main`, which alone has the packets' status, chooses between twins, and leads or follows.
    badge: Option<Badge>,
    /// For the items of each of the stream's own lanes, which keep their order.
    flows: PerLane<Flow>,
    /// How many the site knows of. Only `main` tells the far site.
    streams: u8,
}

impl Port {
    pub const MAIN: Port = Port::new(0, None, Lane::Live);

    /// For `main` at a site that knows of this many streams, whether or not it hosts them. See [`crate::Carrier::far_streams`].
    pub const fn main_among(streams: u8) -> Port {
        Port { streams, ..Port::MAIN }
    }

    /// `class` is the lane for all but the stream's backfills.
    pub(crate) const fn new(index: u8, badge: Option<Badge>, class: Lane) -> Port {
        let own = Flow { lane: class, number: 2 * index, is_paced: matches!(class, Lane::Bulk) };
        let flows = [own, Flow { lane: Lane::Bulk, number: own.number + 1, ..own }];
        Port { badge, flows: PerLane(flows), streams: 1 }
    }

    /// Calls must be made in the order in which the stream gave them.
    pub fn apply(self, call: MeshCall, mesh_endpoint: &mut MeshEndpoint, now: Instant) {
        let Port { badge, flows, streams } = self;
        match (call, badge) {
            (MeshCall::Send { lane, item, payload_bytes }, _) => {
                mesh_endpoint.send_in(flows[lane], self.frame(item), payload_bytes);
                if badge.is_some() {
                    mesh_endpoint.repeat_flow_statuses();
                }
            }
            (MeshCall::SendIfIdle(lane, item), _) => mesh_endpoint.send_if_idle(flows[lane], self.frame(item)),
            (MeshCall::Clear, _) => mesh_endpoint.clear(&flows.0),
            (MeshCall::ClearBulk, _) => mesh_endpoint.clear(&[flows[Lane::Bulk]]),
            (MeshCall::SetStatus(status), None) => mesh_endpoint.set_status(add_count(streams, status)),
            (MeshCall::Join(session), None) => mesh_endpoint.join(session),
            (MeshCall::Lead(term), None) => mesh_endpoint.lead(now, term),
            (MeshCall::Follow, None) => mesh_endpoint.follow(now),
            (MeshCall::SetStatus(status), Some(badge)) => {
                mesh_endpoint.set_flow_status(flows[Lane::Live], Some(wrap_status(&badge, status)));
            }
            (MeshCall::Join(_) | MeshCall::Lead(_), Some(_)) => {}
            (MeshCall::Follow, Some(_)) => {
                mesh_endpoint.clear(&flows.0);
                mesh_endpoint.set_flow_status(flows[Lane::Live], None);
            }
        }
    }

    /// Whether all of this stream's items have arrived, apart from its backfills.
    pub fn is_delivered(self, mesh_endpoint: &MeshEndpoint) -> bool {
        mesh_endpoint.is_idle(self.flows[Lane::Live])
    }

    fn frame(self, item: Rope) -> Rope {
        if let Some(Badge { id, .. }) = self.badge { wrap(Header::Item(id), &item) } else { item }
    }
}

/// Notes go behind `main`'s backfills, and only one at a time.
const NOTES: Flow = Port::MAIN.flows.0[Lane::Bulk as usize];

pub fn may_send_note(mesh_endpoint: &MeshEndpoint) -> bool {
    mesh_endpoint.is_leading() && mesh_endpoint.is_idle(NOTES)
}

/// It comes out as a [`crate::Delivery::Note`], or is lost.
pub fn send_note(mesh_endpoint: &mut MeshEndpoint, note: Bytes) {
    mesh_endpoint.send_if_idle(NOTES, wrap(Header::Note, &note.into()));
}

//! Which part an endpoint plays in one stream. Its site is another matter, since streams run in both directions.

use scree_base::NodeId;

/// Whatever is kept for both is kept in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Sender,
    Receiver,
}

impl Role {
    /// The part of `node`'s site in a stream that goes from the site `from`.
    pub fn of(node: NodeId, from: NodeId) -> Role {
        if node.end() == from { Role::Sender } else { Role::Receiver }
    }

    /// The site that plays this part in a stream that goes from the site `from`.
    pub const fn site(self, from: NodeId) -> NodeId {
        match (self, from.far_end()) {
            (Role::Receiver, Some(far_end)) => far_end,
            _ => from,
        }
    }

    pub(crate) const fn index(self) -> usize {
        self as usize
    }
}

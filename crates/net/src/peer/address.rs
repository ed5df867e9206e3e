//! The rules for addresses that TCP and QUIC share.

use std::net::SocketAddr;

/// Where a dial leaves from. A run of dials that meet silence goes round these.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Listener,
    /// A node that listens on all addresses learns the one in its neighbours' charters, which their firewalls know, by
    /// being called at it.
    Called,
    /// On a host between two networks, the neighbour may have no route back to the listener's address.
    Routed,
}

impl Origin {
    /// For the last of so many.
    pub fn of(dials: u64) -> Origin {
        [Origin::Routed, Origin::Listener, Origin::Called][(dials % 3) as usize]
    }
}

/// What to give [`crate::call`] as the node's own, for the last of so many dials.
pub fn own_address(listen: SocketAddr, called_at: Option<SocketAddr>, dials: u64) -> SocketAddr {
    called_at.filter(|_| Origin::of(dials) == Origin::Called).unwrap_or(listen)
}

/// An IPv4 address has one form here, though a dual-stack socket or an operator may write it as IPv6.
pub(crate) fn canonical(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}

/// Whether a call can leave from the address that a node listens on. It should, since that is the one which the
/// neighbour's firewall knows. Otherwise the kernel picks another. Both are canonical.
pub(crate) fn can_call_from(listen: SocketAddr, callee: SocketAddr) -> bool {
    listen.is_ipv4() == callee.is_ipv4() && (callee.ip().is_loopback() || !listen.ip().is_loopback())
}

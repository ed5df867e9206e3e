//! The rules for addresses that TCP and QUIC share.

use std::net::SocketAddr;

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

//! Which addresses make sense in a charter or a config.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Result, bail};

pub const EXPECTED: &str =
    "expected an IP address without leading zeros and a port, such as 10.0.0.3:7408 or [fd00::3]:7408";

/// Whether a neighbour could call it.
pub fn check_dialable(address: SocketAddr) -> Result<()> {
    let fault = match address.ip().to_canonical() {
        ip if ip.is_unspecified() => "is a wildcard, which is only for `listen`",
        ip if ip.is_multicast() => "is a multicast address",
        IpAddr::V4(ip) if ip.is_broadcast() => "is a broadcast address",
        _ if address.port() == 0 => "has port 0",
        _ => return Ok(()),
    };
    bail!("no neighbour can call the address {address}: it {fault}")
}

/// Whether one machine cannot listen on both.
pub fn clash(a: SocketAddr, b: SocketAddr) -> bool {
    let covers = |a: IpAddr, b: IpAddr| a == b || (a.is_unspecified() && (a.is_ipv6() || b.is_ipv4()));
    let [ip_a, ip_b] = [a, b].map(|address| address.ip().to_canonical());
    a.port() == b.port() && (covers(ip_a, ip_b) || covers(ip_b, ip_a))
}

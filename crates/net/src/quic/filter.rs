//! Has the kernel drop some sources' datagrams, so that they wake nobody. A socket filter takes no privilege.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};

use libc::{BPF_ABS, BPF_ALU, BPF_B, BPF_H, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_RSH, BPF_W, SKF_NET_OFF};
use socket2::{SockFilter, SockRef};

/// The kernel lets a socket's filters take only 20 KB on older systems, and holds two at a change. Further sources
/// are dropped by the process.
const SOURCES_MAX: usize = 32;

/// In the place of any earlier ones. They are canonical.
pub(super) fn drop_from(socket: &UdpSocket, sources: &[SocketAddr]) -> io::Result<()> {
    let mut program = Vec::from_iter(sources.iter().take(SOURCES_MAX).flat_map(|&source| rule(source)));
    program.push(SockFilter::new(BPF_RET as u16, 0, 0, u32::MAX));
    SockRef::from(socket).attach_filter(&program)
}

/// It drops the datagram, or goes on behind its last instruction. The version is checked before the address, since a
/// dual-stack socket gets both, and a load beyond a datagram's end would drop it.
fn rule(source: SocketAddr) -> Vec<SockFilter> {
    let (version, offset, octets) = match source.ip() {
        IpAddr::V4(ip) => (4, 12, ip.octets().to_vec()),
        IpAddr::V6(ip) => (6, 8, ip.octets().to_vec()),
    };
    let mut steps = vec![
        (BPF_LD | BPF_H | BPF_ABS, 0),
        (BPF_JMP | BPF_JEQ, source.port().into()),
        (BPF_LD | BPF_B | BPF_ABS, SKF_NET_OFF as u32),
        (BPF_ALU | BPF_RSH, 4),
        (BPF_JMP | BPF_JEQ, version),
    ];
    for (&word, at) in octets.as_chunks().0.iter().zip((SKF_NET_OFF + offset..).step_by(4)) {
        steps.extend([(BPF_LD | BPF_W | BPF_ABS, at as u32), (BPF_JMP | BPF_JEQ, u32::from_be_bytes(word))]);
    }
    steps.push((BPF_RET, 0));
    let instruction = |(&(code, value), later): (&(u32, u32), usize)| {
        SockFilter::new(code as u16, 0, if code == BPF_JMP | BPF_JEQ { later as u8 } else { 0 }, value)
    };
    steps.iter().zip((0..steps.len()).rev()).map(instruction).collect()
}

//! What the kernel has seen of a TCP connection.

use std::os::fd::AsRawFd;

use crate::tcp::black_hole::Progress;

pub fn progress(socket: &impl AsRawFd) -> Progress {
    let info = tcp_info(socket);
    Progress {
        acknowledged_bytes: info.tcpi_bytes_acked,
        in_flight_bytes: info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans + info.tcpi_bytes_acked),
        unsent_bytes: info.tcpi_notsent_bytes.into(),
        resent_bytes: info.tcpi_bytes_retrans,
        received_bytes: info.tcpi_bytes_received,
        has_seen_gap: info.tcpi_rcv_ooopack > 0,
    }
}

#[expect(unsafe_code, reason = "no library offers TCP_INFO safely")]
pub fn tcp_info(socket: &impl AsRawFd) -> libc::tcp_info {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct holds integers alone, so any bytes are valid. The kernel writes `length` of them at most.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length);
        info
    }
}

//! What the kernel has seen of a TCP connection.

use std::os::fd::AsRawFd;

/// Segments that arrived ahead of a missing one. Kernels before 5.4 do not count them, and leave the zero.
#[expect(unsafe_code, reason = "no library offers TCP_INFO safely")]
pub(crate) fn early_segments(socket: &impl AsRawFd) -> u32 {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct holds integers alone, so any bytes are valid. The kernel writes `length` of them at most.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length);
        info.tcpi_rcv_ooopack
    }
}

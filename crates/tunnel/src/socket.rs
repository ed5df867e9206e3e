//! A program's socket. Nothing here waits.
//!
//! The kernel reports an error once, to the first call that meets it, and a read after that gives a clean end. So only
//! reads and writes may meet it, and a write notes what it has taken from the reads.

use std::io::{self, ErrorKind};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{SendFlags, sockopt};
use tokio::net::TcpSocket;

/// A quiet program whose machine has vanished gives up its place after [`VANISHED_AFTER`].
const KEEPALIVE_IDLE: Duration = Duration::from_secs(30);
const KEEPALIVE_GAP: Duration = Duration::from_secs(10);
const KEEPALIVE_PROBES: u32 = 9;
pub const VANISHED_AFTER: Duration = Duration::from_secs(120);
/// Of the kernel's states.
const TCP_CLOSE: u8 = 7;

pub struct Socket {
    stream: TcpStream,
    /// A write has learned that the program broke off without ending its bytes.
    was_cut: bool,
}

pub enum Input {
    Nothing,
    Bytes(usize),
    End,
    /// All that the program wrote has been read, and it broke off after that.
    Cut,
}

/// What has become of the bytes that were written.
pub struct Delivery {
    /// Nothing more can be sent or will come.
    pub is_over: bool,
    /// The program's machine has all, the end included.
    pub is_complete: bool,
    pub acknowledged_bytes: u64,
    /// That machine has not answered a repeat. One whose program merely does not read goes on answering.
    pub is_unanswered: bool,
}

/// A listener hands these settings on.
pub fn prepare(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    sockopt::set_socket_linger(&socket, Some(Duration::ZERO))?;
    // Otherwise a read passes over an urgent byte.
    sockopt::set_socket_oobinline(&socket, true)?;
    sockopt::set_tcp_nodelay(&socket, true)?;
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, KEEPALIVE_IDLE)?;
    sockopt::set_tcp_keepintvl(&socket, KEEPALIVE_GAP)?;
    sockopt::set_tcp_keepcnt(&socket, KEEPALIVE_PROBES)?;
    Ok(socket)
}

impl Socket {
    pub fn new(stream: tokio::net::TcpStream) -> io::Result<Socket> {
        Ok(Socket { stream: stream.into_std()?, was_cut: false })
    }

    pub fn waiting_bytes(&self) -> usize {
        rustix::io::ioctl_fionread(&self.stream).unwrap_or(0) as usize
    }

    /// After [`Input::End`] or [`Input::Cut`] it must not be asked again.
    pub fn input(&self) -> Input {
        match self.stream.peek(&mut [0]) {
            Ok(0) if self.was_cut => Input::Cut,
            Ok(0) => Input::End,
            Ok(_) => Input::Bytes(self.waiting_bytes().max(1)),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Input::Nothing,
            Err(_) => Input::Cut,
        }
    }

    /// Of those that [`Socket::input`] has shown. Also tells whether the first was urgent.
    pub fn read(&self, bytes_max: usize) -> io::Result<(Vec<u8>, bool)> {
        // A read stops before an urgent byte, so one that takes it has begun with it.
        let (mut bytes, had_urgent) = (Vec::with_capacity(bytes_max), self.has_urgent_byte());
        rustix::io::read(&self.stream, spare_capacity(&mut bytes))?;
        Ok((bytes, had_urgent && !self.has_urgent_byte()))
    }

    /// 0 if the program pushes back. After an error it must not be called again.
    pub fn write(&mut self, bytes: &[u8], is_urgent: bool) -> io::Result<usize> {
        let flags = if is_urgent { SendFlags::NOSIGNAL | SendFlags::OOB } else { SendFlags::NOSIGNAL };
        match rustix::net::send(&self.stream, bytes, flags) {
            Err(Errno::AGAIN) => Ok(0),
            // The kernel reports a reset as a broken pipe only if the end had come before it.
            outcome => Ok(outcome.inspect_err(|error| self.was_cut = *error != Errno::PIPE)?),
        }
    }

    /// A program that has gone needs no end.
    pub fn write_end(&self) {
        self.stream.shutdown(Shutdown::Write).ok();
    }

    pub fn delivery(&self) -> Delivery {
        let info = scree_net::tcp_info(&self.stream);
        let is_repeat_unanswered = info.tcpi_retransmits > 0 && info.tcpi_last_data_sent < info.tcpi_last_ack_recv;
        // The probes of a closed window grow rare, and the kernel would go on with them for half an hour.
        let are_probes_unanswered =
            info.tcpi_probes > 1 && Duration::from_millis(info.tcpi_last_ack_recv.into()) > VANISHED_AFTER;
        Delivery {
            is_over: info.tcpi_state == TCP_CLOSE,
            is_complete: info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0,
            acknowledged_bytes: info.tcpi_bytes_acked,
            is_unanswered: is_repeat_unanswered || are_probes_unanswered,
        }
    }

    /// Any other end of a socket is a reset, also that of the process.
    pub fn close_cleanly(self) {
        sockopt::set_socket_linger(&self.stream, None).ok();
    }

    fn has_urgent_byte(&self) -> bool {
        let mut question = [PollFd::new(&self.stream, PollFlags::PRI)];
        rustix::io::retry_on_intr(|| poll(&mut question, Some(&Timespec::default()))).expect("it does not wait");
        question[0].revents().contains(PollFlags::PRI)
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

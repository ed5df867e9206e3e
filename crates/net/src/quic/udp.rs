//! One UDP socket for all neighbours, with segmentation offload in both directions.
//!
//! Neighbours that it cannot reach, such as those of the other address family, are called from a further one.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::io::Errno;
use rustix::net::sockopt::{Ipv4PathMtuDiscovery, set_ip_mtu_discover};

use super::batch::BATCH_BYTES_MAX;
use super::filter;
use super::mtu::DATAGRAM_BYTES_MIN;
use super::quiet::Quiet;
use crate::peer::address::{can_call_from, canonical};
use crate::peer::warnings::Warnings;
use crate::tcp::socket::DatagramWatch;
use crate::{Batch, Tcp, listen};

/// As far as TCP's own buffers grow. The system's `rmem_max` and `wmem_max` may allow less.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// What may wait for room in a socket's buffer. Beyond it the line is overrun, and datagrams are dropped as at any queue.
const BACKLOG_BYTES_MAX: usize = KERNEL_BUFFER_BYTES;
/// It takes no more in one call, since that with its headers has to pass for one datagram.
const SEND_BYTES_MAX: usize = 63 << 10;
/// No IPv4 path has to fragment these.
const UNFRAGMENTED_BYTES_MAX: usize = 548;
const SLOTS: usize = 8;
/// For all neighbours together. An endpoint's turn brings hundreds of short answers, and none should wait for the next.
const BYTES_PER_TURN: usize = 512 << 10;
/// Each datagram can open a group of parity however short it is, and the kernel hands over dozens as one batch.
const DATAGRAM_WEIGHT_BYTES_MIN: usize = 256;
const BATCH_WEIGHT_BYTES_MIN: usize = 2 * DATAGRAM_WEIGHT_BYTES_MIN;

/// Where datagrams come from or go to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Remote {
    pub address: SocketAddr,
    /// Which of this host's addresses it called, if the node listens on all. It takes answers only from that one.
    /// An unspecified one asks for the address that the routes choose, even if the node does not listen on it.
    pub local_ip: Option<IpAddr>,
    /// Asks for a port of its own for each number, which lasts until it is [closed](Datagrams::close_spare_port).
    pub spare_port: Option<u64>,
}

/// The layer below QUIC. It never blocks: the [`crate::Wire`] beside it does the sleeping for both.
pub trait Datagrams: Send + 'static {
    /// Fails if this host has no way to `to`. What a queue or a firewall drops is lost, as it could be further on.
    fn send(&mut self, to: Remote, batch: Batch) -> io::Result<()>;

    /// One turn's worth.
    fn receive(&mut self, deliver: impl FnMut(Remote, Batch));

    /// As `receive`. A batch that has woken nobody has the time when it came.
    fn receive_timed(&mut self, mut deliver: impl FnMut(Option<Instant>, Remote, Batch)) {
        self.receive(|from, batch| deliver(None, from, batch));
    }

    /// From now on datagrams that are marked as quiet need not end a wait. Each has so many bytes, an even number, before
    /// its header. Call it once.
    fn allow_quiet(&mut self, _prefix_bytes: usize) {}

    /// While it is set they do end a wait, also those that have come already.
    fn heed_quiet(&mut self, _is_heeded: bool) {}

    /// When `receive` is known to have something. Other arrivals wake the wire.
    fn next_at(&self) -> Option<Instant>;

    /// For a layer that keeps accounts: this much of what was just sent is client payload, or its parity.
    fn note_payload(&mut self, _bytes: u64) {}

    /// Datagrams from these, and no others, had best be dropped before they wake anybody.
    fn shed(&mut self, _sources: &[SocketAddr]) {}

    fn close_spare_port(&mut self, _number: u64) {}
}

pub struct Udp {
    /// The one that listens comes first.
    sockets: Vec<Socket>,
    /// On the port of the first.
    quiet: Option<Quiet>,
    watch: DatagramWatch,
    /// Empty until the first datagram comes.
    slots: Vec<u8>,
    diverted: Option<(&'static [u8], Arc<AtomicBool>)>,
    warnings: Warnings,
}

struct Socket {
    udp: UdpSocket,
    state: UdpSocketState,
    address: SocketAddr,
    spare_port: Option<u64>,
    may_fragment: bool,
    /// What the kernel takes in one call. The library lowers its own figure for good after one refusal, as by a route.
    segments_max: usize,
    /// Batches for which the kernel had no room, each with its stride.
    backlog: VecDeque<(Remote, Vec<u8>, usize)>,
    backlog_bytes: usize,
}

impl From<SocketAddr> for Remote {
    fn from(address: SocketAddr) -> Remote {
        Remote { address, local_ip: None, spare_port: None }
    }
}

impl Udp {
    /// Takes the port that `tcp` listens on.
    pub fn beside(tcp: &Tcp) -> io::Result<Udp> {
        let watch = tcp.datagram_watch()?;
        let socket = Socket::bind(tcp.address(), &watch)?;
        for (limit, bytes) in socket.clamped_buffers()? {
            tracing::warn!(
                "a UDP socket buffer is clamped to {bytes} bytes, which slows QUIC: raise {limit} to {KERNEL_BUFFER_BYTES}"
            );
        }
        Ok(Udp {
            sockets: vec![socket],
            quiet: None,
            watch,
            slots: Vec::new(),
            diverted: None,
            warnings: Warnings::new(),
        })
    }

    /// Each arrival of `datagram` sets the flag, and is not delivered.
    pub fn divert(&mut self, datagram: &'static [u8], has_come: Arc<AtomicBool>) {
        self.diverted = Some((datagram, has_come));
    }

    /// For a datagram that is to leave from the port that links are dialled from.
    pub fn listening_socket(&self) -> io::Result<UdpSocket> {
        self.sockets[0].udp.try_clone()
    }

    /// The kernel then puts all datagrams into the one socket that is left.
    fn give_up_quiet(&mut self, error: &io::Error) {
        self.warnings.warn(format_args!("every datagram will wake this node from now on: {error}"));
        self.quiet = None;
    }

    /// Returns its place.
    fn socket_for(&mut self, to: Remote) -> io::Result<usize> {
        let any: IpAddr =
            if to.address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let fits = |socket: &Socket| match to.local_ip {
            Some(ip) if !ip.is_unspecified() => true,
            Some(_) if !to.address.ip().is_loopback() => socket.address.ip() == any,
            _ => can_call_from(socket.address, to.address),
        };
        if let Some(place) = self.sockets.iter().position(|it| it.spare_port == to.spare_port && fits(it)) {
            return Ok(place);
        }
        let mut address = if fits(&self.sockets[0]) { self.sockets[0].address } else { (any, 0).into() };
        address.set_port(0);
        self.sockets.push(Socket { spare_port: to.spare_port, ..Socket::bind(address, &self.watch)? });
        Ok(self.sockets.len() - 1)
    }
}

impl Socket {
    fn bind(address: SocketAddr, watch: &DatagramWatch) -> io::Result<Socket> {
        let udp = listen::udp(address)?;
        let state = UdpSocketState::new((&udp).into())?;
        state.set_recv_buffer_size((&udp).into(), KERNEL_BUFFER_BYTES)?;
        state.set_send_buffer_size((&udp).into(), KERNEL_BUFFER_BYTES)?;
        watch.add(&udp)?;
        Ok(Socket {
            udp,
            segments_max: state.max_gso_segments(),
            state,
            address,
            spare_port: None,
            may_fragment: false,
            backlog: VecDeque::new(),
            backlog_bytes: 0,
        })
    }

    /// Each of the system's limits that has cut a buffer short, with what it allows.
    fn clamped_buffers(&self) -> io::Result<Vec<(&'static str, usize)>> {
        // Linux reports twice what it granted.
        let mut buffers = vec![
            ("net.core.rmem_max", self.state.recv_buffer_size((&self.udp).into())? / 2),
            ("net.core.wmem_max", self.state.send_buffer_size((&self.udp).into())? / 2),
        ];
        buffers.retain(|&(_, bytes)| bytes < KERNEL_BUFFER_BYTES);
        Ok(buffers)
    }

    /// Gives `WouldBlock` only if the backlog is full too.
    fn send(&mut self, to: Remote, batch: Batch, watch: &DatagramWatch) -> io::Result<()> {
        let rest = if self.backlog.is_empty() { self.try_send(to, batch)? } else { batch.bytes };
        if rest.is_empty() {
            return Ok(());
        }
        if (self.backlog_bytes + rest.len()).max(self.backlog.len() * BATCH_WEIGHT_BYTES_MIN) > BACKLOG_BYTES_MAX {
            return Err(io::Error::new(ErrorKind::WouldBlock, "this host's line takes no more"));
        }
        if self.backlog.is_empty() {
            watch.await_room(&self.udp, true)?;
        }
        self.backlog_bytes += rest.len();
        self.backlog.push_back((to, rest.to_vec(), batch.stride));
        Ok(())
    }

    /// After an error the batch that met it is gone, and the others still wait.
    fn send_backlog(&mut self, watch: &DatagramWatch) -> io::Result<()> {
        while let Some((to, bytes, stride)) = self.backlog.pop_front() {
            self.backlog_bytes -= bytes.len();
            let outcome = self.try_send(to, Batch { bytes: &bytes, stride });
            if let Ok(rest @ [_, ..]) = outcome {
                self.backlog_bytes += rest.len();
                self.backlog.push_front((to, rest.to_vec(), stride));
                break;
            }
            if self.backlog.is_empty() {
                watch.await_room(&self.udp, false)?;
            }
            outcome?;
        }
        Ok(())
    }

    /// An IPv4 path that is narrower than IPv6 allows may fragment the smallest size of datagram. Were larger ones
    /// fragmented, every probe would get through.
    fn allow_fragments(&mut self, stride: usize) -> io::Result<()> {
        let may_fragment = stride <= DATAGRAM_BYTES_MIN;
        if stride > UNFRAGMENTED_BYTES_MAX && may_fragment != self.may_fragment {
            let mode = if may_fragment { Ipv4PathMtuDiscovery::OMIT } else { Ipv4PathMtuDiscovery::PROBE };
            set_ip_mtu_discover(&self.udp, mode)?;
            self.may_fragment = may_fragment;
        }
        Ok(())
    }

    /// Returns the datagrams for which the kernel has no room.
    fn try_send<'a>(&mut self, to: Remote, Batch { mut bytes, stride }: Batch<'a>) -> io::Result<&'a [u8]> {
        self.allow_fragments(stride)?;
        let mut together = self.segments_max.min(SEND_BYTES_MAX / stride).max(1);
        while !bytes.is_empty() {
            let (contents, rest) = bytes.split_at(bytes.len().min(stride * together));
            let segment_size = Some(stride).filter(|&stride| stride < contents.len());
            let transmit = Transmit { destination: to.address, ecn: None, contents, segment_size, src_ip: to.local_ip };
            match self.state.try_send((&self.udp).into(), &transmit) {
                Ok(()) => bytes = rest,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                // Some devices refuse offload, and the kernel fragments only a datagram that comes alone.
                Err(error) if segment_size.is_some() && error.kind() != ErrorKind::PermissionDenied => together = 1,
                Err(error) => return Err(error),
            }
        }
        Ok(bytes)
    }
}

/// For a node that has TCP alone.
impl Datagrams for () {
    fn send(&mut self, _: Remote, _: Batch) -> io::Result<()> {
        Ok(())
    }

    fn receive(&mut self, _: impl FnMut(Remote, Batch)) {}

    fn next_at(&self) -> Option<Instant> {
        None
    }
}

/// For a node whose settings decide.
impl Datagrams for Option<Udp> {
    fn send(&mut self, to: Remote, batch: Batch) -> io::Result<()> {
        self.iter_mut().try_for_each(|datagrams| datagrams.send(to, batch))
    }

    fn receive(&mut self, mut deliver: impl FnMut(Remote, Batch)) {
        self.iter_mut().for_each(|datagrams| datagrams.receive(&mut deliver));
    }

    fn receive_timed(&mut self, mut deliver: impl FnMut(Option<Instant>, Remote, Batch)) {
        self.iter_mut().for_each(|datagrams| datagrams.receive_timed(&mut deliver));
    }

    fn allow_quiet(&mut self, prefix_bytes: usize) {
        self.iter_mut().for_each(|datagrams| datagrams.allow_quiet(prefix_bytes));
    }

    fn heed_quiet(&mut self, is_heeded: bool) {
        self.iter_mut().for_each(|datagrams| datagrams.heed_quiet(is_heeded));
    }

    fn next_at(&self) -> Option<Instant> {
        self.as_ref()?.next_at()
    }

    fn shed(&mut self, sources: &[SocketAddr]) {
        self.iter_mut().for_each(|datagrams| datagrams.shed(sources));
    }

    fn close_spare_port(&mut self, number: u64) {
        self.iter_mut().for_each(|datagrams| datagrams.close_spare_port(number));
    }
}

impl Datagrams for Udp {
    fn send(&mut self, to: Remote, batch: Batch) -> io::Result<()> {
        let place = self.socket_for(to)?;
        let to = Remote { local_ip: to.local_ip.filter(|ip| !ip.is_unspecified()), ..to };
        match self.sockets[place].send(to, batch, &self.watch) {
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::PermissionDenied) => {
                self.warnings.warn(format_args!("cannot send to {} over UDP: {error}", to.address));
                Ok(())
            }
            outcome => outcome,
        }
    }

    fn receive(&mut self, mut deliver: impl FnMut(Remote, Batch)) {
        self.receive_timed(|_, from, batch| deliver(from, batch));
    }

    fn receive_timed(&mut self, mut deliver: impl FnMut(Option<Instant>, Remote, Batch)) {
        for socket in &mut self.sockets {
            while let Err(error) = socket.send_backlog(&self.watch) {
                // A probe is meant to find out that it is too large.
                if Errno::from_io_error(&error) != Some(Errno::MSGSIZE) {
                    self.warnings.warn(format_args!("cannot send over UDP: {error}"));
                }
            }
        }
        let (own, mut turn_bytes) = (self.sockets[0].address, 0);
        let mut hear = |own: Option<SocketAddr>, meta: &RecvMeta, bytes: &[u8], is_quiet: bool| {
            let local_ip = meta.dst_ip.filter(|_| own.is_some_and(|it| it.ip().is_unspecified()));
            let from = Remote { local_ip: local_ip.map(|ip| ip.to_canonical()), ..canonical(meta.addr).into() };
            match &self.diverted {
                Some((datagram, has_come)) if bytes == *datagram => has_come.store(true, Relaxed),
                _ => deliver(is_quiet.then(|| came_at(meta)), from, Batch { bytes, stride: meta.stride }),
            }
        };
        while turn_bytes < BYTES_PER_TURN && self.watch.is_readable.swap(false, Relaxed) {
            if self.slots.is_empty() {
                self.slots = vec![0; SLOTS * BATCH_BYTES_MAX];
            }
            let mut chunks = self.slots.chunks_mut(BATCH_BYTES_MAX);
            let mut slots: [_; SLOTS] =
                std::array::from_fn(|_| IoSliceMut::new(chunks.next().expect("it has so many")));
            for (place, socket) in self.sockets.iter().enumerate() {
                let mut metas = [RecvMeta::default(); SLOTS];
                let count = socket.state.recv((&socket.udp).into(), &mut slots, &mut metas).unwrap_or(0);
                self.watch.is_readable.fetch_or(count == SLOTS, Relaxed);
                for (slot, meta) in slots.iter().zip(&metas).take(count) {
                    // That socket is read second, and so has all that came before this.
                    let until = meta.timestamp.unwrap_or(Duration::MAX);
                    while let Some((meta, bytes)) = self.quiet.as_mut().and_then(|quiet| quiet.poll(until)) {
                        hear(Some(own), meta, bytes, true);
                    }
                    turn_bytes += weight_bytes(Batch { bytes: &slot[..meta.len], stride: meta.stride });
                    hear((place == 0).then_some(own), meta, &slot[..meta.len], false);
                }
            }
        }
        let Some(quiet) = &mut self.quiet else { return };
        while let Some((meta, bytes)) = quiet.poll(Duration::MAX) {
            hear(Some(own), meta, bytes, true);
        }
        if let Err(error) = quiet.end_turn(self.watch.is_readable.load(Relaxed)) {
            self.give_up_quiet(&error);
        }
    }

    fn allow_quiet(&mut self, prefix_bytes: usize) {
        let quiet = Quiet::beside(&self.sockets[0].udp, prefix_bytes, KERNEL_BUFFER_BYTES);
        self.quiet = quiet.inspect_err(|error| tracing::debug!("every datagram will wake this node: {error}")).ok();
    }

    fn heed_quiet(&mut self, is_heeded: bool) {
        let Some(Quiet { udp, .. }) = &self.quiet else { return };
        if let Err(error) = if is_heeded { self.watch.add(udp) } else { self.watch.remove(udp) } {
            self.give_up_quiet(&error);
        }
    }

    fn next_at(&self) -> Option<Instant> {
        let has_more = self.watch.is_readable.load(Relaxed) || self.quiet.as_ref().is_some_and(|it| it.has_more);
        has_more.then(Instant::now)
    }

    fn close_spare_port(&mut self, number: u64) {
        self.sockets.retain(|socket| socket.spare_port != Some(number));
    }

    /// Calls come only to the port that listens. Its quiet socket needs no filter, since a flood is turned away from there.
    fn shed(&mut self, sources: &[SocketAddr]) {
        if let Err(error) = filter::drop_from(&self.sockets[0].udp, sources) {
            self.warnings.warn(format_args!("cannot filter datagrams: {error}"));
        }
    }
}

fn weight_bytes(batch: Batch) -> usize {
    batch.bytes.len().max(BATCH_WEIGHT_BYTES_MIN).max(batch.datagrams().len() * DATAGRAM_WEIGHT_BYTES_MIN)
}

/// The kernel goes by the clock that can be set, so this may be far off.
fn came_at(meta: &RecvMeta) -> Instant {
    let (now, age) = (Instant::now(), meta.timestamp.and_then(|at| (SystemTime::UNIX_EPOCH + at).elapsed().ok()));
    age.and_then(|age| now.checked_sub(age)).unwrap_or(now)
}

#[cfg(test)]
mod tests {
    use scree_base::{Authority, NodeId, SecretKey, Topology};

    use super::*;
    use crate::Identity;
    use crate::quic::{Cut, Protector};

    /// With its port.
    fn listen(ip: &str) -> (Udp, u16) {
        let key = SecretKey::from_seed([1; 32]);
        let topology = Topology { relays: 0, links: vec![(NodeId::SENDER, NodeId::RECEIVER)] };
        let charter = Authority::new(key.clone(), topology, |_| key.public()).unwrap().charter(NodeId::SENDER);
        let identity = Identity { charter: charter.verify(&key.public().signing).unwrap(), key, addresses: [].into() };
        let attempt = |_| {
            let tcp = Tcp::new(listen::tcp(at(ip, 0).address).unwrap(), &identity).unwrap();
            Some((Udp::beside(&tcp).ok()?, tcp.address().port()))
        };
        (0..100).find_map(attempt).expect("some port is free for both")
    }

    fn at(ip: &str, port: u16) -> Remote {
        SocketAddr::new(ip.parse().unwrap(), port).into()
    }

    /// Returns where `to` sees a datagram come from.
    fn pass(from: &mut Udp, remote: Remote, to: &mut Udp) -> Remote {
        from.send(remote, Batch { bytes: b"hello", stride: 5 }).unwrap();
        let (began, mut source) = (Instant::now(), None);
        while source.is_none() && began.elapsed().as_secs() < 30 {
            to.watch.is_readable.store(true, Relaxed);
            to.receive(|remote, _| source = Some(remote));
        }
        source.expect("it arrives")
    }

    #[test]
    fn batches_of_tiny_datagrams_do_not_stretch_a_turn() {
        let (mut udp, port) = listen("127.0.0.1");
        (0..100).for_each(|_| udp.send(at("127.0.0.1", port), Batch { bytes: &[0; 64 * 8], stride: 8 }).unwrap());
        udp.watch.is_readable.store(true, Relaxed);
        let mut datagrams = 0;
        udp.receive(|_, batch| datagrams += batch.datagrams().len());
        assert!((1..=BYTES_PER_TURN / DATAGRAM_WEIGHT_BYTES_MIN + SLOTS * 64).contains(&datagrams), "{datagrams}");
    }

    #[test]
    fn the_kernel_drops_just_what_comes_from_a_shed_source_until_that_is_lifted() {
        for (own, ip) in [("127.0.0.1", "127.0.0.1"), ("::", "127.0.0.1"), ("::", "::1")] {
            let [(mut pest, pest_port), (mut other, other_port), (mut victim, port)] = [ip, ip, own].map(listen);
            let [from_pest, from_other, to] = [pest_port, other_port, port].map(|port| at(ip, port));
            let lookalikes = ["127.0.0.2", "::2", "1::1"].map(|ip| at(ip, other_port).address);
            victim.shed(&[&lookalikes[..], &[from_pest.address]].concat());
            pest.send(to, Batch { bytes: b"junk", stride: 4 }).unwrap();
            victim.watch.is_readable.store(true, Relaxed);
            victim.receive(|from, _| panic!("{from:?} got through"));
            assert_eq!(pass(&mut other, to, &mut victim).address, from_other.address);
            victim.shed(&[]);
            assert_eq!(pass(&mut pest, to, &mut victim).address, from_pest.address);
        }
    }

    fn datagrams(bytes: usize, checks: usize, is_quiet: bool) -> (Vec<u8>, usize) {
        let mut protector = Protector::default();
        let batch = protector.protect(&mut vec![7; bytes], Cut { checks, is_quiet, ..Cut::default() });
        (batch.bytes.to_vec(), batch.stride)
    }

    /// Sends them, and returns for each whether it has come quietly. Loopback delivers before the send returns.
    fn sort(udp: &mut Udp, to: Remote, batches: &[(Vec<u8>, usize)]) -> Vec<bool> {
        batches.iter().for_each(|(bytes, stride)| udp.send(to, Batch { bytes, stride: *stride }).unwrap());
        let (began, mut heard) = (Instant::now(), Vec::new());
        while heard.len() < batches.len() && began.elapsed().as_secs() < 30 {
            udp.watch.is_readable.store(true, Relaxed);
            udp.receive_timed(|came, _, batch| {
                assert_eq!(batch.bytes, batches[heard.len()].0);
                heard.push(came.is_some());
            });
        }
        heard
    }

    #[test]
    fn the_kernel_sets_just_the_marked_datagrams_aside() {
        for (own, ip) in [("127.0.0.1", "127.0.0.1"), ("::", "127.0.0.1"), ("::", "::1")] {
            let (mut udp, port) = listen(own);
            udp.allow_quiet(0);
            let to = at(ip, port);
            for (bytes, checks) in
                [30, 31, 255, 256, 1222, 1223, 5000, 50_001].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)])
            {
                for is_quiet in [true, false] {
                    let (bytes, stride) = datagrams(bytes, checks, is_quiet);
                    assert_eq!(Batch { bytes: &bytes, stride }.is_quiet(), is_quiet);
                    assert_eq!(sort(&mut udp, to, &[(bytes, stride)]), [is_quiet]);
                }
            }
            let ((quiet, stride), (loud, _)) = (datagrams(40, 0, true), datagrams(40, 0, false));
            for other in [([quiet, loud].concat(), stride), (vec![0; 30], 30), (vec![1; 3], 3)] {
                assert_eq!(sort(&mut udp, to, &[other]), [false]);
            }
        }
    }

    #[test]
    fn a_flood_of_quiet_datagrams_cannot_fill_their_socket_unseen() {
        let (mut udp, port) = listen("127.0.0.1");
        udp.allow_quiet(0);
        let (to, quiet) = (at("127.0.0.1", port), datagrams(40, 0, true));
        assert_eq!(sort(&mut udp, to, &vec![quiet.clone(); 100]), [true; 100]);
        assert_eq!(sort(&mut udp, to, &[quiet]), [false]);
    }

    /// As under the usual `rmem_max`, it is full before it holds more than a turn would take.
    #[test]
    fn a_few_large_datagrams_cannot_fill_a_small_quiet_socket_unseen() {
        let (mut udp, port) = listen("127.0.0.1");
        udp.quiet = Some(Quiet::beside(&udp.sockets[0].udp, 0, 100_000).unwrap());
        let (to, (bytes, stride)) = (at("127.0.0.1", port), datagrams(50_000, 0, true));
        (0..7).for_each(|_| udp.send(to, Batch { bytes: &bytes, stride }).unwrap());
        let mut heard = 0;
        udp.receive(|_, _| heard += 1);
        assert!((1..7).contains(&heard), "{heard}");
        assert_eq!(sort(&mut udp, to, &[datagrams(40, 0, true)]), [false]);
    }

    #[test]
    fn a_port_with_two_sockets_is_still_refused_to_another_node() {
        let (mut udp, port) = listen("127.0.0.1");
        udp.allow_quiet(0);
        assert!(udp.quiet.is_some());
        assert_eq!(listen::udp(at("127.0.0.1", port).address).unwrap_err().kind(), ErrorKind::AddrInUse);
    }

    #[test]
    #[should_panic(expected = "it has a share")]
    fn and_to_a_program_of_the_same_user_that_asks_to_share_it() {
        let (mut udp, port) = listen("127.0.0.1");
        udp.allow_quiet(0);
        assert!(listen::shared_udp(at("127.0.0.1", port).address).is_err(), "it has a share");
    }

    #[test]
    fn each_spare_port_is_another_and_is_answered_until_it_is_closed() {
        let ((mut caller, _), (mut callee, port)) = (listen("127.0.0.2"), listen("127.0.0.1"));
        let remotes =
            [None, Some(1), Some(2), Some(1)].map(|spare_port| Remote { spare_port, ..at("127.0.0.1", port) });
        let [own, first, second, again] = remotes.map(|to| pass(&mut caller, to, &mut callee));
        assert!(own != first && first != second && first == again && own.address.ip() == first.address.ip());
        caller.close_spare_port(1);
        assert_eq!((pass(&mut callee, second, &mut caller).address.port(), caller.sockets.len()), (port, 2));
    }

    #[test]
    fn a_wildcard_listener_answers_from_whichever_address_was_called() {
        let ((mut caller, _), (mut callee, port)) = (listen("127.0.0.1"), listen("0.0.0.0"));
        let called = ["127.0.0.2", "127.0.0.3"].map(|ip| at(ip, port));
        let calls = called.map(|address| pass(&mut caller, address, &mut callee));
        assert_eq!(calls.map(|call| pass(&mut callee, call, &mut caller)), called);
    }

    #[test]
    fn what_found_no_room_is_sent_later_and_is_not_overtaken() {
        let (mut udp, port) = listen("127.0.0.1");
        let (to, began, mut arrived) = (at("127.0.0.1", port), Instant::now(), Vec::new());
        udp.sockets[0].backlog.push_back((to, b"first".into(), 5));
        udp.sockets[0].backlog_bytes = 5;
        udp.send(to, Batch { bytes: b"later", stride: 5 }).unwrap();
        while arrived.len() < 10 && began.elapsed().as_secs() < 30 {
            udp.watch.is_readable.store(true, Relaxed);
            udp.receive(|_, batch| arrived.extend_from_slice(batch.bytes));
        }
        assert_eq!((&arrived[..], udp.sockets[0].backlog_bytes), (&b"firstlater"[..], 0));
    }

    #[test]
    fn a_send_that_the_host_refuses_is_an_error() {
        let outcome = listen("127.0.0.1").0.send(at("127.0.0.1", 0), Batch { bytes: b"hello", stride: 5 });
        assert_eq!(outcome.unwrap_err().kind(), ErrorKind::InvalidInput);
    }

    #[test]
    fn batches_stay_whole_after_a_refusal() {
        let (mut udp, port) = listen("127.0.0.1");
        let (batch, to) = (Batch { bytes: &[0; 4000], stride: 1000 }, at("127.0.0.1", port));
        let batches = |udp: &mut Udp| {
            udp.send(to, batch).unwrap();
            let (began, mut sizes) = (Instant::now(), Vec::new());
            while sizes.iter().sum::<usize>() < batch.bytes.len() && began.elapsed().as_secs() < 30 {
                udp.watch.is_readable.store(true, Relaxed);
                udp.receive(|_, batch| sizes.push(batch.bytes.len()));
            }
            sizes
        };
        let before = batches(&mut udp);
        udp.send(at("127.0.0.1", 0), batch).unwrap_err();
        assert_eq!(batches(&mut udp), before);
    }

    #[test]
    fn a_short_buffer_is_named_with_its_limit() {
        let socket = &listen("127.0.0.1").0.sockets[0];
        socket.state.set_recv_buffer_size((&socket.udp).into(), 50_000).unwrap();
        assert_eq!(socket.clamped_buffers().unwrap()[0], ("net.core.rmem_max", 50_000));
    }
}

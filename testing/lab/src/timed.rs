//! Experiment only: times and counts what goes below the transports.
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::time::Instant;
use scree_base::NodeId;
use scree_base::probe::{count, time};
use scree_net::*;
pub struct Timed<T>(pub T);
impl<W: Wire> Wire for Timed<W> {
    fn dial(&mut self, p: NodeId, a: SocketAddr, c: Cookie) -> io::Result<SocketId> { count("n_socket", 1); time("t_wait", || self.0.dial(p, a, c)) }
    fn read(&mut self, s: SocketId, b: &mut [u8]) -> io::Result<usize> { self.0.read(s, b).inspect(|&n| count("n_read_bytes", n)) }
    fn write(&mut self, s: SocketId, b: &[IoSlice]) -> io::Result<usize> { time("t_write", || self.0.write(s, b)).inspect(|&n| { count("n_write", 1); count("n_write_bytes", n) }) }
    fn disorder(&self, s: SocketId) -> Option<Disorder> { self.0.disorder(s) }
    fn path(&self, s: SocketId) -> Option<Path> { self.0.path(s) }
    fn close(&mut self, s: SocketId) { time("t_wait", || self.0.close(s)) }
    fn reset(&mut self, s: SocketId) { time("t_wait", || self.0.reset(s)) }
    fn wait(&mut self, d: Option<Instant>, r: &mut Vec<Ready>) -> io::Result<()> {
        scree_base::probe::dump();
        let it = time("t_wait", || self.0.wait(d, r));
        count("n_wait", 1);
        count("n_useful", usize::from(!r.is_empty() || d.is_some_and(|d| d <= Instant::now())));
        count("n_socket", r.iter().filter(|r| matches!(r, Ready::Accepted(..))).count());
        count("n_readable", r.iter().filter(|r| !matches!(r, Ready::Writable(..))).count());
        it
    }
    fn waker(&self) -> std::task::Waker { self.0.waker() }
    fn reload(&mut self, i: &Identity) { self.0.reload(i) }
    fn note_payload(&mut self, b: u64) { self.0.note_payload(b) }
}
impl<D: Datagrams> Datagrams for Timed<D> {
    fn send(&mut self, to: SocketAddr, b: Batch) { count("n_send", 1); count("n_send_datagrams", b.datagrams().len()); count("n_send_bytes", b.bytes.len()); time("t_send", || self.0.send(to, b)) }
    fn receive(&mut self, mut deliver: impl FnMut(SocketAddr, Batch)) {
        if self.0.next_at().is_none() { return; }
        time("t_recv", || self.0.receive(|from, b| { count("n_recv", 1); count("n_recv_datagrams", b.datagrams().len()); count("n_recv_bytes", b.bytes.len()); deliver(from, b) }))
    }
    fn next_at(&self) -> Option<Instant> { self.0.next_at() }
    fn note_payload(&mut self, b: u64) { self.0.note_payload(b) }
}

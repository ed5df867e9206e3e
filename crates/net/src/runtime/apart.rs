//! Connections on a thread of their own.
//!
//! Encrypting and the kernel would take a third of an endpoint's mesh thread, which is the busiest of the whole mesh.
//! A relay does without, since a second thread would cost it memory and two wake-ups for each packet.

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::task::{Wake, Waker};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, mem};

use scree_mesh::limits::{LARGE_PACKET_BYTES, PACKET_DATA_BYTES_MAX};
use scree_mesh::{Connection, Input, Output, Side};

use crate::runtime::network::{Inputs, Transport};
use crate::{Identity, Network};

/// With this much waiting for the machine, the connections are not read.
const UNHEARD_BYTES_MAX: usize = 8 * PACKET_DATA_BYTES_MAX;
/// What an input counts as beyond its bytes, so that the bound also holds for many tiny ones.
const INPUT_OVERHEAD_BYTES: usize = 1 << 10;
/// A timeout waits for a look at the connections if the last is older than this. Or a pause of their thread would be
/// taken for silence of the neighbours. It also keeps the machine from running far ahead of the sockets.
const LOOK_AGE_MAX: Duration = Duration::from_millis(2);

pub struct Apart<N>(pub N);

/// The machine's side.
pub struct ApartLinks {
    shared: Arc<Shared>,
    links_waker: Waker,
    orders: Vec<Order>,
    /// How many inputs the machine has been given.
    heard: u64,
    thread: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    tray: Mutex<Tray>,
    for_machine: Condvar,
    for_links: Condvar,
}

/// What each side has left for the other.
#[derive(Default)]
struct Tray {
    orders: Vec<Order>,
    /// How many inputs the machine has given all its orders for.
    answered: u64,
    inputs: Vec<Input>,
    input_bytes: usize,
    looked_at: Option<Instant>,
    failure: Option<io::Error>,
    is_look_wanted: bool,
    is_machine_woken: bool,
    are_links_asleep: bool,
}

enum Order {
    Output { output: Output, heard: u64 },
    Reload(Box<Identity>),
    Stop,
}

/// The connections' side.
struct Worker<L> {
    links: L,
    shared: Arc<Shared>,
    /// How many inputs there have been.
    told: u64,
    /// Which of them announced the latest connection dialled to each neighbour.
    connected_as: BTreeMap<Connection, u64>,
}

impl<N: Network> Network for Apart<N> {
    type Links = ApartLinks;

    fn into_links(self, identity: Identity, connection_bytes: usize) -> ApartLinks {
        ApartLinks::start(self.0.into_links(identity, connection_bytes))
    }
}

impl ApartLinks {
    fn start(links: impl Transport) -> ApartLinks {
        let (shared, links_waker) = (Arc::<Shared>::default(), links.waker());
        let mut worker = Worker { links, shared: shared.clone(), told: 0, connected_as: BTreeMap::new() };
        let work = move || worker.run().unwrap_or_else(|failure| worker.shared.fail(failure));
        let thread = thread::Builder::new().name("links".into()).spawn(work).map_err(|failure| shared.fail(failure));
        ApartLinks { shared, links_waker, orders: Vec::new(), heard: 0, thread: thread.ok() }
    }

    fn hand_over(&mut self, answered: Option<u64>) {
        let mut tray = self.shared.lock();
        tray.answered = answered.unwrap_or(tray.answered);
        if !self.orders.is_empty() {
            tray.orders.append(&mut self.orders);
            self.wake_links(tray);
        }
    }

    fn wake_links(&self, mut tray: MutexGuard<Tray>) {
        let (is_asleep, is_held_back) = (mem::take(&mut tray.are_links_asleep), tray.is_full());
        drop(tray);
        if is_held_back {
            self.shared.for_links.notify_one();
        } else if is_asleep {
            self.links_waker.wake_by_ref();
        }
    }

    /// Returns once the connections have been looked at not long before `now`.
    fn await_look(&self, now: Instant) {
        let is_stale = |tray: &mut Tray| {
            tray.looked_at.is_none_or(|at| at + LOOK_AGE_MAX < now) && !tray.is_full() && tray.failure.is_none()
        };
        let mut tray = self.shared.lock();
        while is_stale(&mut tray) {
            tray.is_look_wanted = true;
            self.wake_links(tray);
            let is_pending = |tray: &mut Tray| tray.is_look_wanted && is_stale(tray);
            tray = self.shared.for_machine.wait_while(self.shared.lock(), is_pending).expect(UNPOISONED);
        }
    }
}

impl Transport for ApartLinks {
    fn waker(&self) -> Waker {
        self.shared.clone().into()
    }

    fn wait(&mut self, deadline: Option<Instant>) -> io::Result<Instant> {
        let span = deadline.map_or(Duration::MAX, |deadline| deadline.saturating_duration_since(Instant::now()));
        let is_idle = |tray: &mut Tray| !tray.is_machine_woken && tray.inputs.is_empty() && tray.failure.is_none();
        let (mut tray, _) =
            self.shared.for_machine.wait_timeout_while(self.shared.lock(), span, is_idle).expect(UNPOISONED);
        tray.is_machine_woken = false;
        tray.failure.take().map_or(Ok(()), Err)?;
        drop(tray);
        let now = Instant::now();
        if deadline.is_some_and(|deadline| deadline <= now) {
            self.await_look(now);
        }
        Ok(now)
    }

    fn receive(&mut self, now: Instant, mut deliver: impl FnMut(Instant, Input)) {
        let mut tray = self.shared.lock();
        let (was_full, inputs) = (tray.is_full(), mem::take(&mut tray.inputs));
        tray.input_bytes = 0;
        drop(tray);
        if was_full {
            self.shared.for_links.notify_one();
        }
        self.heard += inputs.len() as u64;
        inputs.into_iter().for_each(|input| deliver(now, input));
    }

    /// A packet does not wait for the next to be signed.
    fn handle_output(&mut self, _: Instant, output: Output) {
        let is_large = matches!(&output, Output::Send(_, transmit) if transmit.body.len() >= LARGE_PACKET_BYTES);
        self.orders.push(Order::Output { output, heard: self.heard });
        if is_large {
            self.hand_over(None);
        }
    }

    fn flush(&mut self) {
        self.hand_over(Some(self.heard));
    }

    fn reload(&mut self, identity: Identity) {
        self.orders.push(Order::Reload(identity.into()));
        self.hand_over(None);
    }
}

impl Drop for ApartLinks {
    fn drop(&mut self) {
        self.orders.push(Order::Stop);
        self.flush();
        self.thread.take().map(JoinHandle::join);
    }
}

impl<L: Transport> Worker<L> {
    fn run(&mut self) -> io::Result<()> {
        loop {
            let is_held_back = |tray: &mut Tray| tray.is_full() && tray.orders.is_empty();
            let mut tray = self.shared.for_links.wait_while(self.shared.lock(), is_held_back).expect(UNPOISONED);
            let (orders, answered) = (mem::take(&mut tray.orders), tray.answered);
            drop(tray);
            for order in orders {
                match order {
                    Order::Output { output, heard } if self.is_outdated(&output, heard) => {}
                    Order::Output { output, .. } => self.links.handle_output(Instant::now(), output),
                    Order::Reload(identity) => self.links.reload(*identity),
                    Order::Stop => return Ok(()),
                }
            }
            self.links.flush_ahead(Inputs { told: self.told, answered });
            self.look()?;
        }
    }

    /// What the machine meant for a connection must not happen to the next one, of which it has yet to hear.
    fn is_outdated(&self, output: &Output, heard: u64) -> bool {
        let (Output::Send(to, _) | Output::Close(to)) = output else { return false };
        self.connected_as.get(to).is_some_and(|&told| heard < told)
    }

    fn look(&mut self) -> io::Result<()> {
        let mut tray = self.shared.lock();
        if tray.is_full() {
            return Ok(());
        }
        tray.are_links_asleep = tray.orders.is_empty() && !tray.is_look_wanted;
        let deadline = (!tray.are_links_asleep).then(Instant::now);
        drop(tray);
        let (now, mut inputs) = (self.links.wait(deadline)?, Vec::new());
        self.links.receive(now, |_, input| {
            self.told += 1;
            if let Input::Connected(dialled @ Connection { side: Side::Dialled, .. }) = input {
                self.connected_as.insert(dialled, self.told);
            }
            inputs.push(input);
        });
        self.shared.post(now, inputs);
        Ok(())
    }
}

const UNPOISONED: &str = "nothing that can panic holds the tray";

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Tray> {
        self.tray.lock().expect(UNPOISONED)
    }

    fn post(&self, looked_at: Instant, mut inputs: Vec<Input>) {
        let bytes = |input: &Input| if let Input::Frame(_, frame) = input { frame.len() } else { 0 };
        let mut tray = self.lock();
        let is_news = mem::take(&mut tray.is_look_wanted) || !inputs.is_empty();
        tray.input_bytes += inputs.iter().map(|input| bytes(input) + INPUT_OVERHEAD_BYTES).sum::<usize>();
        tray.inputs.append(&mut inputs);
        (tray.looked_at, tray.are_links_asleep) = (Some(looked_at), false);
        drop(tray);
        if is_news {
            self.for_machine.notify_one();
        }
    }

    fn fail(&self, failure: io::Error) {
        self.lock().failure = Some(failure);
        self.for_machine.notify_one();
    }
}

impl Wake for Shared {
    fn wake(self: Arc<Shared>) {
        if !mem::replace(&mut self.lock().is_machine_woken, true) {
            self.for_machine.notify_one();
        }
    }
}

impl Tray {
    fn is_full(&self) -> bool {
        self.input_bytes >= UNHEARD_BYTES_MAX
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use scree_base::NodeId;

    use super::*;

    /// Stands in for the connections.
    struct Script {
        /// With one, it sleeps through inputs until it is woken, like a thread that has been paused.
        bell: Option<Arc<Shared>>,
        inputs: mpsc::Receiver<Input>,
        outputs: mpsc::Sender<Output>,
    }

    impl Transport for Script {
        fn waker(&self) -> Waker {
            self.bell.clone().map_or(Waker::noop().clone(), Waker::from)
        }

        fn wait(&mut self, deadline: Option<Instant>) -> io::Result<Instant> {
            if let Some(bell) = self.bell.as_ref().filter(|_| deadline.is_none()) {
                bell.for_machine.wait_while(bell.lock(), |tray| !tray.is_machine_woken).unwrap().is_machine_woken =
                    false;
            }
            thread::yield_now();
            Ok(Instant::now())
        }

        fn receive(&mut self, now: Instant, mut deliver: impl FnMut(Instant, Input)) {
            self.inputs.try_recv().into_iter().for_each(|input| deliver(now, input));
        }

        fn handle_output(&mut self, _: Instant, output: Output) {
            self.outputs.send(output).unwrap();
        }

        fn flush(&mut self) {}

        fn reload(&mut self, _: Identity) {}
    }

    fn start(bell: Option<Arc<Shared>>) -> (ApartLinks, mpsc::Sender<Input>, mpsc::Receiver<Output>) {
        let ((input, inputs), (outputs, output)) = (mpsc::channel(), mpsc::channel());
        (ApartLinks::start(Script { bell, inputs, outputs }), input, output)
    }

    fn order(links: &mut ApartLinks, output: Output) {
        links.handle_output(Instant::now(), output);
        links.flush();
    }

    #[test]
    fn an_order_does_not_reach_a_connection_that_is_newer_than_it() {
        let ((mut links, input, output), [renewed, steady]) =
            (start(None), [0, 1].map(NodeId::relay).map(Connection::dialled));
        input.send(Input::Connected(renewed)).unwrap();
        let now = links.wait(None).unwrap();
        order(&mut links, Output::Close(renewed));
        order(&mut links, Output::Close(steady));
        links.receive(now, |_, _| {});
        order(&mut links, Output::Close(renewed));
        drop(links);
        let closed: Vec<_> = output.iter().collect();
        assert!(
            matches!(closed[..], [Output::Close(first), Output::Close(last)] if [first, last] == [steady, renewed])
        );
    }

    #[test]
    fn a_machine_that_falls_behind_stops_the_reading_and_not_the_writing() {
        let ((mut links, input, output), peer) = (start(None), NodeId::relay(0));
        let (bound, mut turns) = (UNHEARD_BYTES_MAX / INPUT_OVERHEAD_BYTES, Vec::new());
        (0..3 * bound).for_each(|_| input.send(Input::Disconnected(Connection::dialled(peer))).unwrap());
        for _ in 0..3 {
            drop(links.shared.for_machine.wait_while(links.shared.lock(), |tray| !tray.is_full()));
            order(&mut links, Output::Dial(peer));
            output.recv().unwrap();
            let (now, before) = (links.wait(Some(Instant::now())).unwrap(), links.heard);
            links.receive(now, |_, _| {});
            turns.push((links.heard - before) as usize);
        }
        assert_eq!(turns, [bound; 3]);
    }

    #[test]
    fn a_timeout_does_not_overtake_what_has_reached_the_connections() {
        let (mut links, input, _output) = start(Some(Arc::default()));
        input.send(Input::Connected(Connection::dialled(NodeId::relay(0)))).unwrap();
        let now = links.wait(Some(Instant::now())).unwrap();
        links.receive(now, |_, _| {});
        assert_eq!(links.heard, 1);
    }
}

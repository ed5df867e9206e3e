//! A corrupt relay's second thread, which calls in the name of healed relays from sockets of its own.

use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::Result;
use scree_attack::{Gang, Squatter};
use scree_base::NodeId;
use scree_faults::Lines;
use scree_net::{Dual, EventLoop, Identity, Network, Tcp, TransportKind, Udp};
use scree_node::Config;

use crate::board::Board;
use crate::kernel;
use crate::wire::{FaultyDatagrams, FaultyWire};

/// How long a victim is its own. The last part passes in silence, so that the calls come in bursts.
const TERM: Duration = Duration::from_secs(4);
const SILENCE: Duration = Duration::from_millis(1200);
/// Each run has a new cookie, a new address and the other transport.
const RUN_TIME: Duration = Duration::from_millis(150);

/// It ends when this is dropped.
pub struct Squat {
    _alive: Sender<()>,
}

impl Squat {
    pub fn start(mesh_dir: PathBuf, gang: Gang) -> Squat {
        let (alive, ended) = mpsc::channel();
        std::thread::spawn(move || {
            while ended.try_recv() != Err(mpsc::TryRecvError::Disconnected) {
                let outcome = gang.claim_healed(TERM).map(|victim| besiege(&mesh_dir, &gang, victim, &ended));
                if let Some(Err(error)) = &outcome {
                    eprintln!("cannot squat: {error:#}");
                }
                ended.recv_timeout(SILENCE).ok();
            }
        });
        Squat { _alive: alive }
    }
}

fn besiege(mesh_dir: &Path, gang: &Gang, victim: NodeId, ended: &Receiver<()>) -> Result<()> {
    let identity =
        Identity { key: gang.key(victim), ..Config::load(&scree_node::config_path(mesh_dir, victim))?.identity()? };
    let end = Instant::now() + TERM - SILENCE;
    let goes_on = |_: &TransportKind| Instant::now() < end && ended.try_recv() != Err(mpsc::TryRecvError::Disconnected);
    let mut transports = [TransportKind::Tcp, TransportKind::Quic]
        .into_iter()
        .cycle()
        .skip(rand::random_range(0..2))
        .take_while(goes_on);
    transports.try_for_each(|transport| pose_as(identity.clone(), gang, transport))
}

/// In the model, a neighbour takes what it reads for having crossed its link to the victim. The way back has no faults.
fn pose_as(identity: Identity, gang: &Gang, transport: TransportKind) -> Result<()> {
    let charter = &identity.charter;
    let board = Arc::new(Board::create(charter.neighbours.len())?);
    let lines = Lines::new(charter.links().iter().fold(charter.node, |last, &peer| last.max(peer)).index() + 1);
    let tcp = Tcp::new(TcpListener::bind((Ipv4Addr::UNSPECIFIED, 0))?, &identity)?;
    let udp = Udp::beside(&tcp)?;
    if kernel::Settings::from_environment()?.is_some() {
        return call(identity, gang, kernel::counted((tcp, udp), board, None, Some(transport)));
    }
    let datagrams = FaultyDatagrams::new(udp, charter, board.clone(), lines.clone());
    let network = Dual { wire: FaultyWire::new(tcp, charter, board, lines), datagrams, only: Some(transport) };
    call(identity, gang, network)
}

fn call(identity: Identity, gang: &Gang, network: impl Network) -> Result<()> {
    let event_loop = EventLoop::new(Squatter::new(&identity.charter, gang), network, identity);
    let handle = event_loop.handle();
    Ok(event_loop.run(|_, now| {
        if now.since_start() >= RUN_TIME {
            handle.stop();
        }
    })?)
}

#[cfg(test)]
mod tests {
    use scree_base::{Instant, Topology};
    use scree_faults::{Attack, Fault};
    use scree_mesh::{Input, Machine, Output};

    use super::*;
    use crate::Retention;
    use crate::board::{Gauge, Memory};

    /// Tells who has called.
    struct Callee(Sender<NodeId>);

    impl Machine for Callee {
        fn handle_input(&mut self, _: Instant, input: Input) {
            if let Input::Connected(call) = input {
                self.0.send(call.peer).unwrap();
            }
        }

        fn handle_timeout(&mut self, _: Instant) {}

        fn poll_output(&mut self, _: Instant) -> Option<Output> {
            None
        }

        fn poll_timeout(&self) -> Option<Instant> {
            None
        }
    }

    #[test]
    fn a_neighbour_takes_it_for_a_victim_that_does_not_run_over_both_transports() {
        let (dir, victim) = (tempfile::tempdir().unwrap(), NodeId::relay(0));
        let topology = Topology { relays: 1, links: vec![(NodeId::SENDER, victim), (victim, NodeId::RECEIVER)] };
        let listeners = [(); 7].map(|()| TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
        let mut addresses = listeners.iter().map(TcpListener::local_addr);
        let plan = Retention { window: 1, keep_bytes: None }
            .plan(&topology, Default::default(), |_, _| Ok(addresses.next().unwrap()?));
        scree::init(dir.path(), &plan.unwrap()).unwrap();
        let identity = |node| Config::load(&scree_node::config_path(dir.path(), node)).unwrap().identity().unwrap();

        let gang = Gang::new(Arc::new(Memory::create(Gang::words(3)).unwrap()));
        let mut informer = scree_attack::Informer::new(gang.clone(), topology.neighbours(), 1.0);
        let theft = Fault::Corrupt { relays: vec![victim], corruption: Attack::Squat.into() };
        for fault in [theft, Fault::Heal { relays: vec![victim] }] {
            informer.handle_fault(&fault, |relay| Some(identity(relay).key));
        }
        informer.flush();

        let (sender, boards) = (identity(NodeId::SENDER), [(); 2].map(|()| Arc::new(Board::create(1).unwrap())));
        let tcp = Tcp::new(listeners[NodeId::SENDER.index()].try_clone().unwrap(), &sender).unwrap();
        let datagrams =
            FaultyDatagrams::new(Udp::beside(&tcp).unwrap(), &sender.charter, boards[0].clone(), Lines::new(3));
        let network = Dual {
            wire: FaultyWire::new(tcp, &sender.charter, boards[1].clone(), Lines::new(3)),
            datagrams,
            only: None,
        };
        let (calls, callers) = mpsc::channel();
        let callee = EventLoop::new(Callee(calls), network, sender);
        let (handle, _squat) = (callee.handle(), Squat::start(dir.path().into(), gang));
        let running = std::thread::spawn(|| callee.run(|_, _| {}));
        loop {
            assert_eq!(callers.recv_timeout(Duration::from_secs(60)), Ok(victim));
            if boards.iter().all(|board| board.get(Gauge::BytesOut) > 0) {
                break;
            }
        }
        handle.stop();
        running.join().unwrap().unwrap();
    }
}

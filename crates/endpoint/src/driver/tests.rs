//! The thread for news, with a machine that only tells what it is fed.

use std::net::TcpListener;
use std::time::Duration;

use bytes::Bytes;
use scree_base::{Authority, Charter, NodeId, SecretKey, Topology, Verified};
use scree_log::SimDisk;
use scree_net::{EventLoop, Identity, Tcp};
use scree_stream::{Done, Sender};

use super::*;

/// Only keeps a broken driver from hanging the test.
const PATIENCE: Duration = Duration::from_secs(60);

#[test]
fn news_does_not_wait_for_the_lock_and_what_piled_up_behind_it_keeps_its_order() {
    let (driver, fed) = start();
    driver.inspect(|_, _| (0..100).for_each(|number| driver.handle_events(vec![Input::Status(vec![number].into())])));
    (0..100).for_each(|number| assert_eq!(fed.recv_timeout(PATIENCE), Ok(Fed::Status(number))));
}

#[test]
fn another_thread_can_bring_the_timer_forward() {
    let (driver, fed) = start();
    for _ in 0..100 {
        for span in [100 * PATIENCE, Duration::from_micros(100)] {
            driver.drive(|probe, now| probe.deadline = Some(now + span));
        }
        assert_eq!(fed.recv_timeout(PATIENCE), Ok(Fed::Timeout));
    }
}

/// Of a sender that has only just started.
pub fn fresh_survey() -> scree_mesh::Survey {
    let (charter, key) = sender();
    MeshEndpoint::new(charter, key, Default::default(), [0; 32]).survey(Instant::START)
}

fn sender() -> (Verified<Charter>, SecretKey) {
    let (root, key) = (SecretKey::from_seed([9; 32]), |node: NodeId| SecretKey::from_seed([node.index() as u8; 32]));
    let topology = Topology { relays: 0, links: vec![(NodeId::SENDER, NodeId::RECEIVER)] };
    let authority = Authority::new(root.clone(), topology, |node| key(node).public()).unwrap();
    let charter = authority.charter(NodeId::SENDER).verify(&root.public().signing).unwrap();
    (charter, key(NodeId::SENDER))
}

fn start() -> (Arc<Driver<Probe>>, mpsc::Receiver<Fed>) {
    let (charter, key) = sender();
    let disk = Arc::new(SimDisk::default());
    let (_, store) =
        Sender::open(disk, Arc::new(scree_log::SimDisk::default()), &charter, key.clone(), Default::default(), [0; 32])
            .unwrap();
    let mesh_endpoint = MeshEndpoint::new(charter.clone(), key.clone(), Default::default(), [0; 32]);
    let identity = Identity { charter, key, addresses: Default::default() };
    let tcp = Tcp::new(TcpListener::bind("127.0.0.1:0").unwrap(), &identity).unwrap();
    let (mesh, (tell, fed)) = (EventLoop::new(mesh_endpoint, tcp, identity), mpsc::channel());
    let (driver, start) =
        Driver::new(Probe { tell, deadline: None }, &store, (mesh.handle(), Port::MAIN), mesh.clock());
    start().unwrap();
    (driver, fed)
}

struct Probe {
    tell: mpsc::Sender<Fed>,
    deadline: Option<Instant>,
}

#[derive(Debug, PartialEq, Eq)]
enum Fed {
    Status(u8),
    Timeout,
}

impl Driven for Probe {
    fn machine(&mut self) -> &mut impl Endpoint {
        self
    }

    fn publish(&mut self, _: Instant) {}
}

impl Endpoint for Probe {
    fn handle_status(&mut self, _: Instant, status: Bytes) {
        self.tell.send(Fed::Status(status[0])).unwrap();
    }

    fn handle_timeout(&mut self, _: Instant) {
        self.deadline = None;
        self.tell.send(Fed::Timeout).unwrap();
    }

    fn poll_timeout(&self) -> Option<Instant> {
        self.deadline
    }

    fn handle_item(&mut self, _: Instant, _: Bytes) {}

    fn handle_done(&mut self, _: Instant, _: Done) {}

    fn poll_job(&mut self, _: Instant, _: Worker) -> Option<Job> {
        None
    }

    fn poll_mesh(&mut self) -> Option<MeshCall> {
        None
    }

    fn reload(&mut self, _: &Verified<Charter>, _: SecretKey) {}

    fn report(&self) -> Report {
        Report::default()
    }
}

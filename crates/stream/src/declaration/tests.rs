use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use scree_base::{Authority, Instant, Seat, SecretKey, Topology, encode};
use scree_group::{Holder, Roster};
use scree_log::{Register, SimDisk};

use super::*;
use crate::wire::Generation;
use crate::{OpenError, Receiver, Seated, Sender, Settings, found, found_declared};

const ENDS: [NodeId; 2] = [NodeId::SENDER, NodeId::RECEIVER];

fn draw(name: &str, from: NodeId) -> Result<Declaration, BadDeclaration> {
    Declaration::draw(name, from, &mut ChaCha20Rng::from_seed(blake3::hash(name.as_bytes()).into()))
}

fn root() -> SecretKey {
    SecretKey::from_seed([9; 32])
}

fn key(node: NodeId) -> SecretKey {
    SecretKey::from_seed([node.index() as u8; 32])
}

fn authority() -> Authority {
    Authority::new(root(), Topology { relays: 0, links: vec![ENDS.into()] }, |node| key(node).public()).unwrap()
}

fn declared(name: &str, from: NodeId, root: &SecretKey) -> Settings {
    let declaration = root.sign(draw(name, from).unwrap()).verify(&root.public().signing).ok();
    Settings { declaration, ..Settings::default() }
}

/// Three streams that the site `sender` sends.
fn streams() -> [Settings; 3] {
    [Settings::default(), declared("control", NodeId::SENDER, &root()), declared("history", NodeId::SENDER, &root())]
}

fn founded(settings: &Settings) -> SimDisk {
    let disk = SimDisk::default();
    let disks = [disk.clone(), SimDisk::default()].map(|disk| Arc::new(disk) as _);
    match &settings.declaration {
        Some(declaration) => found_declared(disks, declaration).unwrap(),
        None => found(disks, [1; 32]).unwrap(),
    }
    disk
}

fn open_sender(node: NodeId, [disk, anchor]: [&SimDisk; 2], settings: &Settings) -> Result<(), OpenError> {
    let charter = authority().charter(node).verify(&root().public().signing).unwrap();
    let (disk, anchor) = (Arc::new(disk.clone()), Arc::new(anchor.clone()));
    Sender::open(disk, anchor, &charter, key(node), settings.clone(), [0; 32]).map(drop)
}

#[test]
fn only_a_plain_name_and_a_site_can_be_declared() {
    assert!(draw("north-2_results", NodeId::RECEIVER).is_ok());
    for name in ["", "main", "Results", "2nd", "a.b", "a/b", "a:b", "ärger", &"a".repeat(33)] {
        assert_eq!(draw(name, NodeId::SENDER), Err(BadDeclaration::Name(name.to_owned())));
    }
    for from in [NodeId::relay(0), NodeId::SENDER.member(1).unwrap()] {
        assert_eq!(draw("results", from), Err(BadDeclaration::From(from)));
    }
}

#[test]
fn a_role_is_played_only_at_the_site_that_the_root_key_has_declared() {
    let results = declared("results", NodeId::RECEIVER, &root());
    let open = |node, settings| open_sender(node, [&SimDisk::default(), &SimDisk::default()], settings);
    assert!(open(NodeId::RECEIVER, &results).is_ok());
    assert!(matches!(open(NodeId::SENDER, &results), Err(OpenError::WrongKey(NodeId::RECEIVER))));
    let (main, forged) = (Settings::default(), declared("results", NodeId::RECEIVER, &key(NodeId::RECEIVER)));
    assert!(matches!(open(NodeId::RECEIVER, &main), Err(OpenError::WrongKey(NodeId::SENDER))));
    assert!(matches!(open(NodeId::RECEIVER, &forged), Err(OpenError::Undeclared)));
}

#[test]
fn a_lone_end_refuses_the_folder_or_the_anchor_of_another_of_its_streams() {
    for (owner, opener) in itertools::iproduct!(streams(), streams()) {
        let (disk, anchor) = (founded(&owner), SimDisk::default());
        let stream = owner.declaration.as_ref().map_or(StreamId([1; 16]), |declaration| declaration.id);
        let record = encode(&(Some(stream), [None::<u8>; 2], Generation::default(), false));
        Register::open(Arc::new(anchor.clone()), "anchor").unwrap().0.store(&record).unwrap();
        for disks in [[&disk, &SimDisk::default()], [&founded(&opener), &anchor], [&SimDisk::default(), &anchor]] {
            match open_sender(NodeId::SENDER, disks, &opener) {
                Ok(()) => assert_eq!(owner, opener),
                Err(error) => assert!(owner != opener && matches!(error, OpenError::OtherStream(_)), "{error}"),
            }
        }
    }
}

#[test]
fn a_member_refuses_the_folder_of_another_of_its_streams() {
    let (node, root_key) = (NodeId::RECEIVER, root().public().signing);
    let further = [2, 3].map(|seed| Seat { keys: SecretKey::from_seed([seed; 32]).public(), address: None });
    let charter = authority().with_group(node, &further, Vec::new()).unwrap().charter(node).verify(&root_key).unwrap();
    let seats = vec![Holder { key: key(node).public().signing, address: ([0; 4], 0).into() }];
    let roster = root().sign(Roster { end: node, serial: 1, seats }).verify(&root_key).unwrap();
    let open = |disk: &SimDisk, settings: &Settings| {
        let (disk, roster, settings) = (Arc::new(disk.clone()), roster.clone(), settings.clone());
        Seated::<Receiver>::open(Instant::START, disk, None, &charter, key(node), roster, settings, [0; 32]).err()
    };
    for (owner, opener) in itertools::iproduct!(streams(), streams()) {
        let disk = founded(&owner);
        assert!(open(&disk, &owner).is_none());
        assert_eq!(matches!(open(&disk, &opener), Some(OpenError::OtherStream(_))), owner != opener);
    }
}

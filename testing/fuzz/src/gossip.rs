//! The membership log as a file, and a relay's gossip among strangers and lying neighbours.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use arbitrary::Arbitrary;
use scree_base::{Authority, ChangeLog, Charter, Edition, Instant, NodeId, Position, SecretKey, Topology, Verified};
use scree_mesh::fleet::tuning::{CALLERS_MAX, DIAL_BURST, DIAL_GAP, PATIENCE};
use scree_mesh::fleet::{Action, Call, Gossip, Heartbeat, Message, Reply, RollCall, Summary};

use crate::script::steps;

const RELAY: NodeId = NodeId::relay(0);
const NEIGHBOURS: [NodeId; 2] = [NodeId::SENDER, NodeId::relay(1)];

/// This source takes all the room at once.
const CROWD: u8 = 77;

struct Stock {
    charter: Verified<Charter>,
    /// After each change. The third begins a volume, and takes two blocks.
    logs: Vec<ChangeLog>,
    /// All that was truly signed.
    messages: Vec<Message>,
}

static STOCK: LazyLock<Stock> = LazyLock::new(|| {
    let root = SecretKey::from_seed([255; 32]);
    let topology = Topology { relays: 30, links: NEIGHBOURS.map(|peer| (peer, RELAY)).into() };
    let addresses = topology.nodes().map(|node| ([192, 0, 2, 1], node.index() as u16).into()).collect();
    let authority = Authority::new(root.clone(), topology, |node| key(node).public()).expect("it is valid");
    let authority = authority.with_addresses(addresses);
    let (whole, mut logs, mut messages) = (authority.statement(), vec![ChangeLog::default()], Vec::new());
    for serial in 2..6 {
        let (earlier, mut change) = (logs[logs.len() - 1].clone(), whole.clone());
        change.edition = Edition { serial, ..change.edition };
        let (mut log, change) =
            if serial == 4 { (logs[0].clone(), change) } else { (earlier.clone(), change.since(&whole)) };
        log.sign(&change, &root);
        messages.extend(log.blocks_after(earlier.position()).map(Message::Block));
        let names = [NEIGHBOURS[1], RELAY].map(|node| (node, key(node).public().signing)).into();
        let call = RollCall {
            origin: NodeId::SENDER,
            log_digest: log.digest(),
            round: 1,
            names,
            tests_links: serial % 2 == 1,
        };
        let signature = *key(NEIGHBOURS[1]).sign(Heartbeat { roll_digest: call.digest(), report: vec![7] }).signature();
        messages.push(Message::RollCall(key(NodeId::SENDER).sign(call.clone())));
        messages.push(Message::Reply(call.id(), Reply { index: 0, report: vec![7], signature }));
        logs.push(log);
    }
    Stock {
        charter: authority.charter(RELAY).verify(&root.public().signing).expect("it was just signed"),
        logs,
        messages,
    }
});

fn key(node: NodeId) -> SecretKey {
    SecretKey::from_seed([node.index() as u8; 32])
}

/// No file passes but those that the offline CA wrote.
pub fn file(input: &[u8]) {
    if let Ok(log) = ChangeLog::from_file(input, STOCK.charter.signer()) {
        assert!(STOCK.logs.contains(&log) && log.to_file() == input);
        assert!(log.amend(STOCK.charter.clone()).says_same(&STOCK.charter));
    }
}

pub fn file_seeds() -> Vec<Vec<u8>> {
    STOCK.logs.iter().map(ChangeLog::to_file).collect()
}

/// A `call` picks one of those that are open.
#[derive(Arbitrary)]
enum Step<'a> {
    Accept {
        source: u8,
    },
    Close {
        call: u8,
    },
    Wait {
        ms: u16,
    },
    Raw {
        call: u8,
        bytes: &'a [u8],
    },
    Replay {
        call: u8,
        message: u8,
        flipped_bit: Option<u16>,
    },
    Claim {
        call: u8,
        log: (u8, u8, u8),
        has_roll: bool,
        replies: &'a [u8],
        hears_more: bool,
    },
    /// A neighbour signs anything about itself.
    Boast {
        call: u8,
        report: &'a [u8],
    },
    /// As a caller or as a callee, whichever fits the call.
    Hold {
        call: u8,
        nonce: u8,
    },
}

struct Bench {
    now: Instant,
    gossip: Gossip,
    open: BTreeSet<Call>,
    held: BTreeSet<Call>,
    dials: u32,
    position: Position,
}

/// The log is always the offline CA's and only goes forward, calls stay within their bounds, and in the end an honest
/// caller brings the relay up to date.
pub fn calls(input: &[u8]) {
    let gossip = Gossip::new(Instant::START, &STOCK.charter, vec![key(RELAY)], ChangeLog::default());
    let mut bench = Bench {
        now: Instant::START,
        gossip,
        open: BTreeSet::new(),
        held: BTreeSet::new(),
        dials: 0,
        position: Position::default(),
    };
    bench.bring(input);
    for step in steps(input) {
        bench.take(step);
        bench.settle();
    }
    let newest = &STOCK.logs[STOCK.logs.len() - 1];
    let blocks = newest.blocks_after(bench.position).flat_map(|block| Message::Block(block).encode());
    bench.bring(&Vec::from_iter(blocks));
    assert_eq!(bench.gossip.log(), newest);
    bench.now += PATIENCE;
    bench.settle();
    assert!(bench.open.difference(&bench.held).all(|call| matches!(call, Call::Dialled(_))));
}

pub fn call_seeds() -> Vec<Vec<u8>> {
    let has = Summary { log: STOCK.logs[1].position(), replies: vec![1], ..Summary::default() };
    let talk = [Message::Ask { caller: NodeId::SENDER, has: has.clone() }, Message::Has { has, hears_more: true }];
    let hold = [Message::Hold(0), Message::Ask { caller: NodeId::SENDER, has: Summary::default() }];
    Vec::from([talk, hold].map(|talk| STOCK.messages[..3].iter().chain(&talk).flat_map(Message::encode).collect()))
}

impl Bench {
    fn bring(&mut self, bytes: &[u8]) {
        let call = self.gossip.handle_accepted(self.now, [192, 0, 2, 0].into());
        self.open.insert(call);
        self.gossip.handle_bytes(self.now, call, bytes);
        self.settle();
    }

    fn take(&mut self, step: Step) -> Option<()> {
        let Bench { now, gossip, open, .. } = self;
        let pick = |call: u8| open.iter().nth(usize::from(call) % open.len().max(1)).copied();
        match step {
            Step::Accept { source } => {
                for _ in 0..if source == CROWD { CALLERS_MAX } else { 1 } {
                    self.open.insert(self.gossip.handle_accepted(self.now, [192, 0, 2, source].into()));
                }
            }
            Step::Close { call } => {
                let call = pick(call)?;
                gossip.handle_closed(*now, open.take(&call)?);
            }
            Step::Wait { ms } => *now += Duration::from_millis(ms.into()),
            Step::Raw { call, bytes } => gossip.handle_bytes(*now, pick(call)?, bytes),
            Step::Replay { call, message, flipped_bit } => {
                let mut bytes = STOCK.messages[usize::from(message) % STOCK.messages.len()].encode();
                if let Some(bit) = flipped_bit.map(|bit| usize::from(bit) % (8 * bytes.len())) {
                    bytes[bit / 8] ^= 1 << (bit % 8);
                }
                gossip.handle_bytes(*now, pick(call)?, &bytes);
            }
            Step::Boast { call, report } => {
                let (id, roll_digest) = gossip.roll().map(|roll| (roll.id(), roll.call.digest()))?;
                let signature = *key(NEIGHBOURS[1]).sign(Heartbeat { roll_digest, report: report.into() }).signature();
                let reply = Message::Reply(id, Reply { index: 0, report: report.into(), signature });
                gossip.handle_bytes(*now, pick(call)?, &reply.encode());
            }
            Step::Hold { call, nonce } => {
                let message = match pick(call)? {
                    Call::Dialled(_) => Message::Holding([nonce; 64]),
                    Call::Accepted(_) => Message::Hold(nonce.into()),
                };
                gossip.handle_bytes(*now, pick(call)?, &message.encode());
            }
            Step::Claim { call, log: (volume, serial, blocks), has_roll, replies, hears_more } => {
                let log = Position { volume: volume.into(), serial: serial.into(), blocks: blocks.into() };
                let roll = gossip.roll().filter(|_| has_roll).map(|roll| roll.id()).unwrap_or_default();
                let (call, has) = (pick(call)?, Summary { log, roll, replies: replies.into() });
                let message = match call {
                    Call::Dialled(_) => Message::Has { has, hears_more },
                    Call::Accepted(_) => Message::Ask { caller: NEIGHBOURS[usize::from(hears_more)], has },
                };
                gossip.handle_bytes(*now, call, &message.encode());
            }
        }
        Some(())
    }

    fn settle(&mut self) {
        let (log, earlier) = (self.gossip.log(), self.position);
        self.position = log.position();
        if self.position != earlier {
            assert!((self.position.serial, self.position.blocks) > (earlier.serial, earlier.blocks));
            let is_genuine = |block| STOCK.messages.contains(&Message::Block(block));
            assert!(log.blocks_after(Position::default()).all(is_genuine));
            self.gossip.reload(&log.amend(STOCK.charter.clone()), vec![key(RELAY)]);
        }
        if let Some(roll) = self.gossip.roll() {
            assert!(STOCK.messages.contains(&Message::RollCall(roll.call.signed().clone())));
            let own = roll.reports().find_map(|(node, report)| report.filter(|_| node == RELAY));
            assert!(own.is_none_or(|own| own.links_up <= own.links && own.serial >= self.gossip.log().serial()));
        }
        self.gossip.handle_timeout(self.now);
        while let Some(action) = self.gossip.poll_action() {
            self.dials += u32::from(matches!(action, Action::Dial(_)));
            match action {
                Action::Dial(peer) => assert!(NEIGHBOURS.contains(&peer) && self.open.insert(Call::Dialled(peer))),
                Action::Send(call, _) => assert!(self.open.contains(&call)),
                Action::Hold(call, _) => assert!(self.open.contains(&call) && self.held.insert(call)),
                Action::Close(call) => assert!(self.open.remove(&call)),
            }
        }
        assert!(self.open.len() <= CALLERS_MAX + NEIGHBOURS.len());
        assert!(DIAL_GAP * self.dials.saturating_sub(DIAL_BURST + 1) <= self.now.since_start());
        assert!(self.gossip.poll_timeout().is_none_or(|at| at > self.now), "its timer spins");
    }
}

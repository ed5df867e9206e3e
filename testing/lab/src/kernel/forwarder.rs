//! A thread that reads and writes the devices of some nodes.
//!
//! Each packet crosses its writer's line, the link and its reader's line, and meets its own fate at each. The writer's
//! forwarder works out the first two at once, and posts what is left to the reader's, which holds it until it is due.
//! Packets that follow each other closely stay together, as they would in a network card that coalesces them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{ErrorKind, IoSlice, Read, Write};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::io::retry_on_intr;
use rustix::thread::{CpuSet, sched_setaffinity};
use scree_base::NodeId;
use scree_faults::Link;

use super::Network;
use super::packet::{TRAIN_BYTES_MAX, Train};
use super::strain::Tally;
use crate::clock;
use crate::wire::Links;

/// Packets that leave a queue within this time arrive together, with the last.
const COALESCING_TIME: Duration = Duration::from_micros(250);
/// From one device, before the others and the packets that are due have their turn.
const READS_PER_TURN: usize = 64;
/// A forwarder that is further behind drops what is due, so that its memory is bounded.
const LATENESS_MAX: Duration = Duration::from_millis(250);
const TIMER_SLACK_NS: u64 = 20_000;
/// On a core of its own, it goes before whatever else the machine runs there.
const NICENESS: i32 = -10;
const DOORBELL: u64 = u64::MAX;

pub struct Forwarder {
    network: Arc<Network>,
    number: usize,
    epoll: OwnedFd,
    /// The links into each node.
    links: BTreeMap<NodeId, Links>,
    /// When the latest parcel on each link reaches its end. Jitter keeps the order.
    reached: BTreeMap<(NodeId, NodeId), Duration>,
    buffer: Box<[u8]>,
    tally: Tally,
}

/// What is on its way to one forwarder's nodes.
pub struct Mailbox {
    state: Mutex<Mail>,
    doorbell: File,
}

#[derive(Default)]
struct Mail {
    /// By when they are due, then by the order of coming.
    parcels: BTreeMap<(Duration, u64), Parcel>,
    posted: u64,
    /// Zero while the forwarder is awake.
    asleep_until: Duration,
    tally: Tally,
}

/// Consecutive packets of one train.
struct Parcel {
    from: NodeId,
    to: NodeId,
    train: Train,
    packets: Range<usize>,
    sent: Duration,
    /// From its first packet to its last.
    span: Duration,
    has_crossed_line: bool,
}

impl Forwarder {
    pub fn spawn(network: Arc<Network>, number: usize, cores: CpuSet) -> Result<()> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let doorbell = &network.mailboxes[number].doorbell;
        epoll::add(&epoll, doorbell, EventData::new_u64(DOORBELL), EventFlags::IN | EventFlags::ET)?;
        let mut links = BTreeMap::new();
        for host in network.hosts.values().flatten() {
            let node = host.node;
            links.insert(node, Links::new(node, host.neighbours.clone(), host.board.clone(), network.lines.clone()));
            if host.forwarder == number {
                epoll::add(&epoll, &host.device, EventData::new_u64(node.index() as u64), EventFlags::IN)?;
            }
        }
        let (buffer, (reached, tally)) = (vec![0; TRAIN_BYTES_MAX].into(), Default::default());
        let forwarder = Forwarder { network, number, epoll, links, reached, buffer, tally };
        Ok(super::spawn(format!("forwarder {number}"), move || forwarder.run(&cores))?)
    }

    fn run(mut self, cores: &CpuSet) -> Result<()> {
        sched_setaffinity(None, cores)?;
        rustix::thread::set_current_timer_slack(TIMER_SLACK_NS.try_into().ok())?;
        if self.network.settings.machines.is_none() {
            rustix::process::setpriority_process(None, NICENESS).ok();
        }
        let mut events = Vec::with_capacity(self.links.len());
        loop {
            self.tally.sample_cpu(clock::now());
            let timeout = self.mailbox().fall_asleep(self.tally).map(TryInto::try_into).transpose()?;
            // `epoll_wait` itself would round the time up to milliseconds.
            if retry_on_intr(|| poll(&mut [PollFd::new(&self.epoll, PollFlags::IN)], timeout.as_ref()))? > 0 {
                epoll::wait(&self.epoll, spare_capacity(&mut events), Some(&Timespec::default()))?;
            }
            self.mailbox().lock().asleep_until = Duration::ZERO;
            for index in events.drain(..).map(|event| event.data.u64()).filter(|&index| index != DOORBELL) {
                self.read(NodeId::from_index(index as usize))?;
            }
            let now = clock::now();
            while let Some((due, parcel)) = self.mailbox().take_due(now) {
                self.land(due, parcel)?;
            }
        }
    }

    fn read(&mut self, from: NodeId) -> Result<()> {
        for _ in 0..READS_PER_TURN {
            let bytes = match (&self.network.host(from).device).read(&mut self.buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                outcome => Bytes::copy_from_slice(&self.buffer[..outcome?]),
            };
            if let Some(train) = Train::parse(bytes)
                && let Some(to) = self.network.node_at(train.destination())
            {
                self.tally.sent_packets += train.packets() as u64;
                self.pay_for(train.packets());
                self.launch(from, to, &train)?;
            }
        }
        Ok(())
    }

    fn launch(&mut self, from: NodeId, to: NodeId, train: &Train) -> Result<()> {
        let (sent, span) = (clock::now(), Duration::ZERO);
        let parcel = |packets| Parcel { from, to, train: train.clone(), packets, sent, span, has_crossed_line: false };
        let Some(link) = self.link(from, to) else {
            // A thief of a key calls from where it is, by a way that has no faults.
            let is_thief = [from, to].into_iter().any(|node| self.network.host(node).board.orders().get().is_some());
            return if is_thief { self.post(sent, parcel(0..train.packets())) } else { Ok(()) };
        };
        let mut parcels: Vec<(Duration, Parcel)> = Vec::new();
        for packet in 0..train.packets() {
            let Some(leaves) = link.send_datagram(sent, train.datagram_bytes(packet)) else { continue };
            match parcels.last_mut() {
                Some((first_leaves, last))
                    if last.packets.end == packet && leaves <= *first_leaves + COALESCING_TIME =>
                {
                    (last.packets.end, last.span) = (packet + 1, leaves.saturating_sub(*first_leaves));
                }
                _ => parcels.push((leaves, parcel(packet..packet + 1))),
            }
        }
        let delay = link.draw_delay();
        parcels.into_iter().try_for_each(|(first_leaves, parcel)| {
            let reached = self.reached.entry((from, to)).or_default();
            let due = (first_leaves + parcel.span + delay).max(*reached);
            *reached = due;
            self.post(due, parcel)
        })
    }

    /// A parcel is due at the end of its link, and again at the end of its reader's line if there is one.
    fn land(&mut self, due: Duration, mut parcel: Parcel) -> Result<()> {
        let Some(link) = self.link(parcel.from, parcel.to).filter(|_| !parcel.has_crossed_line) else {
            return self.deliver(due, &parcel);
        };
        if !link.stayed_up(parcel.sent, due) {
            Ok(())
        } else if link.has_line() {
            parcel.cross_line(due, link).map_or(Ok(()), |arrives| self.post(arrives, parcel))
        } else {
            self.deliver(due, &parcel)
        }
    }

    fn deliver(&mut self, due: Duration, Parcel { to, train, packets, .. }: &Parcel) -> Result<()> {
        let lateness = clock::now().saturating_sub(due);
        if lateness > LATENESS_MAX {
            self.tally.dropped_packets += packets.len() as u64;
            return Ok(());
        }
        self.tally.add_delivery(packets.len(), lateness);
        self.pay_for(packets.len());
        let parts = [&train.headers(packets.clone()), train.payload(packets.clone())];
        Ok((&self.network.host(*to).device).write_vectored(&parts.map(IoSlice::new)).map(drop)?)
    }

    /// In CPU time, so that a wait for the core comes on top.
    fn pay_for(&self, packets: usize) {
        let cost = Duration::from_micros(self.network.settings.packet_us.into()) * packets as u32;
        if !cost.is_zero() {
            let paid = clock::thread_time() + cost;
            while clock::thread_time() < paid {}
        }
    }

    fn link(&mut self, from: NodeId, to: NodeId) -> Option<&mut Link> {
        let links = self.links.get_mut(&to)?;
        links.is_neighbour(from).then(|| links.incoming(from))
    }

    fn post(&self, due: Duration, parcel: Parcel) -> Result<()> {
        self.network.mailboxes[self.network.host(parcel.to).forwarder].post(due, parcel)
    }

    fn mailbox(&self) -> &Mailbox {
        &self.network.mailboxes[self.number]
    }
}

impl Parcel {
    /// Cuts off what the reader's line has no room for. Returns when the rest has crossed it, if anything is left.
    fn cross_line(&mut self, due: Duration, link: &Link) -> Option<Duration> {
        let cross = |packet| Some((packet, link.land_datagram(due - self.span, self.train.datagram_bytes(packet))?));
        let (last, arrives) = self.packets.clone().map_while(cross).last()?;
        (self.packets.end, self.has_crossed_line) = (last + 1, true);
        Some(arrives.max(due))
    }
}

impl Mailbox {
    pub fn new() -> Result<Mailbox> {
        Ok(Mailbox { state: Mutex::default(), doorbell: eventfd(0, EventfdFlags::CLOEXEC)?.into() })
    }

    pub fn tally(&self) -> Tally {
        self.lock().tally
    }

    fn post(&self, due: Duration, parcel: Parcel) -> Result<()> {
        let mut mail = self.lock();
        mail.posted += 1;
        let number = mail.posted;
        mail.parcels.insert((due, number), parcel);
        if due < mail.asleep_until {
            mail.asleep_until = Duration::ZERO;
            drop(mail);
            (&self.doorbell).write_all(&1u64.to_ne_bytes())?;
        }
        Ok(())
    }

    fn take_due(&self, now: Duration) -> Option<(Duration, Parcel)> {
        let mut mail = self.lock();
        let ((due, _), parcel) = mail.parcels.first_entry().filter(|first| first.key().0 <= now)?.remove_entry();
        Some((due, parcel))
    }

    /// Returns for how long, unless that is until the doorbell rings.
    fn fall_asleep(&self, tally: Tally) -> Option<Duration> {
        let mut mail = self.lock();
        let due = mail.parcels.first_key_value().map(|(&(due, _), _)| due);
        (mail.asleep_until, mail.tally) = (due.unwrap_or(Duration::MAX), tally);
        due.map(|due| due.saturating_sub(clock::now()))
    }

    fn lock(&self) -> MutexGuard<'_, Mail> {
        self.state.lock().expect("no forwarder panics")
    }
}

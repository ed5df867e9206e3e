//! One member's process: the least that joins a [`Member`] to a store, a transport and an application.

use std::collections::VecDeque;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use scree_base::{NodeId, SecretKey};
use scree_group::{
    Config, Done, Event, Holder, Job, Member, OnDamage, Point, Roster, Snapshot, Store, Witness, Worker,
};
use scree_group_net::{Arrival, Hub, Transport};
use scree_log::{Folder, Log};

const SEGMENT_BYTES: u64 = 64 << 20;
const COMPACTION_BYTES: usize = 32 << 20;
const MESSAGE_BYTES: usize = 1000;
const BATCH_PERIOD: Duration = Duration::from_millis(1);
/// For a load without a rate.
const FULL_BATCH_MESSAGES: u32 = 256;
const FULL_BATCHES_UNDER_WAY: usize = 32;

enum Input {
    Arrival(Arrival),
    Done(Done),
    HandOver,
    Stop,
}

struct Load {
    rate: u32,
    body: Bytes,
    next_batch_at: Instant,
    under_way: VecDeque<(Point, Instant)>,
    applied_bytes: usize,
}

pub fn run(seat: usize, addresses: &[SocketAddr], folder: &Path, rate: u32) -> Result<()> {
    let key = |number: usize| SecretKey::from_seed([number as u8; 32]);
    let seats =
        addresses.iter().enumerate().map(|(seat, &address)| Holder { key: key(seat).public().signing, address });
    let (root, roster) = (key(99), Roster { end: NodeId::SENDER, serial: 1, seats: seats.collect() });
    let roster = root.sign(roster).verify(&root.public().signing)?;
    std::fs::create_dir_all(folder)?;
    let disk = Arc::new(Folder::lock(folder)?);
    let log = Log::open(disk.clone(), SEGMENT_BYTES, rand::random())?;
    let (store, recovered) = Store::open(disk, log.clone(), OnDamage::Truncate)?;

    let (sender, inputs) = mpsc::sync_channel(64);
    let workers = [Worker::Commit, Worker::Background].map(|worker| (worker, start_worker(&store, &sender)));
    let arrivals = sender.clone();
    let deliver = move |arrival| drop(arrivals.send(Input::Arrival(arrival)));
    let transport =
        Transport::start(&Hub::listen(&key(seat), TcpListener::bind(addresses[seat])?)?, [0; 16], &roster, deliver)?;
    thread::spawn(move || tend(&store, &log).expect("the disk works"));
    thread::spawn(move || {
        std::io::stdin().lines().map(|_| Input::HandOver).chain([Input::Stop]).try_for_each(|it| sender.send(it).ok())
    });

    let (started, origin) = (Instant::now(), scree_base::Instant::START);
    let config = Config { key: key(seat).public().signing, roster, log_bytes_max: 256 << 20, slack_bytes: 64 << 20 };
    let (mut member, mut load) = (Member::new(origin, config, recovered, rand::random())?, Load::new(rate));
    loop {
        let tick = started + member.poll_timeout().since_start();
        let wake = if rate > 0 { tick.min(load.next_batch_at) } else { tick };
        match inputs.recv_timeout(wake.saturating_duration_since(Instant::now())) {
            Ok(Input::Arrival(Arrival::Frame(from, frame))) => member.handle_frame(&from, &frame)?,
            Ok(Input::Arrival(Arrival::Part(from))) => member.handle_part(&from),
            Ok(Input::Arrival(Arrival::Hangup(from))) => member.handle_hangup(&from),
            Ok(Input::Done(done)) => member.handle_done(done),
            Ok(Input::HandOver) => _ = member.hand_over(None)?,
            Ok(Input::Stop) => return Ok(()),
            Ok(Input::Arrival(Arrival::Gossip(..))) | Err(_) => {}
        }
        member.handle_timeout(origin + started.elapsed());
        while let Some(event) = member.poll_event() {
            load.handle_event(&mut member, event)?;
        }
        load.propose(&mut member);
        std::iter::from_fn(|| member.poll_transmit()).for_each(|transmit| transport.send(transmit));
        for (worker, jobs) in &workers {
            if let Some(job) = member.poll_job(*worker) {
                jobs.send(job)?;
            }
        }
    }
}

fn start_worker(store: &Store, inputs: &SyncSender<Input>) -> Sender<Job> {
    let (store, inputs, (sender, jobs)) = (store.clone(), inputs.clone(), mpsc::channel());
    thread::spawn(move || jobs.into_iter().try_for_each(|job| inputs.send(Input::Done(store.run(job))).ok()));
    sender
}

/// Prepares segments, and prunes all that a start does not need.
fn tend(store: &Store, log: &Log) -> std::io::Result<()> {
    loop {
        if log.oldest().is_some_and(|last| last <= store.compacted().position) {
            log.drop_oldest()?;
        }
        if !store.tend()? {
            thread::sleep(Duration::from_millis(10));
        }
    }
}

impl Load {
    fn new(rate: u32) -> Load {
        let messages = if rate > 0 { rate.div_ceil(1000) } else { FULL_BATCH_MESSAGES };
        let body = rand::random_iter::<u8>().take(messages as usize * MESSAGE_BYTES).collect();
        Load { rate, body, next_batch_at: Instant::now(), under_way: VecDeque::new(), applied_bytes: 0 }
    }

    fn handle_event(&mut self, member: &mut Member, event: Event) -> Result<()> {
        match event {
            // It stands in for the far end, which is sound only while no majority loses its disks.
            Event::Lead { needs_recovery_epoch: true, .. } => {
                member.propose_adoption(member.report().committed.position, Bytes::new())?;
                let granted = Witness::default().admit(member.introduction())?;
                member.propose_recovery_epoch(granted.expect("it needs one"))?;
            }
            Event::Commit(entry) => {
                if let Some((point, proposed)) = self.under_way.pop_front_if(|(point, _)| *point == entry.point) {
                    println!("{} {}", point.position, proposed.elapsed().as_micros());
                }
                self.applied_bytes += entry.body.len();
                if self.applied_bytes >= COMPACTION_BYTES {
                    self.applied_bytes = 0;
                    member.compact(Snapshot { point: entry.point, state: Bytes::new() });
                }
            }
            Event::StepDown => self.under_way.clear(),
            _ => {}
        }
        Ok(())
    }

    fn propose(&mut self, member: &mut Member) {
        let now = Instant::now();
        while if self.rate > 0 { self.next_batch_at <= now } else { self.under_way.len() < FULL_BATCHES_UNDER_WAY } {
            let due = if self.rate > 0 { self.next_batch_at } else { now };
            self.next_batch_at += BATCH_PERIOD;
            let Ok(point) = member.propose_batch((self.body.len() / MESSAGE_BYTES) as u32, self.body.clone()) else {
                break;
            };
            self.under_way.push_back((point, due));
        }
    }
}

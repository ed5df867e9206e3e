//! The injector's line to one host. It has a thread of its own, so that a host that is cut off holds up no other.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, ensure};
use scree_base::{NodeId, PublicKey, SecretKey};
use scree_faults::Fault;

use super::channel::{Batch, Channel, Reply, Request};
use crate::clock;
use crate::injector::NodeReport;
use crate::usage::MachineUsage;

const REDIAL_GAP: Duration = Duration::from_millis(500);
/// The quickest of this many exchanges sets the host's clock against ours, to within half its round trip.
const CLOCK_PROBES: usize = 8;
/// Events wait for a host that is out of touch. Beyond this, which is some ten minutes of attack, it is given up.
const BACKLOG_BYTES_MAX: usize = 16 << 20;

pub struct Line {
    jobs: Sender<Job>,
    news: Arc<Mutex<News>>,
}

/// The latest that is known of the host.
#[derive(Default)]
pub struct News {
    pub in_touch: bool,
    /// Its share has ended, and is not merely cut off. Another that is started in its place has none of the faults so
    /// far.
    pub has_ended: bool,
    pub counts: Vec<(NodeId, NodeReport)>,
    pub usage: Option<MachineUsage>,
    pub failure: Option<String>,
    /// Why it is not in touch.
    pub trouble: String,
    /// The longest that events took to be confirmed, of those that nobody waited for and that got through at once.
    pub lag_max: Duration,
}

pub enum Errand {
    Events(Duration, Vec<Fault>),
    Counts,
    Usage,
}

/// Nothing is ever sent on it. Whoever waits learns of the end when the last of them is dropped.
pub type Ticket = Sender<()>;

struct Job {
    errand: Errand,
    ticket: Option<Ticket>,
}

struct Worker {
    address: SocketAddr,
    keys: (SecretKey, PublicKey),
    jobs: Receiver<Job>,
    news: Arc<Mutex<News>>,
    acquaintance: Option<Acquaintance>,
    /// Not yet confirmed, with their times on our clock. An event that arrives twice does no more than once.
    backlog: Vec<(Duration, Vec<u8>)>,
}

/// From the first call.
#[derive(Clone, Copy)]
struct Acquaintance {
    life: u64,
    clock_ahead_ns: i64,
}

impl Line {
    pub fn open(address: SocketAddr, injector: SecretKey, host: PublicKey) -> Line {
        let ((jobs, inbox), news) = (mpsc::channel(), Arc::<Mutex<News>>::default());
        let keys = (injector, host);
        let worker = Worker { address, keys, jobs: inbox, news: news.clone(), acquaintance: None, backlog: Vec::new() };
        std::thread::spawn(move || worker.run());
        Line { jobs, news }
    }

    /// The ticket is held until the host has answered or is out of touch.
    pub fn post(&self, errand: Errand, ticket: Option<&Ticket>) {
        let ticket = ticket.filter(|_| self.news().in_touch).cloned();
        self.jobs.send(Job { errand, ticket }).ok();
    }

    pub fn news(&self) -> MutexGuard<'_, News> {
        lock(&self.news)
    }
}

impl Worker {
    fn run(mut self) {
        loop {
            let Err(trouble) = self.converse() else { return };
            let mut news = lock(&self.news);
            (news.in_touch, news.trouble) = (false, format!("{trouble:#}"));
            news.has_ended = self.acquaintance.is_some() && is_rebuff(&trouble);
            if news.has_ended {
                return;
            }
            drop(news);
            std::thread::sleep(REDIAL_GAP);
            let is_wanted = self.gather(None, &mut Request::default(), &mut Vec::new());
            if !is_wanted || self.backlog.iter().map(|(_, events)| events.len()).sum::<usize>() > BACKLOG_BYTES_MAX {
                return;
            }
        }
    }

    /// Ends well once the line is dropped.
    fn converse(&mut self) -> Result<()> {
        let mut channel = Channel::call(self.address, &self.keys.0, &self.keys.1)?;
        let met = meet(&mut channel)?;
        let Acquaintance { life, clock_ahead_ns } = *self.acquaintance.get_or_insert(met);
        ensure!(life == met.life, io::Error::new(ErrorKind::InvalidData, "it was restarted"));
        self.exchange(&mut channel, Request { wants_counts: true, ..Request::default() }, clock_ahead_ns)?;
        lock(&self.news).in_touch = true;
        while let Ok(job) = self.jobs.recv() {
            let (mut request, mut tickets) = (Request::default(), Vec::new());
            let posted_at = if let Job { errand: Errand::Events(at, _), ticket: None } = job { Some(at) } else { None };
            self.gather(Some(job), &mut request, &mut tickets);
            self.exchange(&mut channel, request, clock_ahead_ns).inspect_err(|_| lock(&self.news).in_touch = false)?;
            let mut news = lock(&self.news);
            news.lag_max = news.lag_max.max(posted_at.map_or(Duration::ZERO, |at| clock::now() - at));
        }
        Ok(())
    }

    /// Takes in all jobs that wait. Returns whether more may come.
    fn gather(&mut self, mut first: Option<Job>, request: &mut Request, tickets: &mut Vec<Ticket>) -> bool {
        loop {
            let Job { errand, ticket } = match first.take().map_or_else(|| self.jobs.try_recv(), Ok) {
                Ok(job) => job,
                Err(error) => return error == TryRecvError::Empty,
            };
            tickets.extend(ticket);
            match errand {
                Errand::Events(at, faults) => {
                    self.backlog.push((at, serde_json::to_vec(&faults).expect("events are plain data")));
                }
                Errand::Counts => request.wants_counts = true,
                Errand::Usage => request.wants_usage = true,
            }
        }
    }

    fn exchange(&mut self, channel: &mut Channel, request: Request, clock_ahead_ns: i64) -> Result<()> {
        let batches = self.backlog.iter().map(|(at, events)| Batch {
            at_ns: clock::to_nanos(*at).saturating_add_signed(clock_ahead_ns),
            events: events.clone(),
        });
        channel.send(&Request { batches: batches.collect(), ..request })?;
        let Reply { failure, counts, usage, .. } = channel.receive()?;
        self.backlog.clear();
        let mut news = lock(&self.news);
        news.failure = news.failure.take().or(failure);
        news.usage = usage.or(news.usage.take());
        counts.into_iter().for_each(|counts| news.counts = counts);
        Ok(())
    }
}

fn meet(channel: &mut Channel) -> Result<Acquaintance> {
    let probe = |_| {
        let sent = clock::now();
        channel.send(&Request::default())?;
        let (Reply { life, clock_ns, .. }, round_trip) = (channel.receive()?, clock::now() - sent);
        let clock_ahead_ns = clock_ns.wrapping_sub(clock::to_nanos(sent + round_trip / 2)) as i64;
        Ok((round_trip, Acquaintance { life, clock_ahead_ns }))
    };
    let probes = (0..CLOCK_PROBES).map(probe).collect::<Result<Vec<_>>>()?;
    Ok(probes.into_iter().min_by_key(|probe| probe.0).expect("there is a probe").1)
}

/// The machine is there, and either nothing listens or something other than what we knew.
fn is_rebuff(trouble: &anyhow::Error) -> bool {
    let kind = trouble.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(ErrorKind::ConnectionRefused | ErrorKind::InvalidData))
}

fn lock(news: &Mutex<News>) -> MutexGuard<'_, News> {
    news.lock().expect("a panic ends the run")
}

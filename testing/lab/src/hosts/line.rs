//! The injector's line to one host. It has a thread of its own, so that a host that is cut off holds up no other.

use std::collections::BTreeMap;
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
    pub counts: BTreeMap<NodeId, NodeReport>,
    pub usage: Option<MachineUsage>,
    pub failure: Option<String>,
    /// Why it is not in touch.
    pub trouble: String,
    /// The longest that foretold events were late, or that others took to be confirmed, of those that nobody waited for
    /// and that got through at once.
    pub lag_max: Duration,
}

pub enum Errand {
    /// With the time, on our clock, from which they count.
    Events(Duration, Vec<Fault>),
    /// Each with the time, on our clock, at which it is due.
    Foretold(Vec<(Duration, Vec<Fault>)>),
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
    injector: SecretKey,
    host: PublicKey,
    jobs: Receiver<Job>,
    news: Arc<Mutex<News>>,
    acquaintance: Option<Acquaintance>,
    /// Not yet confirmed, with their times on our clock. An event that arrives twice does no more than once.
    backlog: Vec<Batch>,
    /// Of a host that may be started again: the events whose effect it then needs anew, with their times.
    lasting: Option<Vec<(Duration, Vec<Fault>)>>,
    /// What its earlier incarnations had counted.
    counted_before: BTreeMap<NodeId, NodeReport>,
}

/// The jobs that one exchange with the host serves, apart from their events.
#[derive(Default)]
struct Round {
    request: Request,
    tickets: Vec<Ticket>,
}

/// From the first call.
#[derive(Clone, Copy)]
struct Acquaintance {
    incarnation: u64,
    clock_ahead_ns: i64,
}

impl Line {
    /// A host that `may_return` is never given up, and brought up to date whenever it has been started again.
    pub fn open(address: SocketAddr, injector: SecretKey, host: PublicKey, may_return: bool) -> Line {
        let ((jobs, inbox), news) = (mpsc::channel(), Arc::<Mutex<News>>::default());
        let worker = Worker {
            address,
            injector,
            host,
            jobs: inbox,
            news: news.clone(),
            acquaintance: None,
            backlog: Vec::new(),
            lasting: may_return.then(Vec::new),
            counted_before: BTreeMap::new(),
        };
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
        while let Err(trouble) = self.converse() {
            if self.note_trouble(&trouble) {
                return;
            }
            std::thread::sleep(REDIAL_GAP);
            // Nobody waits for a host that is out of touch, so only the events are kept.
            let is_wanted = self.gather(&mut Round::default());
            let backlog_bytes: usize = self.backlog.iter().map(|batch| batch.events.len()).sum();
            if !is_wanted || (self.lasting.is_none() && backlog_bytes > BACKLOG_BYTES_MAX) {
                return;
            }
        }
    }

    /// Returns whether the host's share has ended.
    fn note_trouble(&self, trouble: &anyhow::Error) -> bool {
        let mut news = lock(&self.news);
        (news.in_touch, news.trouble) = (false, format!("{trouble:#}"));
        news.has_ended = self.lasting.is_none() && self.acquaintance.is_some() && is_rebuff(trouble);
        news.has_ended
    }

    /// Ends well once the line is dropped.
    fn converse(&mut self) -> Result<()> {
        let mut channel = Channel::call(self.address, &self.injector, &self.host)?;
        let met = meet(&mut channel)?;
        self.welcome_back(met);
        let Acquaintance { incarnation, clock_ahead_ns } = *self.acquaintance.get_or_insert(met);
        ensure!(incarnation == met.incarnation, io::Error::new(ErrorKind::InvalidData, "it was restarted"));
        self.exchange(&mut channel, Request { wants_counts: true, ..Request::default() }, clock_ahead_ns)?;
        lock(&self.news).in_touch = true;
        while let Ok(job) = self.jobs.recv() {
            let posted_at = if let Job { errand: Errand::Events(at, _), ticket: None } = job { Some(at) } else { None };
            let mut round = Round::default();
            self.take_job(job, &mut round);
            self.gather(&mut round);
            // The tickets outlast the exchange, so that whoever waits finds the news up to date.
            let outcome = self.exchange(&mut channel, round.request, clock_ahead_ns);
            let mut news = lock(&self.news);
            news.in_touch = outcome.is_ok();
            outcome?;
            news.lag_max = news.lag_max.max(posted_at.map_or(Duration::ZERO, |at| clock::now() - at));
        }
        Ok(())
    }

    /// Does nothing unless the host has been started again, and may be.
    fn welcome_back(&mut self, met: Acquaintance) {
        if let Some(lasting) = &self.lasting
            && self.acquaintance.take_if(|known| known.incarnation != met.incarnation).is_some()
        {
            self.backlog = lasting.iter().map(|(at, faults)| batch(*at, faults)).collect();
            self.counted_before = lock(&self.news).counts.clone();
        }
    }

    /// Takes in all jobs that wait. Returns whether more may come.
    fn gather(&mut self, round: &mut Round) -> bool {
        loop {
            match self.jobs.try_recv() {
                Ok(job) => self.take_job(job, round),
                Err(error) => return error == TryRecvError::Empty,
            }
        }
    }

    fn take_job(&mut self, Job { errand, ticket }: Job, round: &mut Round) {
        round.tickets.extend(ticket);
        match errand {
            Errand::Events(at, mut faults) => {
                self.backlog.push(batch(at, &faults));
                faults.retain(outlasts_a_member);
                if let Some(lasting) = self.lasting.as_mut().filter(|_| !faults.is_empty()) {
                    lasting.push((at, faults));
                }
            }
            Errand::Foretold(lists) => {
                self.backlog.extend(lists.iter().map(|(at, faults)| Batch { is_foretold: true, ..batch(*at, faults) }))
            }
            Errand::Counts => round.request.wants_counts = true,
            Errand::Usage => (round.request.wants_counts, round.request.wants_usage) = (true, true),
        }
    }

    fn exchange(&mut self, channel: &mut Channel, request: Request, clock_ahead_ns: i64) -> Result<()> {
        let batches = self.backlog.iter().map(|batch| Batch {
            at_ns: batch.at_ns.saturating_add_signed(clock_ahead_ns),
            is_foretold: batch.is_foretold,
            events: batch.events.clone(),
        });
        channel.send(&Request { batches: batches.collect(), ..request })?;
        let Reply { failure, lag_ns, counts, usage, .. } = channel.receive()?;
        self.backlog.clear();
        let mut news = lock(&self.news);
        news.failure = news.failure.take().or(failure);
        news.lag_max = news.lag_max.max(Duration::from_nanos(lag_ns));
        news.usage = usage.or(news.usage.take());
        for (node, mut report) in counts.into_iter().flatten() {
            self.counted_before.get(&node).into_iter().for_each(|before| report.count_on_from(before));
            news.counts.insert(node, report);
        }
        Ok(())
    }
}

fn batch(at: Duration, faults: &[Fault]) -> Batch {
    let events = serde_json::to_vec(faults).expect("events are plain data");
    Batch { at_ns: clock::to_nanos(at), is_foretold: false, events }
}

/// Whether it stays in force for a member whose process is replaced.
fn outlasts_a_member(fault: &Fault) -> bool {
    fault.link_change().is_some()
        || matches!(fault, Fault::Line { .. } | Fault::Isolate { .. } | Fault::Rejoin { .. } | Fault::SlowSyncs { .. })
}

fn meet(channel: &mut Channel) -> Result<Acquaintance> {
    let probe = |_| {
        let sent = clock::now();
        channel.send(&Request::default())?;
        let (Reply { incarnation, clock_ns, .. }, round_trip) = (channel.receive()?, clock::now() - sent);
        let clock_ahead_ns = clock_ns.wrapping_sub(clock::to_nanos(sent + round_trip / 2)) as i64;
        Ok((round_trip, Acquaintance { incarnation, clock_ahead_ns }))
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

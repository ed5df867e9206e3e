//! Gives a stream machine its disk, its mesh endpoint and its clock.

mod lock;

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::task::{self, Poll, Waker};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use scree_base::Instant;
use scree_carrier::{Input, Port};
use scree_mesh::MeshEndpoint;
use scree_net::{Clock, Handle};
use scree_stream::{Endpoint, Job, Machine, MeshCall, Report, Settings, Store, Worker};
use tokio::sync::oneshot;

use self::lock::Lock;
use super::leadership::Leadership;
use crate::gauge::Gauge;

/// A machine together with the clients that wait on it.
pub trait Driven: Send + 'static {
    fn machine(&mut self) -> &mut impl Endpoint;

    /// See [`MeshEndpoint::packet_gap`]. Only the sender goes by it.
    fn set_packet_gap(&mut self, _gap: Duration) {}

    fn before_timeout(&mut self, _now: Instant) {}

    /// Passes on to clients and to the other members what has changed.
    fn publish(&mut self, now: Instant);

    /// Of the calls that it has published something for. They are woken outside the lock.
    fn take_wakers(&mut self) -> Vec<Waker> {
        Vec::new()
    }
}

/// The sender or the receiver.
pub trait Role: Driven {
    type End: Machine;

    fn new(leadership: Leadership<Self::End>, settings: &Settings) -> Self;
    fn leadership(&mut self) -> &mut Leadership<Self::End>;

    /// How far each named reader has confirmed. The sender knows only the least, and a follower none.
    fn confirmations(&self) -> Vec<(Option<String>, u64)>;

    /// Only a receiver that leads has one.
    fn horizon(&self) -> Option<scree_stream::Horizon> {
        None
    }

    /// The machine, if this is a receiver that leads.
    fn receiver(&mut self) -> Option<&mut scree_stream::Receiver> {
        None
    }

    /// Has a receiver call `wake` whenever the sender keeps another revision.
    fn on_revision(&mut self, _wake: Box<dyn Fn() + Send>) {}

    /// Only the sender has a window to gauge.
    fn sender(&self) -> Option<&scree_stream::Sender> {
        None
    }

    fn sender_mut(&mut self) -> Option<&mut scree_stream::Sender> {
        None
    }

    fn gauge(&mut self) -> Option<&mut Gauge> {
        None
    }
}

pub struct Driver<R> {
    state: Lock<State<R>>,
    /// Each worker has at most one job out, which bounds these queues.
    workers: [(Worker, mpsc::Sender<Job>); 2],
    /// What the far end has under way bounds this queue. An empty list only has the timer set again.
    news: mpsc::Sender<Vec<Input>>,
    mesh_endpoint: Handle<MeshEndpoint>,
    port: Port,
    packet_gap_us: AtomicU64,
    clock: Clock,
    /// When each of the clients' reads that are under way began, oldest first.
    reads_since: Mutex<Vec<Instant>>,
}

struct State<R> {
    role: R,
    /// When the timer will next look at the machine unasked.
    timer_due: Option<Instant>,
    /// When each worker was given the job that it has out.
    jobs_since: [Option<Instant>; 2],
    /// Dropped by the thread for news, on its next round.
    echo: Option<oneshot::Sender<()>>,
}

impl<R: Driven> Driver<R> {
    /// What it is fed waits for its threads, which the function that it gives starts. They last as long as the process.
    pub fn new(
        role: R,
        store: &Store,
        (mesh_endpoint, port): (Handle<MeshEndpoint>, Port),
        clock: Clock,
    ) -> (Arc<Driver<R>>, impl FnOnce() -> io::Result<()> + use<R>) {
        let ((commit, commit_jobs), (background, background_jobs)) = (mpsc::channel(), mpsc::channel());
        let (news, arrivals) = mpsc::channel();
        let workers = [(Worker::Commit, commit), (Worker::Background, background)];
        let state = Lock::new(State { role, timer_due: None, jobs_since: [None; 2], echo: None });
        let (packet_gap_us, reads_since) = Default::default();
        let driver = Arc::new(Driver { state, workers, news, mesh_endpoint, port, packet_gap_us, clock, reads_since });
        let (fed, store) = (driver.clone(), store.clone());
        let start = move || {
            for (index, (name, jobs)) in
                [("commit", commit_jobs), ("background", background_jobs)].into_iter().enumerate()
            {
                let (driver, store) = (fed.clone(), store.clone());
                thread::Builder::new().name(name.into()).spawn(move || driver.run_worker(index, &store, &jobs))?;
            }
            thread::Builder::new().name("news".into()).spawn(move || fed.run_news(&arrivals)).map(drop)
        };
        (driver, start)
    }

    /// Feeds the machine, then carries out whatever it asks for.
    pub fn drive<T>(&self, feed: impl FnOnce(&mut R, Instant) -> T) -> T {
        wake(self.state.hold_for_long(|state| self.run(state, feed)))
    }

    /// The same for one request, which follows [`Driver::poll_lull`].
    pub fn drive_briefly<T>(&self, feed: impl FnOnce(&mut R, Instant) -> T) -> T {
        let outcome = self.run(&mut self.lock(), feed);
        wake(outcome)
    }

    /// It is ready while a request is unlikely to wait long for the lock.
    pub fn poll_lull(&self, context: &task::Context) -> Poll<()> {
        self.state.poll_lull(context)
    }

    /// Returns at once, so that the mesh thread neither waits for the lock nor checks receipts and digests.
    pub fn handle_events(&self, events: Vec<Input>) {
        self.news.send(events).expect("the thread for news never ends");
    }

    pub fn port(&self) -> Port {
        self.port
    }

    pub fn set_packet_gap(&self, gap: Duration) {
        self.packet_gap_us.store(gap.as_micros() as u64, Ordering::Relaxed);
    }

    pub fn report(&self) -> Report {
        self.lock().role.machine().report()
    }

    /// For what changes nothing in the machine. `look` holds up the stream, so it must be brief.
    pub fn inspect<T>(&self, look: impl FnOnce(&mut R, Instant) -> T) -> T {
        look(&mut self.lock().role, self.clock.now())
    }

    /// Runs `read`, which blocks on the disk for a client, so that its age is known meanwhile.
    pub fn time_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let since = self.clock.now();
        self.reads_since().push(since);
        let outcome = read();
        let mut reads = self.reads_since();
        reads.iter().position(|&other| other == since).map(|index| reads.remove(index));
        outcome
    }

    /// How long the commit, the background job and the oldest read have been out. Zero if there is none.
    pub fn job_ages(&self) -> [Duration; 3] {
        let [commit, chore] = self.lock().jobs_since;
        let read = self.reads_since().first().copied();
        [commit, chore, read].map(|since| since.map_or(Duration::ZERO, |since| self.clock.now() - since))
    }

    /// Returns once the thread for news has shown that it runs.
    pub async fn echo(&self) {
        let (echo, heard) = oneshot::channel();
        self.lock().echo = Some(echo);
        self.handle_events(Vec::new());
        heard.await.ok();
    }

    fn run<T>(&self, state: &mut State<R>, feed: impl FnOnce(&mut R, Instant) -> T) -> (T, Vec<Waker>) {
        let now = self.clock.now();
        let result = feed(&mut state.role, now);
        self.start_jobs(state, now);
        self.call_mesh(state.role.machine());
        state.role.publish(now);
        if let Some(deadline) = state.role.machine().poll_timeout()
            && state.timer_due.is_none_or(|due| deadline < due)
        {
            state.timer_due = Some(deadline);
            self.handle_events(Vec::new());
        }
        (result, state.role.take_wakers())
    }

    fn start_jobs(&self, state: &mut State<R>, now: Instant) {
        for ((worker, jobs), since) in self.workers.iter().zip(&mut state.jobs_since) {
            if let Some(job) = state.role.machine().poll_job(now, *worker) {
                *since = Some(now);
                jobs.send(job).expect("a worker never ends");
            }
        }
    }

    /// Under the lock, so that calls reach the mesh endpoint in the order that the machine made them.
    fn call_mesh(&self, machine: &mut impl Endpoint) {
        let calls: Vec<MeshCall> = std::iter::from_fn(|| machine.poll_mesh()).collect();
        if !calls.is_empty() {
            let port = self.port;
            self.mesh_endpoint.call(move |it, now| calls.into_iter().for_each(|call| port.apply(call, it, now)));
        }
    }

    fn run_worker(&self, index: usize, store: &Store, jobs: &mpsc::Receiver<Job>) {
        for job in jobs {
            let done = store.run(job);
            self.lock().jobs_since[index] = None;
            self.drive(|role, now| role.machine().handle_done(now, done));
        }
    }

    /// Feeds the machine the mesh endpoint's events and the passing of time. Events that wait together share a commit.
    fn run_news(&self, arrivals: &mpsc::Receiver<Vec<Input>>) {
        let mut first = None;
        loop {
            let events: Vec<_> = first.into_iter().chain(arrivals.try_iter()).flatten().collect();
            self.drive(|role, now| {
                role.set_packet_gap(Duration::from_micros(self.packet_gap_us.load(Ordering::Relaxed)));
                events.into_iter().for_each(|event| event.feed(role.machine(), now));
                if role.machine().poll_timeout().is_some_and(|deadline| deadline <= now) {
                    role.before_timeout(now);
                    role.machine().handle_timeout(now);
                }
            });
            let due = {
                let mut state = self.lock();
                state.echo = None;
                state.timer_due = state.role.machine().poll_timeout();
                state.timer_due
            };
            first = arrivals.recv_timeout(due.map_or(Duration::MAX, |due| due - self.clock.now())).ok();
        }
    }

    fn reads_since(&self) -> MutexGuard<'_, Vec<Instant>> {
        self.reads_since.lock().expect("nothing panics under this lock")
    }

    fn lock(&self) -> MutexGuard<'_, State<R>> {
        self.state.hold_briefly()
    }
}

fn wake<T>((result, wakers): (T, Vec<Waker>)) -> T {
    wakers.into_iter().for_each(Waker::wake);
    result
}

#[cfg(test)]
pub(super) mod tests;

impl<R: Role> Driver<R> {
    /// Names the session with the far end, once this end has caught up in it.
    pub fn session(&self) -> Option<(u64, u64)> {
        self.inspect(|role, _| {
            let (term, report) = (role.leadership().term().ok()?, role.leadership().seated.report());
            (report.state == scree_stream::State::Running).then_some((term, report.sessions))
        })
    }
}

/// Feeds the member, or fails at a lone end.
pub fn order<T>(driver: &Driver<impl Role>, feed: impl FnOnce(&mut scree_group::Member) -> T) -> anyhow::Result<T> {
    driver.drive(|role, now| role.leadership().seated.with_member(now, feed)).context("this endpoint is in no group")
}

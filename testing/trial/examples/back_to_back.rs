//! Joins the two ends directly, on real disks and threads, to time what the stream layer alone can do.
//!
//! A run carries on from what the folder holds, so a second one times the restart, or a backfill if one end's
//! subfolder was removed in between.

use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use scree_base::NodeId;
use scree_log::{Disk, Folder};
use scree_stream::{Done, Endpoint, Job, MeshCall, Receiver, Sender, Settings, State, Store, Worker, found};
use scree_trial::Keys;

/// So that commits and receipts get their turn while the load is being submitted.
const TURN_MESSAGES_MAX: u64 = 2000;

#[derive(Parser)]
struct Args {
    folder: PathBuf,
    #[arg(long, default_value_t = 0)]
    messages: u64,
    /// Each request has a producer of its own.
    #[arg(long, default_value_t = 100)]
    request_messages: usize,
    #[arg(long, default_value_t = 1000)]
    message_bytes: usize,
    /// Prunes the receiver's log.
    #[arg(long)]
    receiver_keep_bytes: Option<u64>,
}

enum Input {
    /// What the other end has asked of its mesh endpoint.
    Far(MeshCall),
    Done(Box<Done>),
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (args, keys) = (Args::parse(), Keys::default());
    let is_new = !args.folder.exists();
    let lock = |name| Folder::lock(&args.folder.join(name)).map(|folder| Arc::new(folder) as Arc<dyn Disk>);
    let disks = [lock("sender")?, lock("receiver")?];
    if is_new {
        found(disks.clone(), rand::random())?;
    }
    let ([sender_disk, receiver_disk], start) = (disks, Instant::now());
    let (charter, key) = keys.of(NodeId::SENDER);
    let (sender, sender_store) =
        Sender::open(sender_disk, lock("sender.anchor")?, charter, key, Settings::default(), rand::random())?;
    let (charter, key) = keys.of(NodeId::RECEIVER);
    let settings = Settings { keep_bytes: args.receiver_keep_bytes, ..Settings::default() };
    let (receiver, receiver_store) =
        Receiver::open(receiver_disk, lock("receiver.anchor")?, charter, key, settings, rand::random())?;

    let (to_sender, to_receiver) = (mpsc::channel(), mpsc::channel());
    let far_of_receiver = to_sender.0.clone();
    let mut sender = Runner::new(sender, sender_store, to_sender, to_receiver.0.clone());
    let mut receiver = Runner::new(receiver, receiver_store, to_receiver, far_of_receiver);
    thread::spawn(move || while receiver.turn().is_some() {});

    sender.run_until(|sender| sender.report().state == State::Running);
    println!("first answer after {:.3?}, with {} bytes kept", start.elapsed(), sender.endpoint.report().log_bytes);
    sender.run_until(|sender| !sender.report().only_one_copy);
    println!("two whole copies after {:.3?}", start.elapsed());
    load(&mut sender, &args);
    Ok(())
}

fn load(runner: &mut Runner<Sender>, args: &Args) {
    let (start, payloads) = (Instant::now(), vec![vec![7; args.message_bytes]; args.request_messages]);
    let mut taken = runner.endpoint.report().saved_through;
    let goal = taken + args.messages;
    runner.run_until(|sender| {
        while sender.poll_answer().is_some() {}
        let turn_ends = goal.min(taken + TURN_MESSAGES_MAX);
        while taken < turn_ends && sender.handle_submit(&format!("producer {taken}"), 1, &payloads).is_none() {
            taken += payloads.len() as u64;
        }
        sender.report().saved_through >= goal
    });
    let (rate, producers) = (args.messages as f64 / start.elapsed().as_secs_f64(), runner.endpoint.report().producers);
    println!("{rate:.0} messages/s saved; {producers} producers");
}

/// Runs commits on the endpoint's own thread, and chores on another.
struct Runner<E> {
    endpoint: E,
    store: Store,
    inbox: mpsc::Receiver<Input>,
    far: mpsc::Sender<Input>,
    chores: mpsc::Sender<Job>,
    start: Instant,
    wait: Duration,
}

impl<E: Endpoint> Runner<E> {
    fn new(
        endpoint: E,
        store: Store,
        own: (mpsc::Sender<Input>, mpsc::Receiver<Input>),
        far: mpsc::Sender<Input>,
    ) -> Self {
        let ((chores, jobs), (done, inbox), background) = (mpsc::channel(), own, store.clone());
        thread::spawn(move || {
            jobs.into_iter().try_for_each(|job| done.send(Input::Done(background.run(job).into())).ok())
        });
        Runner { endpoint, store, inbox, far, chores, start: Instant::now(), wait: Duration::ZERO }
    }

    fn run_until(&mut self, mut is_over: impl FnMut(&mut E) -> bool) {
        self.wait = Duration::ZERO;
        while !is_over(&mut self.endpoint) && self.turn().is_some() {}
    }

    fn turn(&mut self) -> Option<()> {
        let first = self.inbox.recv_timeout(self.wait).ok();
        let now = scree_base::Instant::START + self.start.elapsed();
        for input in first.into_iter().chain(self.inbox.try_iter()) {
            match input {
                Input::Far(MeshCall::Send { item, .. } | MeshCall::SendIfIdle(_, item)) => {
                    self.endpoint.handle_item(now, item.join())
                }
                Input::Far(MeshCall::SetStatus(status)) => self.endpoint.handle_status(now, status),
                Input::Far(_) => {}
                Input::Done(done) => self.endpoint.handle_done(now, *done),
            }
        }
        self.endpoint.handle_timeout(now);
        self.wait = Duration::from_millis(10);
        if let Some(job) = self.endpoint.poll_job(now, Worker::Commit) {
            self.endpoint.handle_done(now, self.store.run(job));
            self.wait = Duration::ZERO;
        }
        if let Some(job) = self.endpoint.poll_job(now, Worker::Background) {
            self.chores.send(job).ok()?;
        }
        std::iter::from_fn(|| self.endpoint.poll_mesh()).try_for_each(|call| self.far.send(Input::Far(call)).ok())
    }
}

//! Each drill harms a mesh of its own. It demands what is special to its case, and the judge checks all the rest.

mod access;
mod backfill;
mod burdens;
mod crashes;
mod damage;
mod evacuation;
mod gateways;
mod groups;
mod losses;
mod members;
mod names;
mod readers;
mod retention;
mod siege;
mod twins;
mod unsaved;

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::clients::Clients;
use crate::judge::judge;
use crate::lab::Lab;
use crate::plain::Mesh;
use crate::record::{self, Event};
use crate::system::{ENDPOINTS, FURTHER_STREAMS, MAIN, RECEIVER, SENDER, Verifier, sleep_s};
pub use backfill::backfill;

type Drill = fn(&mut Scene) -> Result<()>;

/// The longest come first, so that the others run beside them.
const DRILLS: [(&str, Drill); 50] = [
    ("failovers-with-streams", |scene| groups::failovers(scene.with_streams())),
    ("siege-with-streams", |scene| siege::siege(scene.with_streams())),
    ("shown-not-saved", unsaved::shown_not_saved),
    ("million-names", burdens::million_names),
    ("forgotten-names", names::forgotten_names),
    ("bad-sectors", losses::bad_sectors),
    ("failovers", groups::failovers),
    ("gateways-in-groups", gateways::in_groups),
    ("gateways", gateways::at_lone_ends),
    ("siege", siege::siege),
    ("rotation-in-siege", siege::rotation),
    ("lossy-siege", siege::lossy),
    ("choked-siege", siege::choked),
    ("rotation", members::rotation),
    ("member-replaced", groups::member_replaced),
    ("growth", groups::growth),
    ("member-replaced-with-streams", |scene| groups::member_replaced(scene.with_streams())),
    ("growth-with-streams", |scene| groups::growth(scene.with_streams())),
    ("rotation-with-streams", |scene| members::rotation(scene.with_streams())),
    ("crashes-with-streams", |scene| crashes::crashes(scene.with_streams())),
    ("old-disks-with-streams", |scene| crashes::old_disks(scene.with_streams())),
    ("intruders", access::intruders),
    ("namesakes", names::namesakes),
    ("namesakes-in-python", names::namesakes_in_python),
    ("reader-ahead", readers::reader_ahead),
    ("loss-below-the-sender", losses::loss_below_the_sender),
    ("crashes", crashes::crashes),
    ("old-disks", crashes::old_disks),
    ("twins-on-own-paths", twins::on_own_paths),
    ("twins-on-shared-links", twins::on_shared_links),
    ("twins-reinstated", twins::reinstated),
    ("stolen-keys", members::stolen_keys),
    ("site-lost", members::site_lost),
    ("evacuation", evacuation::there_and_back),
    ("removal", members::removal),
    ("stalled-clients", burdens::stalled_clients),
    ("full-disks", damage::full_disks),
    ("bit-rot", damage::bit_rot),
    ("empty-after-pruning", retention::empty_after_pruning),
    ("named-readers", retention::named_readers),
    ("unsaved-outlasts-pruning", retention::unsaved_outlasts_pruning),
    ("old-after-pruning", retention::old_after_pruning),
    ("second-loss-in-refill", crashes::second_loss_in_backfill),
    ("missing-files", damage::missing_files),
    ("cut-off", crashes::cut_off),
    ("cut-off-at-full-load", crashes::cut_off_at_full_load),
    ("two-empty-disks", crashes::two_empty_disks),
    ("two-old-disks", crashes::two_old_disks),
    ("rot-in-both-copies", damage::rot_in_both_copies),
    ("rot-in-the-only-copy", damage::rot_in_the_only_copy),
];

/// Small log files, so that a few seconds of load seal and prune many.
const SEGMENT_BYTES: i64 = 2 << 20;
/// In the log, on average over any thousands.
const MESSAGE_BYTES_MAX: i64 = 1500;
const MESSAGES_PER_S: f64 = 10_000.0;
const PRODUCERS: u32 = 4;

/// What a drill leaves to be judged, also when it fails half way.
pub struct Scene<'a> {
    dir: &'a Path,
    clients: Option<(Arc<Clients>, Verifier)>,
    has_streams: bool,
    /// Measurements, to be printed with the verdict.
    figures: Vec<String>,
}

pub fn run_all(names: &[String], jobs: usize) -> Result<bool> {
    let all = DRILLS.map(|(name, _)| name);
    ensure!(names.iter().all(|name| all.contains(&name.as_str())), "the drills are {}", all.join(", "));
    let queue =
        Mutex::new(DRILLS.iter().filter(|(name, _)| names.is_empty() || names.iter().any(|wanted| wanted == name)));
    let next = || queue.lock().unwrap().next();
    let work = || std::iter::from_fn(next).filter(|(name, drill)| !run_one(name, drill)).count();
    let failures: usize = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..jobs).map(|_| scope.spawn(work)).collect();
        workers.into_iter().map(|worker| worker.join().unwrap_or(1)).sum()
    });
    println!("{failures} drills failed");
    Ok(failures == 0)
}

/// Prints the outcome. A drill that fails leaves its folder, with the record and each node's log and data.
pub fn run_one(name: &str, drill: impl FnOnce(&mut Scene) -> Result<()>) -> bool {
    let start = Instant::now();
    let mut dir = tempfile::Builder::new().prefix(&format!("scree-{name}-")).tempdir().expect("a temporary folder");
    let outcome = Scene { dir: dir.path(), clients: None, has_streams: false, figures: Vec::new() }.play(drill);
    let seconds = start.elapsed().as_secs();
    match &outcome {
        Ok(summary) => println!("ok {name} ({seconds} s): {summary}"),
        Err(error) => println!("FAILED {name} ({seconds} s, kept in {}): {error:#}", dir.path().display()),
    }
    dir.disable_cleanup(outcome.is_err());
    outcome.is_ok()
}

impl Scene<'_> {
    fn play(mut self, drill: impl FnOnce(&mut Scene) -> Result<()>) -> Result<String> {
        let outcome = drill(&mut self);
        let Some((clients, verifier)) = self.clients else { return outcome.map(|()| String::new()) };
        let records = Arc::into_inner(clients).context("the drill still holds its clients")?.into_records(&verifier)?;
        let (mut lines, mut are_clean) = (Vec::new(), true);
        for (stream, record) in records {
            let (verdict, prefix) = (judge(&record), if stream == MAIN { String::new() } else { format!("{stream}.") });
            if outcome.is_err() || !verdict.is_clean() {
                record::write(&self.dir.join(format!("{prefix}record.jsonl")), &record)?;
            }
            are_clean &= verdict.is_clean();
            lines.push(if stream == MAIN { verdict.to_string() } else { format!("in {stream}: {verdict}") });
        }
        let summary = [lines, self.figures].concat().join("\n  ");
        outcome.with_context(|| format!("{summary}\n  it ended early, so what was not yet read counts as lost"))?;
        ensure!(are_clean, summary);
        Ok(summary)
    }

    /// The mesh has [`FURTHER_STREAMS`] too, and each is judged by itself.
    fn with_streams(&mut self) -> &mut Self {
        self.has_streams = true;
        self
    }

    fn streams(&self) -> Value {
        let planned = FURTHER_STREAMS.into_iter().filter(|_| self.has_streams);
        planned.map(|(name, from, class)| (name, json!({"from": from, "class": class}))).collect()
    }

    /// A mesh of plain processes, not yet started.
    fn mesh(&self) -> Result<Mesh> {
        let mesh = Mesh::init(self.dir, &self.streams())?;
        mesh.configure_both("segment_bytes", SEGMENT_BYTES)?;
        Ok(mesh)
    }

    /// Starts the mesh and a steady load, and waits until some of that is saved.
    fn load(&mut self, mesh: &mut Mesh) -> Result<Arc<Clients>> {
        mesh.start_all()?;
        let clients = self.keep(Clients::start(&mesh.api(RECEIVER), 1)?, self.verifier());
        let settings = &mesh.config(SENDER)?["endpoint"]["stream"];
        let by_size =
            settings.get("keep_bytes").and_then(toml::Value::as_integer).map(|bytes| bytes / MESSAGE_BYTES_MAX);
        if let Some(messages) = settings.get("keep_seconds").map(|_| 0).or(by_size) {
            clients.note(Event::SenderKeeps { messages: messages.try_into()? });
        }
        start_load(&clients, mesh);
        clients.await_progress(5000)?;
        Ok(clients)
    }

    /// Starts a mesh under the lab, with readers and as yet no producers.
    fn lab(&mut self, topology: &Value) -> Result<(Lab, Arc<Clients>)> {
        let path = self.dir.join("topology.json");
        let mut topology = topology.clone();
        topology["streams"] = self.streams();
        std::fs::write(&path, topology.to_string())?;
        let lab = Lab::up(&path, &self.dir.join("mesh"))?;
        let clients = self.keep(Clients::start(&lab.apis(RECEIVER), 1)?, lab.verifier());
        Ok((lab, clients))
    }

    fn verifier(&self) -> Verifier {
        Verifier { root_key: self.dir.join("root.pub") }
    }

    /// Theirs is the record to be judged.
    fn keep(&mut self, clients: Clients, verifier: Verifier) -> Arc<Clients> {
        let clients = Arc::new(if self.has_streams { clients.with_further_streams() } else { clients });
        self.clients = Some((clients.clone(), verifier));
        clients
    }
}

fn start_load(clients: &Clients, mesh: &Mesh) {
    clients.produce(&[&mesh.api(SENDER)], PRODUCERS, MESSAGES_PER_S);
}

fn back_up_both(mesh: &mut Mesh) -> Result<()> {
    mesh.kill_each(&ENDPOINTS)?;
    ENDPOINTS.iter().try_for_each(|node| mesh.copy(node, &backup_of(node)).and_then(|()| mesh.start(node)))
}

/// The folder that `back_up_both` copies to.
fn backup_of(node: &str) -> String {
    format!("old-{node}")
}

/// Restarts an endpoint on an empty disk, or on a copy of its machine, and waits until it has backfilled.
fn replace_disk(mesh: &mut Mesh, clients: &Clients, node: &str, copy: Option<&str>) -> Result<()> {
    mesh.await_two_copies()?;
    copy.inspect(|_| doubt_disk(clients, node, true));
    mesh.kill(node)?;
    copy.map_or_else(|| mesh.wipe(node), |copy| mesh.put_back(copy, node))?;
    // For a while it has nobody to ask, and must give no answer.
    let other = if node == SENDER { RECEIVER } else { SENDER };
    mesh.signal(other, Signal::STOP)?;
    mesh.start(node)?;
    sleep_s(0.3);
    mesh.signal(other, Signal::CONT)?;
    mesh.await_two_copies()?;
    copy.inspect(|_| doubt_disk(clients, node, false));
    Ok(())
}

/// Only the loss of a sender's disk and anchor excuses anything, so the judge is told of no other.
fn doubt_disk(clients: &Clients, node: &str, doubted: bool) {
    clients.note_of_sender(node, &Event::SenderDiskDoubted(doubted));
}

/// The stream must still move, drain, and read the same from this position on.
fn finish(clients: &Clients, from: u64) -> Result<()> {
    clients.await_progress(2000)?;
    clients.drain()?;
    clients.reread(from)
}

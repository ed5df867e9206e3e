//! Producers that share a name, and names that the stream has forgotten.

use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;

use super::{Scene, back_up_both, backup_of, finish, replace_disk, start_load};
use crate::clients::{Clients, run_of};
use crate::plain::Mesh;
use crate::record::Event;
use crate::system::{ENDPOINTS, PATIENCE, RECEIVER, SENDER, program, run, sleep_s};

const PAIRS_AT_ONCE: usize = 6;
const PYTHON_CLIENT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python");

#[derive(Clone, Copy, Debug)]
enum Client {
    Grpc,
    /// It is the Rust client's producer, with `--resume` for a fixed name.
    Send,
    Python,
}

pub fn namesakes(scene: &mut Scene) -> Result<()> {
    contend(scene, &[Client::Grpc, Client::Send])
}

pub fn namesakes_in_python(scene: &mut Scene) -> Result<()> {
    run(python().arg("import scree")).context("this drill needs `cargo build`, and a python3 with protobuf")?;
    contend(scene, &[Client::Python, Client::Python, Client::Grpc, Client::Send])
}

/// Pairs of producers take one name each, while both endpoints crash and come back on kept, old and empty disks.
fn contend(scene: &mut Scene, kinds: &[Client]) -> Result<()> {
    let mut mesh = scene.mesh()?;
    mesh.provoked = &["conflict"];
    let clients = scene.load(&mut mesh)?;
    back_up_both(&mut mesh)?;
    let (sender, is_over) = (mesh.api(SENDER), AtomicBool::new(false));
    let play_pairs = || -> Result<Vec<bool>> {
        std::iter::from_fn(|| (!is_over.load(SeqCst)).then(|| play_pair(&clients, &sender, kinds))).collect()
    };
    let conflicts = thread::scope(|scope| {
        let players: Vec<_> = (0..PAIRS_AT_ONCE).map(|_| scope.spawn(play_pairs)).collect();
        let harmed = harm(&mut mesh, &clients);
        is_over.store(true, SeqCst);
        let played: Result<Vec<_>> = players.into_iter().map(|player| player.join().expect("no panic")).collect();
        harmed.and(played).map(|pairs| pairs.concat())
    })?;
    let differed = conflicts.iter().filter(|&&differed| differed).count();
    scene.figures.push(format!("{} pairs, of which {differed} differed", conflicts.len()));
    ensure!(0 < differed && differed < conflicts.len(), "only one kind of pair was tried");
    finish(&clients, 1)
}

fn harm(mesh: &mut Mesh, clients: &Clients) -> Result<()> {
    for node in ENDPOINTS {
        for copy in [Some(backup_of(node)), None] {
            for _ in 0..6 {
                sleep_s(rand::random_range(0.1..0.8));
                mesh.restart([SENDER, SENDER, RECEIVER].choose(&mut rand::rng()).expect("there are three"))?;
            }
            replace_disk(mesh, clients, node, copy.as_deref())?;
        }
    }
    Ok(())
}

/// Both must succeed if one's messages begin the other's, and otherwise exactly one. Says whether they differed.
fn play_pair(clients: &Clients, sender: &str, kinds: &[Client]) -> Result<bool> {
    let name = format!("pair-{:x}", rand::random::<u64>());
    let line = |seq: usize, word: &str| format!("{word} {seq}").into_bytes();
    let [first, mut second] =
        [(); 2].map(|()| (1..=rand::random_range(1..400)).map(|seq| line(seq, "open")).collect::<Vec<_>>());
    let differs = rand::random();
    if differs {
        let index = rand::random_range(0..first.len().min(second.len()));
        second[index] = line(index + 1, "trip");
    }
    let lists = [first, second];
    lists.iter().for_each(|payloads| clients.note(Event::Submitted(run_of(&name, 1, payloads))));
    let play = |payloads: &[Vec<u8>]| -> Result<bool> {
        sleep_s(rand::random_range(-0.3f64..0.3).max(0.0));
        let kind = *kinds.choose(&mut rand::rng()).expect("there are clients");
        let saved = submit(kind, clients, sender, &name, payloads).with_context(|| format!("{kind:?} as {name}"))?;
        note_saved(clients, &name, payloads, saved)?;
        Ok(saved == payloads.len() as u64)
    };
    let outcomes = thread::scope(|scope| {
        lists.each_ref().map(|payloads| scope.spawn(|| play(payloads))).map(|player| player.join().expect("no panic"))
    });
    let successes = outcomes.into_iter().map(|outcome| outcome.map(u32::from)).sum::<Result<u32>>()?;
    ensure!(successes == if differs { 1 } else { 2 }, "{successes} succeeded as {name}; they differed: {differs}");
    Ok(differs)
}

/// How many the client reports saved when it ends, by success or by a conflict.
fn submit(kind: Client, clients: &Clients, sender: &str, name: &str, payloads: &[Vec<u8>]) -> Result<u64> {
    let mut command = match kind {
        Client::Grpc => return clients.submit_verified(sender, name, payloads),
        Client::Send => program("scree")?,
        Client::Python => python(),
    };
    match kind {
        Client::Python => command.args([include_str!("namesake.py"), sender, name]),
        _ => command.args(["send", "--to", sender, "--resume", name]),
    };
    let start = Instant::now();
    loop {
        let Some(words) = feed(&mut command, payloads)? else { return Ok(payloads.len() as u64) };
        let saved = words.split_once("only ").and_then(|(_, rest)| rest.split(' ').next()?.parse().ok()).unwrap_or(0);
        if words.contains("has other messages") {
            return Ok(saved);
        }
        // A client's first connection must succeed. It may fail for no other reason.
        ensure!(words.contains("cannot reach") && start.elapsed() < PATIENCE, "it failed with: {words}");
        note_saved(clients, name, payloads, saved)?;
        sleep_s(0.05);
    }
}

fn note_saved(clients: &Clients, name: &str, payloads: &[Vec<u8>], saved: u64) -> Result<()> {
    let saved = payloads.get(..saved as usize).context("more was reported saved than was sent")?;
    clients.note(Event::ToldSaved(run_of(name, 1, saved)));
    Ok(())
}

/// Gives the lines a few at a time. Returns what the program said, if it failed.
fn feed(command: &mut Command, lines: &[Vec<u8>]) -> Result<Option<String>> {
    let mut child = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let mut input = child.stdin.take().expect("it is piped");
    for chunk in lines.chunks(25) {
        // One that has failed reads no more.
        input.write_all(&[chunk.join(&b'\n'), vec![b'\n']].concat()).ok();
        sleep_s(0.02);
    }
    drop(input);
    let output = child.wait_with_output()?;
    Ok((!output.status.success()).then(|| String::from_utf8_lossy(&output.stderr).into_owned()))
}

fn python() -> Command {
    let mut command = Command::new("python3");
    command.env("PYTHONPATH", PYTHON_CLIENT).args(["-B", "-c"]);
    command
}

/// More dated names come than the stream keeps. Whatever befalls the disks, a resend is then skipped or refused.
pub fn forgotten_names(scene: &mut Scene) -> Result<()> {
    const NAMES: u64 = 280_000;
    let mut mesh = Mesh::init(scene.dir, &scene.streams())?;
    let clients = scene.load(&mut mesh)?;
    clients.drain()?;
    let (sender, now) = (mesh.api(SENDER), SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
    let dated = |number: u64| format!("run-{number}@{}", now - NAMES + number);
    ensure!(clients.count_forgotten(&sender, (0..NAMES / 2).map(dated))? == 0, "a new name was refused");
    back_up_both(&mut mesh)?;
    mesh.await_two_copies()?;
    ensure!(clients.count_forgotten(&sender, (NAMES / 2..NAMES).map(dated))? == 0, "a new name was refused");
    // The oldest quarter reaches past the last name that was forgotten.
    ensure!(clients.count_forgotten(&sender, (0..NAMES / 4).map(dated))? < NAMES / 4, "too many were forgotten");
    let resend = || clients.count_forgotten(&sender, (0..NAMES).step_by(20).map(dated));
    let (forgotten, kept) = (resend()?, mesh.status(SENDER)["producers"].as_u64());
    ensure!(forgotten > 0 && kept < Some(NAMES), "{forgotten} were refused, and {kept:?} are kept");
    scene.figures.push(format!("{forgotten} resends of {} were refused", NAMES / 20));
    for node in [SENDER, RECEIVER, SENDER] {
        for copy in [Some(backup_of(node)), None] {
            replace_disk(&mut mesh, &clients, node, copy.as_deref())?;
            mesh.restart(SENDER)?;
            mesh.await_two_copies()?;
            ensure!(resend()? == forgotten, "other names are forgotten since the {node}'s disk was replaced");
        }
    }
    ensure!(clients.count_forgotten(&sender, [dated(NAMES)].into_iter())? == 0, "a name of today was refused");
    start_load(&clients, &mesh);
    finish(&clients, 1)
}

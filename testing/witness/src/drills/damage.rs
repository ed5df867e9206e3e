//! Disks that rot or fill up.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;

use super::{SEGMENT_BYTES, Scene, doubt_disk, finish, replace_disk, start_load};
use crate::clients::Clients;
use crate::plain::Mesh;
use crate::record::{Event, Refusal};
use crate::system::{ENDPOINTS, RECEIVER, SENDER, is_running, is_stopped, is_whole, sleep_s, wait_until};

/// Each is kept twice, with the extensions 0 and 1.
const STATE_FILES: [&str; 3] = ["checkpoint", "term", "retention"];

/// A bit flips in each kind of file that an endpoint keeps.
pub fn bit_rot(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    let clients = scene.load(&mut mesh)?;
    for (rotten, other) in [(RECEIVER, SENDER), (SENDER, RECEIVER)] {
        for keeps_parity in [true, false] {
            rot_and_mend_log(&mut mesh, &clients, (rotten, keeps_parity), other)?;
        }
    }
    for (node, copy) in [(SENDER, "0"), (RECEIVER, "0"), (SENDER, "1"), (RECEIVER, "1")] {
        rot_open_files_and_one_copy(&mut mesh, &clients, node, copy)?;
    }
    for node in ENDPOINTS {
        STATE_FILES.iter().try_for_each(|name| rot_both_copies_of(&mut mesh, &clients, node, name))?;
    }
    finish(&clients, 1)
}

/// The log must be mended, which is proved by then destroying the other endpoint's. Without parity that takes a backfill.
fn rot_and_mend_log(
    mesh: &mut Mesh,
    clients: &Clients,
    (rotten, keeps_parity): (&str, bool),
    other: &str,
) -> Result<()> {
    clients.await_progress(20_000)?;
    mesh.await_two_copies()?;
    mesh.kill(rotten)?;
    rot_sealed_file(mesh, rotten, 2)?;
    if !keeps_parity {
        mesh.files(rotten, "parity")?.iter().try_for_each(fs::remove_file)?;
    }
    mesh.start(rotten)?;
    // Nobody reads the sender's log, so its damage must be found without help.
    if rotten == RECEIVER {
        clients.reread(1)?;
    }
    mesh.await_status(rotten, "mends its log", has_mended)?;
    replace_disk(mesh, clients, other, None)?;
    clients.reread(1)
}

/// The endpoint must carry on by itself, without the end of its log and with one copy of each state file.
fn rot_open_files_and_one_copy(mesh: &mut Mesh, clients: &Clients, node: &str, copy: &str) -> Result<()> {
    mesh.await_two_copies()?;
    clients.drain()?;
    mesh.kill(node)?;
    rot_open_files(mesh, node)?;
    STATE_FILES.iter().try_for_each(|name| rot_state_file(mesh, node, name, copy))?;
    mesh.start(node)?;
    start_load(clients, mesh);
    clients.await_progress(5000)?;
    clients.reread(1)
}

/// The endpoint must recover, or else refuse to start and name the file and a remedy that works.
fn rot_both_copies_of(mesh: &mut Mesh, clients: &Clients, node: &str, name: &str) -> Result<()> {
    mesh.await_two_copies()?;
    wait_until(&format!("the {node} has written its {name}"), || {
        fs::metadata(mesh.path(node, "data").join(format!("{name}.1"))).is_ok_and(|file| file.len() > 0)
    })?;
    mesh.kill(node)?;
    ["0", "1"].iter().try_for_each(|copy| rot_state_file(mesh, node, name, copy))?;
    mesh.start(node)?;
    let mut failure = Ok(None);
    wait_until(&format!("the {node} recovers or refuses"), || {
        failure = mesh.take_failure(node);
        !matches!(failure, Ok(None)) || is_whole(&mesh.status(node))
    })?;
    if let Some(words) = failure? {
        let is_clear = words.contains(&format!("{name} are damaged")) && words.contains("empty the data folder");
        ensure!(is_clear, "with its {name} damaged, the {node} said: {words}");
        doubt_disk(clients, node, true);
        mesh.wipe(node)?;
        mesh.start(node)?;
        mesh.await_two_copies()?;
        doubt_disk(clients, node, false);
    }
    clients.await_progress(2000)
}

/// One file of a log is gone and another is cut short, while the endpoint runs or while it is down.
pub fn missing_files(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    let clients = scene.load(&mut mesh)?;
    clients.await_progress(20_000)?;
    for (harmed, other, restart) in [(RECEIVER, SENDER, false), (SENDER, RECEIVER, true), (RECEIVER, SENDER, true)] {
        let mut full = Vec::new();
        // What was just backfilled is synced, but may not be sealed yet.
        wait_until("three full files are sealed", || {
            let sealed = mesh.files(harmed, "log").into_iter().flatten();
            let sized = sealed.filter_map(|path| Some((path.metadata().ok()?.len(), path)));
            full = sized.filter(|(bytes, _)| *bytes >= SEGMENT_BYTES as u64).collect();
            full.len() >= 3
        })?;
        let ((gone_bytes, gone), (short_bytes, short)) = (&full[1], &full[2]);
        let backfilled = if restart { Some(0) } else { mesh.status(harmed)["refilled_bytes"].as_u64() };
        fs::remove_file(gone)?;
        fs::File::options().write(true).open(short)?.set_len(short_bytes / 2)?;
        if restart {
            mesh.restart(harmed)?;
        }
        clients.reread(1)?;
        // Backfilling more than the missing file shows that the short one was noticed too.
        let needed = backfilled.map(|backfilled| backfilled + gone_bytes + short_bytes / 4);
        mesh.await_status(harmed, "mends its log", |status| status["refilled_bytes"].as_u64() > needed)?;
        replace_disk(&mut mesh, &clients, other, None)?;
    }
    finish(&clients, 1)
}

/// The loss must be named to a reader that reaches it, and never skipped.
pub fn rot_in_both_copies(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    mesh.configure_both("parity", false)?;
    let clients = scene.load(&mut mesh)?;
    clients.await_progress(20_000)?;
    clients.drain()?;
    clients.reread(1)?;
    clients.note(Event::BothCopiesHarmed);
    mesh.kill_each(&ENDPOINTS)?;
    let sealed = mesh.files(SENDER, "log")?;
    let middle = fs::read(&sealed[2])?;
    // Payloads are random, so these bytes mark the same message in both logs, unless they straddle two.
    let mut marks = middle[middle.len() / 2..].chunks(32).take(20);
    let mark = marks.find(|mark| rot_at_mark(&mesh, RECEIVER, mark).is_ok()).context("no common bytes")?;
    rot_at_mark(&mesh, SENDER, mark)?;
    mesh.start_each(&ENDPOINTS)?;
    clients.expect_fatal_read(1)
}

/// Accepted messages that the receiver never got are damaged. The anchor's ring must mend them. If that is gone too, the
/// sender must say so, and not forget them in silence.
pub fn rot_in_the_only_copy(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    mesh.configure_both("parity", false)?;
    let clients = scene.load(&mut mesh)?;
    for (has_ring, in_open_file) in [(true, false), (true, true), (false, false), (false, true)] {
        mesh.kill(RECEIVER)?;
        let sealed = mesh.files(SENDER, "log")?.len();
        wait_until("unsaved files are sealed", || mesh.files(SENDER, "log").is_ok_and(|all| all.len() > sealed + 4))?;
        sleep_s(0.1);
        mesh.kill(SENDER)?;
        if in_open_file { rot_open_files(&mesh, SENDER) } else { rot_sealed_file(&mesh, SENDER, sealed + 3) }?;
        if has_ring {
            mesh.start_each(&ENDPOINTS)?;
            clients.await_progress(2000)?;
            mesh.await_two_copies()?;
            continue;
        }
        fs::remove_file(mesh.path(SENDER, "config.anchor/ring"))?;
        clients.note(Event::BothCopiesHarmed);
        mesh.start_each(&ENDPOINTS)?;
        // The bit may have been in a write that was never synced. Then the judge sees to it that nothing is missing.
        let has_decided = |status: &Value| is_stopped(status) || in_open_file && is_running(status);
        mesh.await_status(SENDER, "reports the damage", has_decided)?;
        scene.figures.push(format!("the sender says {}", mesh.status(SENDER)["detail"]));
        sleep_s(0.3);
        clients.note(Event::SenderDiskDoubted(true));
        mesh.kill(SENDER)?;
        mesh.wipe(SENDER)?;
        mesh.reinstate(SENDER, "--overrule")?;
        mesh.start(SENDER)?;
        mesh.await_two_copies()?;
        clients.note(Event::SenderDiskDoubted(false));
        clients.await_progress(2000)?;
    }
    finish(&clients, 1)
}

/// Each endpoint in turn runs out of room, is killed while full, and is given room again.
pub fn full_disks(scene: &mut Scene) -> Result<()> {
    const ROOMY_MIB: u64 = 1024;
    let mut mesh = scene.mesh()?;
    ENDPOINTS.iter().try_for_each(|node| mesh.mount_small_disk(node, ROOMY_MIB))?;
    let clients = scene.load(&mut mesh)?;
    for (node, restart) in [(SENDER, false), (RECEIVER, false), (SENDER, true), (RECEIVER, true)] {
        let ballast = mesh.path(node, "data").join("ballast");
        let mut file = fs::File::create(&ballast)?;
        // The endpoint gives back room that it cannot use, which is taken too.
        wait_until(&format!("the {node} finds its disk full"), || {
            std::io::copy(&mut std::io::repeat(1), &mut file).ok();
            mesh.status(node)["state"] == "storage_failed"
        })?;
        if restart {
            mesh.restart(node)?;
        }
        sleep_s(1.0);
        drop(file);
        fs::remove_file(ballast)?;
        clients.await_progress(10_000)?;
    }
    let failed = |event: &Event| matches!(event, Event::Answered { refusal: Some(Refusal::StorageFailed { .. }), .. });
    clients.await_event("a producer is told of the full disk", failed)?;
    finish(&clients, 1)
}

/// From the other end, or from its own parity.
pub fn has_mended(status: &Value) -> bool {
    ["refilled_bytes", "mended_files"].iter().any(|count| status[count].as_u64() > Some(0))
}

pub fn rot_sealed_file(mesh: &Mesh, node: &str, index: usize) -> Result<()> {
    let files = mesh.files(node, "log")?;
    ensure!(index < files.len(), "the {node} has sealed only {} files", files.len());
    flip_bit(&files[index], rand::random_range(0..fs::metadata(&files[index])?.len() / 2))
}

fn rot_open_files(mesh: &Mesh, node: &str) -> Result<()> {
    let rotted = mesh.files(node, "open")?.iter().map(|path| rot_if_written(path)).collect::<Result<Vec<_>>>()?;
    ensure!(rotted.contains(&true), "the {node} has no open file to damage");
    Ok(())
}

fn rot_state_file(mesh: &Mesh, node: &str, name: &str, copy: &str) -> Result<()> {
    let path = mesh.path(node, "data").join(format!("{name}.{copy}"));
    ensure!(rot_if_written(&path)?, "{} has nothing to damage", path.display());
    Ok(())
}

/// A spare file is all zeros, and is left alone.
fn rot_if_written(path: &Path) -> Result<bool> {
    let bytes = fs::read(path).with_context(|| format!("cannot damage {}", path.display()))?;
    let Some(last) = bytes.iter().rposition(|&byte| byte != 0) else { return Ok(false) };
    flip_bit(path, rand::random_range(0..=last as u64)).map(|()| true)
}

fn rot_at_mark(mesh: &Mesh, node: &str, mark: &[u8]) -> Result<()> {
    for path in mesh.files(node, "log")? {
        if let Some(offset) = fs::read(&path)?.windows(mark.len()).position(|bytes| bytes == mark) {
            return flip_bit(&path, offset as u64);
        }
    }
    bail!("the {node}'s log lacks the mark")
}

fn flip_bit(path: &Path, offset: u64) -> Result<()> {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path)?, [0]);
    file.read_exact_at(&mut byte, offset)?;
    Ok(file.write_all_at(&[byte[0] ^ 1 << rand::random_range(0..8)], offset)?)
}

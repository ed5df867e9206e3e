//! Sectors that cannot be read, and losses that must not pass for pruning.

use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::damage::{has_mended, rot_sealed_file};
use super::{SEGMENT_BYTES, Scene, doubt_disk, finish, replace_disk};
use crate::clients::Clients;
use crate::plain::Mesh;
use crate::record::Event;
use crate::system::{ENDPOINTS, RECEIVER, SENDER, is_running, is_stopped, run};

const SECTOR_BYTES: usize = 4096;

/// The receiver keeps everything and the sender little. Rot takes some of the only copy, and a lost disk the rest.
pub fn loss_below_the_sender(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    mesh.configure_both("parity", false)?;
    mesh.configure(SENDER, "endpoint.stream.keep_bytes", 16 * SEGMENT_BYTES)?;
    let clients = scene.load(&mut mesh)?;
    mesh.await_status(SENDER, "prunes", |status| status["pruned_through"].as_u64() > Some(15_000))?;
    clients.note(Event::BothCopiesHarmed);
    rot_sealed_file(&mesh, RECEIVER, 2)?;
    let check = |mesh: &Mesh| {
        clients.expect_fatal_read(1)?;
        ENDPOINTS.iter().try_for_each(|node| mesh.await_finding(node, "data_lost"))?;
        clients.await_progress(2000)
    };
    check(&mesh)?;
    for node in ENDPOINTS {
        mesh.restart(node)?;
        check(&mesh).with_context(|| format!("once the {node} had restarted"))?;
    }
    for node in [SENDER, RECEIVER, SENDER] {
        for node in ENDPOINTS {
            mesh.await_status(node, "has backfilled what it can", |status| status["only_one_copy"] == false)?;
        }
        doubt_disk(&clients, node, true);
        mesh.restart_empty(node)?;
        check(&mesh).with_context(|| format!("with the {node} on an empty disk"))?;
        doubt_disk(&clients, node, false);
    }
    finish(&clients, clients.followed_through())
}

/// Reads fail in each kind of file at each end. That it was mended is proved by then destroying the other end's disk.
pub fn bad_sectors(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    let sectors = Sectors::install(scene.dir, &mut mesh)?;
    let clients = scene.load(&mut mesh)?;
    for (node, other) in [(RECEIVER, SENDER), (SENDER, RECEIVER)] {
        clients.await_progress(10_000)?;
        let sealed = mesh.files(node, "log")?;
        sectors.spoil(&sealed[2], rand::random_range(0..sealed[2].metadata()?.len()))?;
        // A start begins a pass of the scrubber, which would otherwise be up to a minute away.
        mesh.restart(node)?;
        mesh.await_status(node, "mends its log unasked", has_mended)?;
        for copy in ["0", "1"] {
            mesh.await_two_copies()?;
            mesh.kill(node)?;
            mesh.files(node, copy)?.iter().try_for_each(|path| sectors.spoil(path, 0))?;
            mesh.start(node)?;
            clients.await_progress(5000)?;
        }
        spoil_end_of_log(scene, &mut mesh, &clients, &sectors, node)?;
        replace_disk(&mut mesh, &clients, other, None)?;
        clients.reread(1)?;
    }
    finish(&clients, 1)
}

/// The sender must keep what it had accepted, or stop until its folder is emptied. Nothing saved may be lost.
fn spoil_end_of_log(
    scene: &mut Scene,
    mesh: &mut Mesh,
    clients: &Clients,
    sectors: &Sectors,
    node: &str,
) -> Result<()> {
    mesh.await_two_copies()?;
    clients.note(Event::StopAllowed(node == SENDER));
    mesh.kill(node)?;
    for path in mesh.files(node, "open")? {
        // The sender's last records lie in the sector before its trailer, and its far trailers beyond a blank one.
        let (bytes, trailer) = (fs::read(&path)?, if node == SENDER { SECTOR_BYTES } else { 0 });
        let written = bytes.chunks(SECTOR_BYTES).take_while(|sector| sector.iter().any(|&byte| byte != 0));
        let last = bytes[..written.map(<[u8]>::len).sum()].iter().rposition(|&byte| byte != 0);
        last.into_iter().try_for_each(|last| sectors.spoil(&path, last.saturating_sub(trailer) as u64))?;
    }
    mesh.start(node)?;
    mesh.await_status(node, "runs or stops", |status| is_running(status) || is_stopped(status))?;
    let status = mesh.status(node);
    scene.figures.push(format!("with the end of its log unreadable, the {node} was {}", status["state"]));
    if is_stopped(&status) {
        ensure!(node == SENDER, "the receiver stopped: {}", status["detail"]);
        doubt_disk(clients, node, true);
        mesh.restart_empty(node)?;
        mesh.await_two_copies()?;
        doubt_disk(clients, node, false);
    }
    mesh.await_two_copies()?;
    clients.note(Event::StopAllowed(false));
    Ok(())
}

/// The list that `sectors.c` goes by.
struct Sectors(PathBuf);

impl Sectors {
    fn install(dir: &Path, mesh: &mut Mesh) -> Result<Sectors> {
        let [source, library, list] = ["sectors.c", "sectors.so", "sectors"].map(|name| dir.join(name));
        fs::write(&source, include_str!("sectors.c"))?;
        run(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]))?;
        mesh.environment = vec![("LD_PRELOAD", library), ("BAD_SECTORS", list.clone())];
        Ok(Sectors(list))
    }

    /// A second name for the file keeps its inode from going to another.
    fn spoil(&self, path: &Path, offset: u64) -> Result<()> {
        let inode = path.metadata()?.ino();
        fs::hard_link(path, self.0.with_extension(format!("{inode}-{}", rand::random::<u32>())))?;
        let mut list = fs::File::options().create(true).append(true).open(&self.0)?;
        Ok(list.write_all(format!("{inode} {offset}\n").as_bytes())?)
    }
}

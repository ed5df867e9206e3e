//! A named reader that claims more than the stream has.

use anyhow::{Context, Result, ensure};
use tonic::Code;

use super::{Scene, back_up_both, backup_of, doubt_disk, finish, start_load};
use crate::clients::Clients;
use crate::plain::Mesh;
use crate::system::{ENDPOINTS, RECEIVER, SENDER, program, run, wait_until};

/// The stream goes on and both ends warn. The refusal outlasts growth, restarts and each disk, and so does the reset.
pub fn reader_ahead(scene: &mut Scene) -> Result<()> {
    let mut mesh = scene.mesh()?;
    mesh.configure(RECEIVER, "endpoint.stream.readers", vec!["ahead", "sound"])?;
    let clients = scene.load(&mut mesh)?;
    back_up_both(&mut mesh)?;
    clients.drain()?;
    clients.reread(1)?;
    let claim = clients.read(1).1 + 1000;
    ensure!(clients.try_confirm("ahead", claim)? == Code::FailedPrecondition, "a confirm beyond the end was taken");
    start_load(&clients, &mesh);
    clients.await_progress(5000)?;
    through_restarts(&mut mesh, &clients, claim, Code::FailedPrecondition).context("before the reset")?;
    run(program("scree")?.args(["reset-reader", "ahead", "--at", &mesh.api(RECEIVER)]))?;
    through_restarts(&mut mesh, &clients, claim, Code::Ok).context("after the reset")?;
    finish(&clients, 1)
}

/// The reader asks from the first moment of each start, and must get the same answer.
fn through_restarts(mesh: &mut Mesh, clients: &Clients, claim: u64, expected: Code) -> Result<()> {
    let check = |mesh: &Mesh| {
        let answers = [clients.try_read("ahead", claim + 1)?, clients.try_confirm("ahead", claim)?];
        ensure!(answers == [expected; 2], "its read and its confirm got {answers:?}");
        clients.await_progress(2000)?;
        ensure!(clients.try_confirm("sound", claim)? == Code::Ok, "another reader was refused");
        let warns = |node| mesh.has_finding(node, "reader_refused");
        wait_until("both ends warn of a refused reader, or neither", || {
            ENDPOINTS.map(warns) == [expected != Code::Ok; 2]
        })?;
        mesh.await_two_copies()
    };
    check(mesh)?;
    for node in [SENDER, RECEIVER] {
        mesh.restart(node)?;
        check(mesh).with_context(|| format!("once the {node} had restarted"))?;
        for copy in [Some(backup_of(node)), None] {
            doubt_disk(clients, node, true);
            mesh.kill(node)?;
            copy.as_ref().map_or_else(|| mesh.wipe(node), |copy| mesh.put_back(copy, node))?;
            mesh.start(node)?;
            check(mesh)
                .with_context(|| format!("with the {node} on {}", copy.as_deref().unwrap_or("an empty disk")))?;
            doubt_disk(clients, node, false);
        }
    }
    Ok(())
}

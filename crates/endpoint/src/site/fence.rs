//! Relays cannot tell a fenced endpoint from its successor, whose links and packets it would otherwise go on taking.

use std::sync::Arc;
use std::time::Duration;

use scree_mesh::MeshEndpoint;
use scree_net::Handle;
use scree_stream::{MeshCall, Stop};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::driver::{Driver, Role};
use crate::hosted::Hosted;

/// How long a fenced endpoint may go on troubling its successor in the mesh.
const CHECK_GAP: Duration = Duration::from_millis(500);

/// By `main`'s stop. A member leaves only for this term, since an operator may overrule that while it runs.
pub async fn leave_once_dismissed<R: Role>(driver: Arc<Driver<R>>, hosted: Arc<Hosted>, mesh: Handle<MeshEndpoint>) {
    loop {
        // Under the lock, so that this cannot come after the start of the next term.
        let is_fenced = driver.inspect(|role, _| {
            let leadership = role.leadership();
            let is_dismissed = leadership.report().stop.is_some_and(Stop::is_dismissal);
            let is_member = leadership.seated.member().is_some();
            if is_dismissed && is_member {
                mesh.call(MeshEndpoint::follow);
            }
            is_dismissed && !is_member
        });
        if is_fenced {
            hosted.fence();
            mesh.stop();
        }
        sleep(CHECK_GAP).await;
    }
}

/// For a lone end, before any stream is open. The far end tells twins apart by their statuses, so it gets one that no
/// stream understands, until `main` gives its own.
pub fn show_presence(hosted: &Hosted, mesh: &Handle<MeshEndpoint>) {
    let port = hosted.main_port();
    mesh.call(move |mesh, now| port.apply(MeshCall::SetStatus(vec![0].into()), mesh, now));
}

/// While a lone end's `main` is not open, only the mesh can say that the far end is in session with another machine.
pub async fn leave_once_passed_over(hosted: Arc<Hosted>, mesh: Handle<MeshEndpoint>) {
    while hosted.main().is_err() {
        let (reply, answer) = oneshot::channel();
        mesh.call(|mesh, _| _ = reply.send(mesh.has_been_passed_over()));
        if answer.await == Ok(true) && hosted.main().is_err() {
            tracing::error!("another machine serves main for this site, so this one serves no stream; switch it off");
            hosted.fence();
            return mesh.stop();
        }
        sleep(CHECK_GAP).await;
    }
}

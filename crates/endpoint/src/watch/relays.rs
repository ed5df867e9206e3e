//! Keeps the sender's checks of the relays going. They are planned and judged off the mesh loop.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use scree_base::{Charter, Labels, NodeId, Verified};
use scree_mesh::MeshEndpoint;
use scree_net::Handle;
use scree_node::checkup::{CHECKS_MAX, Checkup, GroupRow, Overview, State};
use tokio::sync::oneshot;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::findings::{Finding, warning};
use super::{Role, SAMPLE_GAP, Watch};

/// One pause of a core must not fail several checks.
const CHECK_GAP: Duration = SAMPLE_GAP.checked_div(CHECKS_MAX as u32).unwrap();
/// In a finding. The status has the rest.
const NAMES_MAX: usize = 5;

impl<R: Role> Watch<R> {
    pub(super) async fn check_relays(self: Arc<Self>, mesh_endpoint: Handle<MeshEndpoint>) {
        let mut made_for = None;
        loop {
            let mut paths = self.checkup_round(&mesh_endpoint, &mut made_for).await;
            for _ in 0..CHECKS_MAX {
                if let Some(path) = paths.pop() {
                    mesh_endpoint.call(move |mesh_endpoint, now| mesh_endpoint.send_check(now, &path));
                }
                sleep(CHECK_GAP).await;
            }
        }
    }

    pub async fn relay_states(&self, relays: impl Iterator<Item = NodeId>) -> Vec<State> {
        let checkup = self.checkup.lock().await;
        relays.map(|relay| checkup.as_ref().map_or(State::Unknown, |checkup| checkup.state(relay))).collect()
    }

    /// Returns the next paths. `made_for` is what the checkup last went by.
    async fn checkup_round(
        &self,
        mesh_endpoint: &Handle<MeshEndpoint>,
        made_for: &mut Option<(Arc<Verified<Charter>>, Arc<Labels>)>,
    ) -> Vec<Vec<NodeId>> {
        let (reply, sightings) = oneshot::channel();
        mesh_endpoint.call(|mesh_endpoint, now| drop(reply.send(mesh_endpoint.take_sightings(now))));
        let (sightings, charter, labels) =
            (sightings.await.ok().flatten(), self.papers.charter(), self.papers.labels());
        let mut checkup = self.checkup.lock().await;
        let Some((sightings, topology)) = sightings.zip(charter.topology.as_ref()) else {
            (*checkup, self.samples().overview) = (None, None);
            return Vec::new();
        };
        let (suspected, saved) = {
            let samples = self.samples();
            let suspected = samples.routing.as_ref().map(|routing| routing.suspected.clone()).unwrap_or_default();
            (suspected, samples.history.back().map_or(0.0, |second| second.saved_per_s))
        };
        block_in_place(|| {
            if let Some((old_charter, old_labels)) = made_for.replace((charter.clone(), labels.clone())) {
                let is_same_mesh = Arc::ptr_eq(&old_charter, &charter) || old_charter.has_same_topology(&charter);
                checkup.take_if(|_| !is_same_mesh || old_labels != labels);
            }
            let checkup = checkup.get_or_insert_with(|| Checkup::new(topology, &labels, rand::random()));
            checkup.handle_round(sightings, &suspected);
            self.samples().overview = Some(checkup.overview().clone());
            checkup.plan_checks(saved)
        })
    }
}

pub fn findings(overview: &Overview) -> impl Iterator<Item = Finding> {
    let finding = |(kind, rows): (&str, &[GroupRow])| {
        let down = rows.iter().filter(|row| row.state == State::Down).collect_vec();
        let describe = |row: &&GroupRow| format!("{} ({} of {} relays)", row.name, row.relays.down, row.relays.total());
        let names = down.iter().take(NAMES_MAX).map(describe).join(", ");
        let found = match down.len() {
            0 => return None,
            1 => format!("The {kind} {names} is down"),
            2..=NAMES_MAX => format!("The {kind}s {names} are down"),
            _ => format!("The {kind}s {names} and others are down"),
        };
        Some(warning(&format!("{kind}_down"), format!("{found}: those relays do not answer through their neighbours.")))
    };
    [("provider", &overview.providers[..]), ("region", &overview.regions)].into_iter().filter_map(finding)
}

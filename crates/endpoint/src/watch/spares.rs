//! Keeps the sender's count of disjoint paths. The work is done off the mesh loop, which only sends the probes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use scree_mesh::MeshEndpoint;
use scree_net::Handle;
use scree_node::margin::{Margin, PATHS_MAX, PATHS_WANTED};
use scree_node::membership::Paths;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::block_in_place;

use super::{Role, SAMPLE_GAP, Watch};

/// Without a round of probes for so long, as while another layer sends, the count is unknown.
const ROUND_TIME_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DisjointPaths {
    /// That have lately worked.
    pub count: usize,
    /// No more are sought.
    pub count_max: usize,
    /// How many there should be, once those have been sought in vain.
    pub short_of: Option<usize>,
}

impl<R: Role> Watch<R> {
    pub(super) async fn count_paths(self: Arc<Self>, mesh_endpoint: Handle<MeshEndpoint>) {
        let (mut margin, mut round_at, mut wanted) = (Margin::default(), Instant::now(), None);
        loop {
            tokio::time::sleep(SAMPLE_GAP).await;
            let (reply, worked) = oneshot::channel();
            mesh_endpoint.call(|mesh_endpoint, _| drop(reply.send(mesh_endpoint.take_probed_paths())));
            let Ok(Some(worked)) = worked.await else {
                if round_at.elapsed() > ROUND_TIME_MAX {
                    (margin, self.samples().paths) = (Margin::default(), None);
                }
                continue;
            };
            let probes = margin.next_round(worked);
            mesh_endpoint.call(|mesh_endpoint, _| mesh_endpoint.request_probes(probes));
            round_at = Instant::now();

            // A huge topology takes seconds to count, so that waits until it matters.
            let charter = self.papers.charter();
            let count = || charter.topology.as_ref().map_or(0, |topology| Paths::find(topology).disjoint.len());
            let count = || (charter.edition.serial, block_in_place(count).clamp(1, PATHS_WANTED));
            wanted.take_if(|(serial, _)| *serial != charter.edition.serial);
            let short_of = margin.lacks(PATHS_WANTED).then(|| wanted.get_or_insert_with(count).1);
            let short_of = short_of.filter(|&wanted| margin.lacks(wanted));
            let paths = DisjointPaths { count: margin.paths(), count_max: PATHS_MAX, short_of };
            self.samples().paths = Some(paths).filter(|_| paths.count > 0 || short_of.is_some());
        }
    }
}

//! gRPC's health service. It works out each answer as it gives it, so that no hung thread can leave one standing.

use std::sync::Arc;

use futures_util::stream::{self, BoxStream, StreamExt};
use scree_api::LEADER_SERVICE;
use tokio::time::timeout;
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::Health;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use super::{Role, SAMPLE_GAP, Watch};

pub struct Service<R>(pub Arc<Watch<R>>);

#[tonic::async_trait]
impl<R: Role> Health for Service<R> {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(&self, request: Request<HealthCheckRequest>) -> Result<Response<HealthCheckResponse>, Status> {
        Ok(Response::new(answer(self.test_for(request)?(&self.0))))
    }

    async fn watch(&self, request: Request<HealthCheckRequest>) -> Result<Response<Self::WatchStream>, Status> {
        let test = self.test_for(request)?;
        let changes = stream::unfold((self.0.clone(), None), move |(watch, last)| async move {
            let mut lead = watch.lead.clone();
            loop {
                lead.mark_unchanged();
                match test(&watch) {
                    same if Some(same) == last => drop(timeout(SAMPLE_GAP, lead.changed()).await),
                    new => return Some((Ok(answer(new)), (watch, Some(new)))),
                }
            }
        });
        Ok(Response::new(changes.boxed()))
    }
}

impl<R: Role> Service<R> {
    /// Neither takes the stream's lock, since anybody may ask.
    fn test_for(&self, request: Request<HealthCheckRequest>) -> Result<fn(&Watch<R>) -> bool, Status> {
        match request.get_ref().service.as_str() {
            LEADER_SERVICE => Ok(claims_lead),
            name if ["", self.0.grpc_service()].contains(&name) => {
                Ok(|watch| watch.is_live() && watch.lead.borrow().is_running)
            }
            _ => Err(Status::not_found("service not registered")),
        }
    }
}

/// A lone end that has been restored beside its group never catches up, and must not draw the leader's clients.
fn claims_lead<R: Role>(watch: &Watch<R>) -> bool {
    let (is_group, lead) = (watch.papers.charter().is_group(watch.node), watch.lead.borrow());
    let is_alone = lead.term == Some(0);
    if is_alone && is_group { lead.is_running } else { lead.term.is_some() }
}

fn answer(is_serving: bool) -> HealthCheckResponse {
    HealthCheckResponse { status: if is_serving { ServingStatus::Serving } else { ServingStatus::NotServing }.into() }
}

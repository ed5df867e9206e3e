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
    fn test_for(&self, request: Request<HealthCheckRequest>) -> Result<fn(&Watch<R>) -> ServingStatus, Status> {
        match request.get_ref().service.as_str() {
            LEADER_SERVICE => Ok(Watch::claim),
            name if name.is_empty() || self.0.grpc_services.contains(&name) => {
                Ok(|watch| serving_if(watch.is_live() && watch.lead.borrow().is_running))
            }
            _ => Err(Status::not_found("service not registered")),
        }
    }
}

impl<R: Role> Watch<R> {
    /// Whether clients are to come here. It takes no lock that the stream holds.
    pub fn claims_lead(&self) -> bool {
        self.claim() == ServingStatus::Serving
    }

    /// A lone end that is retired, or has been restored beside its group, never catches up, and must draw no clients.
    fn claim(&self) -> ServingStatus {
        let (is_group, lead) = (self.papers.charter().is_group(self.node), *self.lead.borrow());
        match lead.term {
            Some(0) if is_group => serving_if(lead.is_running),
            Some(0) if !lead.is_admitted => ServingStatus::Unknown,
            term => serving_if(term.is_some()),
        }
    }
}

fn serving_if(is_serving: bool) -> ServingStatus {
    if is_serving { ServingStatus::Serving } else { ServingStatus::NotServing }
}

fn answer(status: ServingStatus) -> HealthCheckResponse {
    HealthCheckResponse { status: status.into() }
}

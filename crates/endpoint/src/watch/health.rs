//! gRPC's health service. It works out each answer as it gives it, so that no hung thread can leave one standing.

use std::sync::Arc;

use futures_util::stream::{self, BoxStream, StreamExt};
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::Health;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use super::{Role, SAMPLE_GAP, State, Watch};

pub struct Service<R>(pub Arc<Watch<R>>);

#[tonic::async_trait]
impl<R: Role> Health for Service<R> {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(&self, request: Request<HealthCheckRequest>) -> Result<Response<HealthCheckResponse>, Status> {
        self.require_known(request)?;
        Ok(Response::new(answer(&self.0)))
    }

    async fn watch(&self, request: Request<HealthCheckRequest>) -> Result<Response<Self::WatchStream>, Status> {
        self.require_known(request)?;
        let changes = stream::unfold((self.0.clone(), None), |(watch, last)| async move {
            loop {
                match answer(&watch) {
                    same if Some(same) == last => tokio::time::sleep(SAMPLE_GAP).await,
                    new => return Some((Ok(new), (watch, Some(new)))),
                }
            }
        });
        Ok(Response::new(changes.boxed()))
    }
}

impl<R: Role> Service<R> {
    fn require_known(&self, request: Request<HealthCheckRequest>) -> Result<(), Status> {
        let is_known = ["", self.0.grpc_service()].contains(&request.get_ref().service.as_str());
        is_known.then_some(()).ok_or_else(|| Status::not_found("service not registered"))
    }
}

/// Goes by the last sample, since anybody may ask and the stream's lock is not theirs to take.
fn answer(watch: &Watch<impl Role>) -> HealthCheckResponse {
    let is_running = watch.samples().report.state == State::Running;
    let status = if is_running && watch.is_live() { ServingStatus::Serving } else { ServingStatus::NotServing };
    HealthCheckResponse { status: status.into() }
}

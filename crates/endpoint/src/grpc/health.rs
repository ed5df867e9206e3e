//! gRPC's health and reflection. Each answer is worked out as it is given, so that no hung thread can leave one standing.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::stream::{self, BoxStream, StreamExt};
use scree_api::v1::{DESCRIPTORS, receiver_server, sender_server};
use scree_api::{LEADER_SERVICE, SERIAL_HEADER};
use scree_base::NodeId;
use tokio::time::{sleep, timeout};
use tonic::service::Routes;
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::{self, Health, HealthServer};
use tonic_health::pb::{FILE_DESCRIPTOR_SET, HealthCheckRequest, HealthCheckResponse};

use crate::hosted::Hosted;
use crate::papers::Papers;
use crate::site::peers::Peers;
use crate::watch::Claim;

/// A thread that hangs sends no news.
const LOOK_GAP: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct Service {
    hosted: Arc<Hosted>,
    papers: Papers,
    peers: Option<Arc<Peers>>,
    /// Those that a client has any use for at this site.
    names: &'static [&'static str],
}

/// Reflection comes in both the versions that clients ask for.
pub fn add_to(api: Routes, hosted: Arc<Hosted>, papers: Papers, peers: Option<Arc<Peers>>) -> Result<Routes> {
    let names: &[_] = match papers.charter().node.end() {
        _ if hosted.has_several() => &[sender_server::SERVICE_NAME, receiver_server::SERVICE_NAME],
        NodeId::SENDER => &[sender_server::SERVICE_NAME],
        _ => &[receiver_server::SERVICE_NAME],
    };
    let reflection = || {
        let builder = tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(FILE_DESCRIPTOR_SET)
            .with_service_name(health_server::SERVICE_NAME);
        names.iter().fold(builder, |builder, &name| builder.with_service_name(name))
    };
    let health = HealthServer::new(Service { hosted, papers, peers, names });
    Ok(api.add_service(health).add_service(reflection().build_v1()?).add_service(reflection().build_v1alpha()?))
}

#[tonic::async_trait]
impl Health for Service {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(&self, request: Request<HealthCheckRequest>) -> Result<Response<HealthCheckResponse>, Status> {
        Ok(self.respond(answer(self.test_for(request)?(self))))
    }

    async fn watch(&self, request: Request<HealthCheckRequest>) -> Result<Response<Self::WatchStream>, Status> {
        let test = self.test_for(request)?;
        let changes = stream::unfold((self.clone(), None), move |(service, last)| async move {
            loop {
                let lead = service.hosted.main().ok().map(|main| main.watch.subscribe());
                match (test(&service), lead) {
                    (new, _) if Some(new) != last => return Some((Ok(answer(new)), (service, Some(new)))),
                    (_, Some(mut lead)) => drop(timeout(LOOK_GAP, lead.changed()).await),
                    (_, None) => sleep(LOOK_GAP).await,
                }
            }
        });
        Ok(self.respond(changes.boxed()))
    }
}

impl Service {
    /// Neither takes the stream's lock, since anybody may ask.
    fn test_for(&self, request: Request<HealthCheckRequest>) -> Result<fn(&Service) -> ServingStatus, Status> {
        match request.get_ref().service.as_str() {
            LEADER_SERVICE => Ok(Service::claim),
            name if name.is_empty() || self.names.contains(&name) => Ok(Service::readiness),
            _ => Err(Status::not_found("service not registered")),
        }
    }

    /// Members' charters can differ for long, but not their rosters.
    fn respond<T>(&self, body: T) -> Response<T> {
        let serial = self.peers.as_ref().map_or_else(|| self.papers.charter().edition.serial, |it| it.roster_serial());
        let mut response = Response::new(body);
        response.metadata_mut().insert(SERIAL_HEADER, serial.into());
        response
    }

    fn claim(&self) -> ServingStatus {
        let without_main = if self.peers.is_some() { Claim::Follows } else { Claim::LastResort };
        match self.hosted.claim().unwrap_or(without_main) {
            Claim::Leads => ServingStatus::Serving,
            Claim::LastResort => ServingStatus::Unknown,
            Claim::Follows => ServingStatus::NotServing,
        }
    }

    fn readiness(&self) -> ServingStatus {
        if self.hosted.is_serving() { ServingStatus::Serving } else { ServingStatus::NotServing }
    }
}

fn answer(status: ServingStatus) -> HealthCheckResponse {
    HealthCheckResponse { status: status.into() }
}

//! What a reader confirms, as a receiver sees it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::stream::{self, BoxStream, StreamExt};
use scree_api::v1::receiver_server::{Receiver, ReceiverServer};
use scree_api::v1::{
    ConfirmRequest, ConfirmResponse, DescribeRequest, DescribeResponse, LocateRequest, LocateResponse, Message,
    PollRequest, PollResponse, ReadRequest, ReadResponse, ResetReaderRequest, ResetReaderResponse,
};
use scree_api::{Reader, connect};
use tokio::sync::mpsc;
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Code, Request, Response, Result, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::{Health, HealthServer};
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

/// Yields the first message, and passes on each confirmation. It knows nothing of streams.
struct Recorder(mpsc::UnboundedSender<ConfirmRequest>);

#[tonic::async_trait]
impl Receiver for Recorder {
    type ReadStream = tokio_stream::Once<Result<ReadResponse>>;

    async fn read(&self, _: Request<ReadRequest>) -> Result<Response<Self::ReadStream>> {
        Ok(Response::new(tokio_stream::once(Ok(ReadResponse { messages: vec![message(1)], ..Default::default() }))))
    }

    async fn confirm(&self, request: Request<ConfirmRequest>) -> Result<Response<ConfirmResponse>> {
        self.0.send(request.into_inner()).unwrap();
        Ok(Response::new(ConfirmResponse::default()))
    }

    async fn reset_reader(&self, _: Request<ResetReaderRequest>) -> Result<Response<ResetReaderResponse>> {
        Err(Status::unimplemented("a reader never calls this"))
    }

    async fn poll(&self, _: Request<PollRequest>) -> Result<Response<PollResponse>> {
        Ok(Response::new(PollResponse::default()))
    }

    async fn locate(&self, _: Request<LocateRequest>) -> Result<Response<LocateResponse>> {
        Err(Status::unimplemented(""))
    }

    async fn describe(&self, _: Request<DescribeRequest>) -> Result<Response<DescribeResponse>> {
        Err(Status::unimplemented("a reader never calls this"))
    }
}

/// A member as a gRPC proxy shows it. Calls from before its boot stay open and silent, and it leads after that.
struct Rebooted(AtomicBool);

#[tonic::async_trait]
impl Health for Rebooted {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse>>;

    async fn check(&self, _: Request<HealthCheckRequest>) -> Result<Response<HealthCheckResponse>> {
        Ok(Response::new(HealthCheckResponse::default()))
    }

    async fn watch(&self, _: Request<HealthCheckRequest>) -> Result<Response<Self::WatchStream>> {
        let leads = self.0.swap(true, Ordering::Relaxed);
        let status = if leads { ServingStatus::Serving } else { ServingStatus::NotServing }.into();
        Ok(Response::new(tokio_stream::once(Ok(HealthCheckResponse { status })).chain(stream::pending()).boxed()))
    }
}

fn message(position: u8) -> Message {
    Message { position: position.into(), digest: vec![position; 32].into(), ..Message::default() }
}

fn serve() -> (String, mpsc::UnboundedReceiver<ConfirmRequest>) {
    let (record, recorded) = mpsc::unbounded_channel();
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = incoming.local_addr().unwrap().to_string();
    let server = Server::builder().add_service(HealthServer::new(Rebooted(false.into())));
    tokio::spawn(server.add_service(ReceiverServer::new(Recorder(record))).serve_with_incoming(incoming));
    (address, recorded)
}

#[tokio::test]
async fn a_reader_of_another_stream_neither_reads_nor_confirms_at_a_receiver_that_has_only_main() {
    let (address, recorded) = serve();
    let request = ReadRequest { from_position: 1, stream: "results".into(), ..ReadRequest::default() };
    let mut reader = Reader::new(connect(&address).await.unwrap(), request);
    assert_eq!(reader.confirm("scada", 1).await.unwrap_err().code(), Code::FailedPrecondition);
    assert_eq!(reader.next_batch().await.unwrap_err().code(), Code::FailedPrecondition);
    assert!(recorded.is_empty());
}

#[tokio::test]
async fn a_reader_that_began_before_its_mark_repeats_no_confirmation_with_an_earlier_one() {
    let (address, mut recorded) = serve();
    let request = ReadRequest { from_position: 1, after: message(3).mark(), ..ReadRequest::default() };
    let mut reader = Reader::new(connect(&address).await.unwrap(), request);
    reader.confirm("scada", 3).await.unwrap();
    reader.next_batch().await.unwrap();
    reader.confirm("scada", 1).await.unwrap();
    for expected in [3, 1, 3] {
        let ConfirmRequest { position, after, .. } = recorded.recv().await.unwrap();
        assert_eq!(position, expected);
        assert!(after.unwrap().position >= position, "the mark does not cover {position}");
    }
}

#[tokio::test]
async fn a_reader_finds_a_leader_that_has_booted_behind_a_proxy() {
    let channel = connect(&format!("{},{}", serve().0, serve().0)).await.unwrap();
    let mut reader = Reader::new(channel, ReadRequest { from_position: 1, ..ReadRequest::default() });
    let batch = tokio::time::timeout(Duration::from_secs(60), reader.next_batch()).await.expect("it is found");
    assert_eq!(batch.unwrap(), Some(vec![message(1)]));
}

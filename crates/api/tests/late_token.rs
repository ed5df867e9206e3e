//! A new leader cannot tell a token that was long on its way from one whose lease still runs.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use scree_api::v1::receiver_server::{Receiver, ReceiverServer};
use scree_api::v1::{
    ConfirmRequest, ConfirmResponse, DescribeRequest, DescribeResponse, Message, ReadRequest, ReadResponse,
    ResetReaderRequest, ResetReaderResponse,
};
use scree_api::{LEASE, Reader, connect};
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Request, Response, Result, Status};

/// Each call gets a new token and one message. The second is held up for a whole lease, during which no renewal passes.
struct Failover(Arc<OnceLock<Instant>>);

#[tonic::async_trait]
impl Receiver for Failover {
    type ReadStream = tokio_stream::Iter<std::array::IntoIter<Result<ReadResponse>, 2>>;

    async fn read(&self, request: Request<ReadRequest>) -> Result<Response<Self::ReadStream>> {
        let position = request.get_ref().from_position;
        if position > 1 {
            let began_at = *self.0.get_or_init(Instant::now);
            let contest = u32::from(request.get_ref().fencing_token.is_empty());
            tokio::time::sleep_until((began_at + LEASE + contest * LEASE).into()).await;
        }
        let lease = ReadResponse { fencing_token: position.to_string(), ..Default::default() };
        let batch = ReadResponse { messages: vec![Message { position, ..Default::default() }], ..Default::default() };
        Ok(Response::new(tokio_stream::iter([Ok(lease), Ok(batch)])))
    }

    async fn confirm(&self, request: Request<ConfirmRequest>) -> Result<Response<ConfirmResponse>> {
        let is_over = request.get_ref().fencing_token == "1" && self.0.get().is_some();
        if is_over { Err(Status::aborted("fenced")) } else { Ok(Response::new(ConfirmResponse {})) }
    }

    async fn reset_reader(&self, _: Request<ResetReaderRequest>) -> Result<Response<ResetReaderResponse>> {
        Err(Status::unimplemented("a reader never calls this"))
    }

    async fn describe(&self, _: Request<DescribeRequest>) -> Result<Response<DescribeResponse>> {
        Err(Status::unimplemented("a reader never calls this"))
    }
}

#[tokio::test]
async fn a_reader_whose_token_ran_out_on_its_way_waits_out_whoever_has_taken_over() {
    let (incoming, called_at) = (TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap(), Arc::new(OnceLock::new()));
    let address = incoming.local_addr().unwrap().to_string();
    tokio::spawn(Server::builder().serve_with_incoming(ReceiverServer::new(Failover(called_at.clone())), incoming));

    let request = ReadRequest { from_position: 1, reader: "scada".into(), exclusive: true, ..ReadRequest::default() };
    let mut reader = Reader::new(connect(&address).await.unwrap(), request);
    for position in [1, 2] {
        assert_eq!(reader.next_batch().await.unwrap().unwrap()[0].position, position);
    }
    assert!(called_at.get().unwrap().elapsed() >= 2 * LEASE);
}

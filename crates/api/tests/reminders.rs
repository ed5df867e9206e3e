//! The confirmations that a reader repeats, as a receiver sees them.

use scree_api::v1::receiver_server::{Receiver, ReceiverServer};
use scree_api::v1::{
    ConfirmRequest, ConfirmResponse, DescribeRequest, DescribeResponse, Message, PollRequest, PollResponse,
    ReadRequest, ReadResponse, ResetReaderRequest, ResetReaderResponse,
};
use scree_api::{Reader, connect};
use tokio::sync::mpsc;
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Request, Response, Result, Status};

/// Yields the first message, and passes on each confirmation.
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

    async fn describe(&self, _: Request<DescribeRequest>) -> Result<Response<DescribeResponse>> {
        Err(Status::unimplemented("a reader never calls this"))
    }
}

fn message(position: u8) -> Message {
    Message { position: position.into(), digest: vec![position; 32].into(), ..Message::default() }
}

#[tokio::test]
async fn a_reader_that_began_before_its_mark_repeats_no_confirmation_with_an_earlier_one() {
    let (record, mut recorded) = mpsc::unbounded_channel();
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = incoming.local_addr().unwrap().to_string();
    tokio::spawn(Server::builder().serve_with_incoming(ReceiverServer::new(Recorder(record)), incoming));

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

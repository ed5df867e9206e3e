//! What a reader confirms, as a receiver sees it.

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

fn message(position: u8) -> Message {
    Message { position: position.into(), digest: vec![position; 32].into(), ..Message::default() }
}

fn serve() -> (String, mpsc::UnboundedReceiver<ConfirmRequest>) {
    let (record, recorded) = mpsc::unbounded_channel();
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = incoming.local_addr().unwrap().to_string();
    tokio::spawn(Server::builder().serve_with_incoming(ReceiverServer::new(Recorder(record)), incoming));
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

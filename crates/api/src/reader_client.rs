//! The calls of `scree.v1.Receiver`, each made for the channel's stream.

use std::sync::Arc;

use tonic::{Code, Response, Result, Status, Streaming};

use crate::Channel;
use crate::chosen_stream::ChosenStream;
use crate::reply::{Screened, screened};
use crate::silence::with_keepalives;
use crate::v1::receiver_client::ReceiverClient;
use crate::v1::{
    ConfirmRequest, ConfirmResponse, DescribeRequest, DescribeResponse, LocateRequest, LocateResponse, PollRequest,
    PollResponse, ReadRequest, ReadResponse, ResetReaderRequest, ResetReaderResponse,
};

/// For single calls, which it does not repeat. It fills in each request's `stream`, and checks that of the response.
#[derive(Clone)]
pub struct ReaderClient {
    client: ReceiverClient<Screened<Channel>>,
    pub(crate) stream: Arc<ChosenStream>,
}

impl ReaderClient {
    pub fn new(channel: Channel) -> ReaderClient {
        ReaderClient { stream: channel.stream.clone(), client: ReceiverClient::new(screened(channel)) }
    }

    pub async fn poll(&mut self, request: PollRequest) -> Result<Response<PollResponse>> {
        let response = self.client.poll(PollRequest { stream: self.stream.name.clone(), ..request }).await?;
        self.stream.check_echo(&response.get_ref().stream).map(|()| response)
    }

    pub async fn describe(&mut self) -> Result<Response<DescribeResponse>> {
        let response = self.client.describe(DescribeRequest { stream: self.stream.name.clone() }).await?;
        self.stream.check_echo(&response.get_ref().stream).map(|()| response)
    }

    pub(crate) async fn locate(&mut self, request: LocateRequest) -> Result<Response<LocateResponse>> {
        let call = self.client.locate(LocateRequest { stream: self.stream.name.clone(), ..request });
        let response = call.await.map_err(|status| match (status.code(), status.message()) {
            (Code::Unimplemented, "") => Status::unimplemented(
                "it begins only at positions, so it is of an earlier version, or the other endpoint",
            ),
            _ => status,
        })?;
        self.stream.check_echo(&response.get_ref().stream).map(|()| response)
    }

    pub async fn reset_reader(&mut self, reader: String) -> Result<Response<ResetReaderResponse>> {
        self.await_echo().await?;
        let response =
            self.client.reset_reader(ResetReaderRequest { reader, stream: self.stream.name.clone() }).await?;
        self.stream.check_echo(&response.get_ref().stream).map(|()| response)
    }

    pub(crate) async fn confirm(&mut self, request: ConfirmRequest) -> Result<Response<ConfirmResponse>> {
        self.await_echo().await?;
        let response = self.client.confirm(ConfirmRequest { stream: self.stream.name.clone(), ..request }).await?;
        self.stream.check_echo(&response.get_ref().stream).map(|()| response)
    }

    /// The caller checks each response.
    pub(crate) async fn read(&mut self, request: ReadRequest) -> Result<Response<Streaming<ReadResponse>>> {
        // It could take `main`'s lease, or end without any response.
        self.await_echo().await?;
        self.client.read(with_keepalives(ReadRequest { stream: self.stream.name.clone(), ..request })).await
    }

    /// Before each call for which its own echo would come too late. An earlier version may have been started since the last.
    async fn await_echo(&mut self) -> Result<()> {
        if self.stream.name.is_empty() {
            return Ok(());
        }
        match self.poll(PollRequest::default()).await {
            Err(refusal) if self.stream.is_named_in(&refusal) => Ok(()),
            outcome => outcome.map(drop),
        }
    }
}

//! One client's connection. Records and commits are passed on as they come, and all else is done in the order of the answers.

use std::future::ready;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::{BufMut, Bytes};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, MaybeDone, maybe_done};
use hyper_util::rt::TokioIo;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::OffsetCommitResponse;
use scree_api::FRAME_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, duplex, split};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tonic::transport::{Channel, Endpoint};
use tower::service_fn;

use crate::connection::{Connection, retry_for};
use crate::cursor::Cursor;
use crate::limits::{
    CLIENT_ID_BYTES_MAX, CONNECTION_BYTES, PIPE_BYTES, READ_AHEAD_BYTES, REQUESTS_UNANSWERED_MAX, ROOM_WAIT_MAX,
    TRANSFER_TIME_MAX,
};
use crate::list_offsets::Search;
use crate::produce::{AwaitedRetry, Intake, Produced};
use crate::request::{self, Call, Reply, Request};
use crate::{Caller, FrontEnd, Refusal, Room, metadata};

enum Unanswered<'a> {
    Answered(Bytes),
    Committed(MaybeDone<BoxFuture<'a, Result<OffsetCommitResponse>>>),
    Produced(Produced),
    Other(Box<Call>, String),
}

impl FrontEnd {
    /// Ends when the client leaves, or sends what cannot be answered.
    pub async fn serve(self: Arc<Self>, socket: impl AsyncRead + AsyncWrite, caller: Arc<dyn Caller>) {
        let api = scree_api::Channel::from(dial(caller.clone())).for_stream(&self.settings.stream);
        let (opened_at, (member_of, token, overdue)) = (Instant::now(), Default::default());
        let connection = Connection { front_end: self, api, caller, opened_at, member_of, token, overdue };
        if let Err(error) = connection.run(socket).await
            && !error.is::<io::Error>()
        {
            Refusal::new(ResponseError::InvalidRequest, format!("{error:#}")).logged();
        }
    }
}

impl Connection {
    async fn run(&self, socket: impl AsyncRead + AsyncWrite) -> Result<()> {
        let _room = self.caller.admit(CONNECTION_BYTES).context("there is no memory for another connection")?;
        let ((reader, writer), (queue, unanswered)) = (split(socket), mpsc::channel(REQUESTS_UNANSWERED_MAX));
        tokio::select! {
            ended = self.take_requests(BufReader::new(reader), queue) => ended,
            ended = self.give_answers(writer, unanswered) => ended,
        }
    }

    async fn take_requests<'a>(
        &'a self,
        mut socket: impl AsyncRead + Unpin,
        queue: mpsc::Sender<(Reply, Unanswered<'a>, Arc<Room>)>,
    ) -> Result<()> {
        let mut intake = Intake::default();
        loop {
            let place = queue.reserve().await?;
            let (frame, room) = self.read_frame(&mut socket).await?;
            let Request { reply, client_id, call } = Request::decode(frame)?;
            if matches!(call, Call::ApiVersions { .. }) {
                intake.overlaps.handle_api_versions(reply.version);
            }
            let unanswered = match call {
                Call::InitProducerId(it) => {
                    Unanswered::Answered(reply.frame(&self.init_producer_id(&it, &mut intake))?)
                }
                Call::Produce(it) => {
                    Unanswered::Produced(self.produce(it, (&client_id, reply.version), &room, &mut intake).await)
                }
                Call::OffsetCommit(request) => {
                    let mut commit = maybe_done(self.offset_commit(request).boxed());
                    (&mut commit).now_or_never();
                    Unanswered::Committed(commit)
                }
                call => Unanswered::Other(
                    call.into(),
                    client_id[..client_id.floor_char_boundary(CLIENT_ID_BYTES_MAX)].to_owned(),
                ),
            };
            place.send((reply, unanswered, room));
        }
    }

    async fn read_frame(&self, socket: &mut (impl AsyncRead + Unpin)) -> Result<(Bytes, Arc<Room>)> {
        let (length, key) = (socket.read_u32().await? as usize, socket.read_i16().await?);
        let bytes = request::memory_bytes(length, key)?;
        let room = retry_for(ROOM_WAIT_MAX, || self.caller.reserve(bytes)).await;
        let room = room.context("there is no memory for another request")?;
        let mut frame = Vec::with_capacity(length);
        frame.put_i16(key);
        let mut rest = socket.take((length - frame.len()) as u64);
        timeout(TRANSFER_TIME_MAX, rest.read_to_end(&mut frame)).await.context("a request has stopped halfway")??;
        if frame.len() < length {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        Ok((frame.into(), Arc::new(room)))
    }

    async fn give_answers(
        &self,
        mut socket: impl AsyncWrite + Unpin,
        mut unanswered: mpsc::Receiver<(Reply, Unanswered<'_>, Arc<Room>)>,
    ) -> Result<()> {
        let (mut cursor, mut search, mut awaited) = (None, None, AwaitedRetry::default());
        while let Some((reply, request, _room)) = unanswered.recv().await {
            let frame = match request {
                Unanswered::Answered(frame) => frame,
                Unanswered::Produced(produced) => match produced.response(self, &mut awaited).await? {
                    Some(response) => reply.frame(&response)?,
                    None => continue,
                },
                Unanswered::Committed(mut commit) => {
                    (&mut commit).await;
                    reply.frame(&Pin::new(&mut commit).take_output().expect("it is done")?)?
                }
                Unanswered::Other(call, client) => self.answer(reply, *call, &client, &mut cursor, &mut search).await?,
            };
            let write = async {
                socket.write_all(&frame).await?;
                socket.flush().await
            };
            timeout(TRANSFER_TIME_MAX, write).await.context("the client takes no answers")??;
        }
        Ok(())
    }

    async fn answer(
        &self,
        reply: Reply,
        call: Call,
        client: &str,
        cursor: &mut Option<Cursor>,
        search: &mut Option<Search>,
    ) -> Result<Bytes> {
        match call {
            Call::ApiVersions { is_too_new } => reply.frame(&metadata::api_versions(is_too_new)),
            Call::Metadata(request) => reply.frame(&self.front_end.metadata(request, reply.version).await?),
            Call::FindCoordinator(request) => reply.frame(&self.front_end.find_coordinator(&request).await?),
            Call::Fetch(request) => reply.frame(&self.fetch(request, client, cursor).await),
            Call::ListOffsets(request) => {
                reply.frame(&self.list_offsets(request, (client, reply.version), search).await)
            }
            Call::JoinGroup(request) => reply.frame(&self.join_group(request, client).await),
            Call::SyncGroup(request) => reply.frame(&self.sync_group(request).await),
            Call::Heartbeat(request) => reply.frame(&self.heartbeat(request, client).await),
            Call::LeaveGroup(request) => reply.frame(&self.leave_group(request, reply.version).await),
            Call::OffsetFetch(request) => reply.frame(&self.offset_fetch(request, reply.version, client).await?),
            Call::InitProducerId(_) | Call::Produce(_) | Call::OffsetCommit(_) => {
                unreachable!("it was passed on when it came")
            }
        }
    }
}

fn dial(caller: Arc<dyn Caller>) -> Channel {
    let endpoint = Endpoint::from_static("http://localhost")
        .initial_stream_window_size(READ_AHEAD_BYTES)
        .initial_connection_window_size(2 * READ_AHEAD_BYTES)
        .max_frame_size(FRAME_BYTES);
    endpoint.connect_with_connector_lazy(service_fn(move |_| {
        let (near, far) = duplex(PIPE_BYTES);
        caller.connect_api(far);
        ready(io::Result::Ok(TokioIo::new(near)))
    }))
}

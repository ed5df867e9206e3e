//! The service `scree.v1.Receiver`.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use scree_api::BootTime;
use scree_api::END_TRAILER;
use scree_api::v1::receiver_server;
use scree_api::v1::{
    self, ConfirmRequest, ConfirmResponse, DescribeRequest, DescribeResponse, LocateRequest, LocateResponse,
    PollRequest, PollResponse, ReadRequest, ReadResponse, ResetReaderRequest, ResetReaderResponse,
};
use scree_stream::{FencingToken, Message, Seen, ShortDigest};
use tokio_stream::wrappers::ReceiverStream;
use tonic::metadata::MetadataValue;
use tonic::{Request, Response, Status};

use super::keepalive::Keepalive;
use super::{advise, attributes, caller, in_stream, in_words_of, rights};
use crate::hosted::Hosted;
use crate::receiving::liveness::Heartbeat;
use crate::receiving::locate::{self, Beginning, Location, Start, kept_positions};
use crate::receiving::read::{self, Event};
use crate::receiving::readers::Confirmation;

pub struct Api(pub Arc<Hosted>);

#[tonic::async_trait]
impl receiver_server::Receiver for Api {
    type ReadStream = BoxStream<'static, Result<ReadResponse, Status>>;

    async fn read(&self, request: Request<ReadRequest>) -> Result<Response<Self::ReadStream>, Status> {
        let mut keepalive = Keepalive::of(&request);
        let wants_end_position = request.get_ref().wants_end_position;
        let name = request.get_ref().stream.clone();
        let (rights, allowance) = in_stream(caller(&request), &self.0, &name)?;
        let seat = allowance.read_seat()?;
        let events = read::open(self.0.receiving(&name)?, rights, decode_read(request.into_inner())?).await;
        let (events, stream) = (events.map_err(in_words_of(&name))?, name.clone());
        let mut lease = (String::new(), 0);
        let mut responses = ReceiverStream::new(events).flat_map(move |event| {
            let _seat = &seat;
            if let Ok(Event::Lease { token, marks_through, .. }) = &event {
                lease = (token.clone(), *marks_through);
            }
            let end = match event {
                Ok(Event::End(end)) if wants_end_position => {
                    Some(ReadResponse { end_position: Some(end), ..Default::default() })
                }
                _ => None,
            };
            let response =
                event.map_err(in_words_of(&stream)).and_then(encode_event).map(|it| add_token(it, &lease.0, lease.1));
            stream::iter(end.map(Ok).into_iter().chain([response]))
        });
        let responses = stream::poll_fn(move |context| {
            let next = responses.poll_next_unpin(context);
            keepalive.fill(context, next, || Some(Ok(ReadResponse { is_keepalive: true, ..Default::default() })))
        });
        let mut response =
            Response::new(responses.map_ok(move |it| ReadResponse { stream: name.clone(), ..it }).boxed());
        response.metadata_mut().insert(END_TRAILER, MetadataValue::from_static("follows"));
        Ok(response)
    }

    async fn confirm(&self, request: Request<ConfirmRequest>) -> Result<Response<ConfirmResponse>, Status> {
        let rights = rights(&request, &request.get_ref().stream);
        let ConfirmRequest { reader, position, after, fencing_token, done_earlier, on_purpose, from_store, stream } =
            request.into_inner();
        let (after, token) = (after.map(decode_mark).transpose()?.map(|it| it.0), decode_token(fencing_token));
        self.0
            .receiving(&stream)?
            .confirm(
                &rights,
                Confirmation {
                    reader,
                    position,
                    after,
                    token,
                    is_done_earlier: done_earlier,
                    is_on_purpose: on_purpose,
                    is_from_store: from_store,
                },
            )
            .await
            .map_err(in_words_of(&stream))?;
        Ok(Response::new(ConfirmResponse { stream }))
    }

    async fn reset_reader(
        &self,
        request: Request<ResetReaderRequest>,
    ) -> Result<Response<ResetReaderResponse>, Status> {
        let (rights, ResetReaderRequest { reader, stream }) =
            (rights(&request, &request.get_ref().stream), request.into_inner());
        let notice = self.0.receiving(&stream)?.reset_reader(&rights, &reader).await.map_err(in_words_of(&stream))?;
        Ok(Response::new(ResetReaderResponse { notice: advise(&stream, notice), stream }))
    }

    async fn describe(&self, request: Request<DescribeRequest>) -> Result<Response<DescribeResponse>, Status> {
        let (rights, DescribeRequest { stream }) = (rights(&request, &request.get_ref().stream), request.into_inner());
        let (first_position, end_position) =
            kept_positions(self.0.receiving(&stream)?, &rights).await.map_err(in_words_of(&stream))?.into_inner();
        Ok(Response::new(DescribeResponse { first_position, end_position, stream }))
    }

    async fn locate(&self, request: Request<LocateRequest>) -> Result<Response<LocateResponse>, Status> {
        let LocateRequest { unix_us, ref reader, allow_behind, age_us, ref stamp, ref stream, .. } = *request.get_ref();
        let stamp = (!stamp.is_empty()).then(|| borsh::from_slice(stamp)).transpose();
        let stamp = stamp.map_err(|_| Status::invalid_argument("the stamp is not a response's"))?;
        let beginning = Beginning::ago(Duration::from_micros(age_us), stamp);
        let start = match request.get_ref().start() {
            v1::locate_request::Start::Oldest => Start::Oldest,
            v1::locate_request::Start::Now => Start::Now,
            v1::locate_request::Start::Time => Start::Time { unix_us },
            v1::locate_request::Start::Unspecified => return Err(Status::invalid_argument("`start` is not set")),
        };
        let (service, rights, reader) = (self.0.receiving(stream)?, rights(&request, stream), reader.clone());
        let located = match request.get_ref().wants_only_stamp {
            true => locate::stamp(service, &rights, beginning).await,
            false => locate::locate(service, &rights, locate::Request { start, reader, allow_behind, beginning }).await,
        };
        let Location { position, after, accepted_unix_us, is_held_back, stamp } =
            located.map_err(in_words_of(stream))?;
        Ok(Response::new(LocateResponse {
            from_position: position,
            after: after.map(|Seen { position, digest }| v1::Mark { position, digest: digest.0.to_vec().into() }),
            accepted_unix_us,
            is_held_back,
            stamp: stamp.as_ref().map(scree_base::encode).unwrap_or_default().into(),
            stream: stream.clone(),
        }))
    }

    async fn poll(&self, request: Request<PollRequest>) -> Result<Response<PollResponse>, Status> {
        let (arrived_at, PollRequest { heartbeat, reader, stream }) = (BootTime::now(), request.get_ref());
        let (heartbeat, confirmed_through, is_leased) = self
            .0
            .receiving(stream)?
            .poll(&rights(&request, stream), *heartbeat, reader)
            .await
            .map_err(in_words_of(stream))?;
        Ok(Response::new(PollResponse {
            heartbeat: heartbeat.map(|it| encode_heartbeat(it, arrived_at)),
            confirmed_through,
            is_leased,
            stream: stream.clone(),
        }))
    }
}

fn decode_read(request: ReadRequest) -> Result<read::Request, Status> {
    let (after, marked_token) = request.after.map(decode_mark).transpose()?.unzip();
    Ok(read::Request {
        from_position: request.from_position,
        allow_behind: request.allow_behind,
        stop_at_end: request.stop_at_end,
        reader: request.reader,
        after,
        marked_token: marked_token.flatten(),
        heartbeat_gap: (request.heartbeat_ms > 0).then(|| Duration::from_millis(request.heartbeat_ms.into())),
        is_exclusive: request.exclusive,
        token: decode_token(request.fencing_token),
        done_through: request.done_through,
    })
}

/// Also gives what [`add_token`] has put into it.
fn decode_mark(v1::Mark { position, digest }: v1::Mark) -> Result<(Seen, Option<FencingToken>), Status> {
    let bad = || Status::invalid_argument("the mark is not a message's");
    let (digest, rest) = digest.split_first_chunk().filter(|_| position > 0).ok_or_else(bad)?;
    let token = (!rest.is_empty()).then(|| str::from_utf8(rest).ok().and_then(FencingToken::parse).ok_or_else(bad));
    Ok((Seen { position, digest: ShortDigest(*digest) }, token.transpose()?))
}

fn add_token(mut response: ReadResponse, token: &str, through: u64) -> ReadResponse {
    for message in response.messages.iter_mut().take_while(|it| it.position <= through) {
        message.digest = [&message.digest, token.as_bytes()].concat().into();
    }
    response
}

fn decode_token(token: String) -> Option<String> {
    Some(token).filter(|token| !token.is_empty())
}

fn encode_event(event: Event) -> Result<ReadResponse, Status> {
    let mut response = ReadResponse::default();
    match event {
        Event::Messages(messages) => response.messages = messages.into_iter().map(encode_message).collect(),
        Event::Heartbeat(heartbeat) => response.heartbeat = Some(encode_heartbeat(heartbeat, BootTime::now())),
        Event::Lease { token, from_position, is_at_end, .. } => {
            (response.fencing_token, response.from_position, response.is_at_end) = (token, from_position, is_at_end)
        }
        // Status OK, with a trailer by which a client can tell that it has had all.
        Event::End(position) => {
            let mut status = Status::ok("");
            status.metadata_mut().insert(END_TRAILER, position.into());
            return Err(status);
        }
    }
    Ok(response)
}

fn encode_heartbeat(Heartbeat { end, sender_heard_at, is_catching_up }: Heartbeat, as_of: BootTime) -> v1::Heartbeat {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(as_of.elapsed());
    v1::Heartbeat {
        end_position: end,
        sender_heard_ms_ago: sender_heard_at.map(|at| (as_of - at).as_micros().div_ceil(1000) as u64),
        catching_up: is_catching_up,
        sent_unix_us: since_1970.as_micros() as u64,
    }
}

fn encode_message(message: Message) -> v1::Message {
    let Message { position, producer, seq, payload, digest, accepted_unix_us, attributes } = message;
    let (producer, digest) = (String::from_utf8_lossy(&producer).into_owned(), digest.0.to_vec().into());
    let attributes = attributes.map(|boxed| attributes::encode(*boxed));
    v1::Message { position, producer, seq, payload, digest, accepted_unix_us, attributes }
}

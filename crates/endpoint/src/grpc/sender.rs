//! The service `scree.v1.Sender`.

use std::sync::{Arc, OnceLock};

use bytes::{Buf, BufMut};
use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use prost::DecodeError;
use prost::encoding::{DecodeContext, WireType};
use scree_api::v1::sender_server;
use scree_api::v1::{self, SubmitRequest, SubmitResponse};
use scree_stream::{Bookmark, MAIN, Placement, Reason, Refusal};
use tonic::{Status, Streaming};

use super::{advise, attributes, caller, in_stream, in_words_of, keep_alive, wants_keepalives};
use crate::access::{Right, Rights};
use crate::call_error::{CallError, Cause};
use crate::hosted::Hosted;
use crate::sending::submit::{Call, Request, Response, Service, Submitted};
use crate::service::{Allowance, Bypass};

/// In one request. Empty ones take two bytes there, and fifty times that once they are decoded.
const ATTRIBUTES_MAX: usize = 1 << 16;

pub struct Api(pub Arc<Hosted>);

#[tonic::async_trait]
impl sender_server::Sender for Api {
    type SubmitStream = BoxStream<'static, Result<SubmitResponse, Status>>;

    async fn submit(
        &self,
        request: tonic::Request<Streaming<SubmitRequest>>,
    ) -> Result<tonic::Response<Self::SubmitStream>, Status> {
        let keepalive = wants_keepalives(&request).then(|| SubmitResponse { is_keepalive: true, ..Default::default() });
        let (caller, mut requests) = (caller(&request), Bypass::decode::<_, Bounded>(&request));
        let (hosted, named) = (self.0.clone(), Arc::new(OnceLock::<String>::new()));
        let echo = named.clone();
        let responses = if hosted.has_several() {
            // Some clients await the headers before they send the request that chooses the stream.
            let opened = async move {
                let Some(first) = requests.next().await.transpose()? else { return Ok(stream::empty().boxed()) };
                let service = hosted.sending(&first.0.stream)?.clone();
                let caller = in_stream(caller, &hosted, &first.0.stream)?;
                open(service, caller, stream::iter([Ok(first)]).chain(requests).boxed(), hosted, named)
            };
            stream::once(opened).try_flatten().boxed()
        } else {
            open(hosted.sending(MAIN)?.clone(), caller, requests, hosted, named)?
        };
        let add_name = move |response| SubmitResponse { stream: echo.get().cloned().unwrap_or_default(), ..response };
        Ok(tonic::Response::new(keep_alive(responses, keepalive).map_ok(add_name).boxed()))
    }
}

/// `named` gets the stream's name as the first request has it. A later one may leave it out.
fn open(
    service: Service,
    caller: (Rights, Allowance),
    requests: BoxStream<'static, Result<Bounded, Status>>,
    hosted: Arc<Hosted>,
    named: Arc<OnceLock<String>>,
) -> Result<BoxStream<'static, Result<SubmitResponse, Status>>, Status> {
    let chosen = named.clone();
    let requests = requests.map(move |request| {
        let request = request?;
        let name = &request.0.stream;
        match named.get() {
            None => _ = hosted.sending(name).map(|_| named.set(name.clone()))?,
            Some(first) if name.is_empty() || name == first || name == MAIN && first.is_empty() => {}
            Some(_) => return Err(Cause::BadRequest.with("all requests of one call must name the same stream")),
        }
        Ok(decode_request(request, bookmark_suffix(&named))?)
    });
    let seat = caller.0.has_any(Right::Submit("")).then(|| caller.1.submit_seat()).transpose()?;
    let encode = move |response: Result<_, CallError>| {
        let _seat = &seat;
        let name = chosen.get().map_or("", String::as_str);
        let mut response = encode_response(response.map_err(in_words_of(name))?, bookmark_suffix(&chosen));
        response.refusal.iter_mut().for_each(|it| it.detail = advise(name, std::mem::take(&mut it.detail)));
        Ok(response)
    };
    Ok(Call::open(service, caller, requests.boxed())?.map(encode).boxed())
}

/// What follows a bookmark's checksum. That covers only the producer's messages, which two streams may have alike.
fn bookmark_suffix(named: &OnceLock<String>) -> &[u8] {
    named.get().filter(|name| *name != MAIN).map_or(&[], |name| name.as_bytes())
}

/// A request whose decoder keeps only one of the attributes that are too many.
#[derive(Debug, Default)]
struct Bounded(SubmitRequest);

impl prost::Message for Bounded {
    fn merge_field(
        &mut self,
        tag: u32,
        wire_type: WireType,
        buffer: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        self.0.merge_field(tag, wire_type, buffer, context).map(|()| self.0.attributes.truncate(ATTRIBUTES_MAX + 1))
    }

    fn encode_raw(&self, buffer: &mut impl BufMut) {
        self.0.encode_raw(buffer);
    }

    fn encoded_len(&self) -> usize {
        self.0.encoded_len()
    }

    fn clear(&mut self) {
        self.0.clear();
    }
}

fn decode_request(Bounded(request): Bounded, suffix: &[u8]) -> Result<Request, Status> {
    let buffer_bytes = prost::Message::encoded_len(&request);
    let SubmitRequest { producer, first_seq, payloads, after, attributes, positions_from, stream: _ } = request;
    if attributes.len() > ATTRIBUTES_MAX {
        return Err(Status::out_of_range(format!("a request with attributes may have {ATTRIBUTES_MAX} messages")));
    }
    if !attributes.is_empty() && attributes.len() != payloads.len() {
        return Err(Status::invalid_argument("a request has no attributes, or one entry for each payload"));
    }
    attributes
        .iter()
        .zip(&payloads)
        .try_for_each(|(it, payload)| it.check(payload))
        .map_err(Status::invalid_argument)?;
    let mut attributes = attributes.into_iter().map(attributes::decode);
    let messages = payloads.into_iter().map(|payload| Submitted { payload, attributes: attributes.next().flatten() });
    Ok(Request {
        producer,
        first_seq,
        messages: messages.collect(),
        after: after.map(|it| decode_bookmark(it, suffix)).transpose()?,
        positions_from: Some(positions_from).filter(|&seq| seq > 0),
        buffer_bytes,
    })
}

fn encode_response(response: Response, suffix: &[u8]) -> SubmitResponse {
    let ((accepted_through, saved_through), Response { answer, verification, positions, .. }) =
        (response.counts(), response);
    let encode_placement = |Placement { seqs, first_position }| v1::Placement {
        first_seq: seqs.first,
        count: seqs.last - seqs.first + 1,
        first_position,
    };
    SubmitResponse {
        accepted_through,
        saved_through,
        refusal: answer.refusal.map(encode_refusal),
        receipt: answer.receipt,
        verified_through: verification.map(|verification| verification.verified_through),
        bookmark: verification.and_then(|verification| verification.bookmark).map(|it| encode_bookmark(it, suffix)),
        positions: positions.into_iter().map(encode_placement).collect(),
        ..SubmitResponse::default()
    }
}

fn decode_bookmark(v1::Bookmark { seq, checksum }: v1::Bookmark, suffix: &[u8]) -> Result<Bookmark, Status> {
    let own = || checksum.strip_suffix(suffix)?.try_into().ok().map(u128::from_le_bytes);
    let foreign = || Status::invalid_argument("the bookmark is not the sender's, or is of another stream");
    Ok(Bookmark { seq, checksum: (!checksum.is_empty()).then(|| own().ok_or_else(foreign)).transpose()? })
}

fn encode_bookmark(Bookmark { seq, checksum }: Bookmark, suffix: &[u8]) -> v1::Bookmark {
    v1::Bookmark { seq, checksum: checksum.map(|it| [&it.to_le_bytes(), suffix].concat()).unwrap_or_default().into() }
}

fn encode_refusal(Refusal { reason, next_seq, detail }: Refusal) -> v1::Refusal {
    let reason = match reason {
        Reason::WindowFull => v1::refusal::Reason::WindowFull,
        Reason::OutOfSequence => v1::refusal::Reason::OutOfSequence,
        Reason::TooLarge => v1::refusal::Reason::TooLarge,
        Reason::CatchingUp => v1::refusal::Reason::CatchingUp,
        Reason::StorageFailed => v1::refusal::Reason::StorageFailed,
        Reason::Unverifiable => v1::refusal::Reason::Unverifiable,
        Reason::Conflict | Reason::Forgotten | Reason::Stopped | Reason::NeedsBookmark => {
            unreachable!("those end the call")
        }
    };
    v1::Refusal { reason: reason.into(), next_seq, detail }
}

//! The service `scree.v1.Sender`.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, Bytes};
use futures_util::stream::{self, Pending};
use http_body::Frame;
use prost::DecodeError;
use prost::encoding::{DecodeContext, WireType};
use scree_api::v1::sender_server;
use scree_api::v1::{self, SubmitRequest, SubmitResponse};
use scree_stream::{Bookmark, MAIN, Placement, Reason, Refusal};
use tonic::body::Body;
use tonic::{Status, Streaming};

use super::keepalive::Keepalive;
use super::{advise, attributes, caller, in_stream, in_words_of};
use crate::access::{Lease, Right, Rights};
use crate::call_error::{CallError, Cause};
use crate::hosted::Hosted;
use crate::sending::submit::{Call, Request, Response, Service, Submitted};
use crate::service::{Allowance, Bypass, Requests};

/// In one request. Empty ones take two bytes there, and fifty times that once they are decoded.
const ATTRIBUTES_MAX: usize = 1 << 16;

pub struct Api(pub Arc<Hosted>);

/// One call, as the body of its response.
struct Session {
    decoder: Decoder,
    keepalive: Keepalive,
    /// Some clients await the headers before they send the request that chooses the stream.
    unopened: Option<(Rights, Allowance)>,
    /// With its stream's seat.
    call: Option<(Call, Option<Lease>)>,
}

struct Decoder {
    requests: Requests,
    /// The one that has chosen the stream.
    first: Option<Box<Bounded>>,
    hosted: Arc<Hosted>,
    /// The stream's name as the first request has it. A later one may leave it out.
    named: Option<String>,
}

#[tonic::async_trait]
impl sender_server::Sender for Api {
    type SubmitStream = Pending<Result<SubmitResponse, Status>>;

    async fn submit(
        &self,
        request: tonic::Request<Streaming<SubmitRequest>>,
    ) -> Result<tonic::Response<Self::SubmitStream>, Status> {
        let bypass = request.extensions().get::<Bypass>().expect("this method's calls are given one");
        let (unopened, call) = match self.0.has_several() {
            true => (Some(caller(&request)), None),
            false => (None, Some(open(self.0.sending(MAIN)?.clone(), caller(&request))?)),
        };
        let decoder = Decoder { requests: bypass.requests.clone(), first: None, hosted: self.0.clone(), named: None };
        bypass.answer_with(Body::new(Session { decoder, keepalive: Keepalive::of(&request), unopened, call }));
        Ok(tonic::Response::new(stream::pending()))
    }
}

fn open(service: Service, caller: (Rights, Allowance)) -> Result<(Call, Option<Lease>), CallError> {
    let seat = caller.0.has_any(Right::Submit("")).then(|| caller.1.submit_seat()).transpose()?;
    Ok((Call::open(service, caller)?, seat.flatten()))
}

impl http_body::Body for Session {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let next = self.poll_response(context);
        let filler = || Ok(SubmitResponse { is_keepalive: true, ..Default::default() });
        let next = ready!(self.keepalive.fill(context, next, filler));
        let add_name = |response| SubmitResponse { stream: self.decoder.name().to_owned(), ..response };
        Poll::Ready(Some(Bypass::encode(next.map(add_name))))
    }
}

impl Session {
    /// The last is a status, even if all is well.
    fn poll_response(&mut self, context: &mut Context) -> Poll<Result<SubmitResponse, Status>> {
        let (decoder, end) = (&mut self.decoder, || Status::ok(""));
        if self.unopened.is_some() {
            let first: Bounded = ready!(decoder.requests.poll_decode(context))?.ok_or_else(end)?;
            let service = decoder.hosted.sending(&first.0.stream)?.clone();
            let caller = in_stream(self.unopened.take().ok_or_else(end)?, &decoder.hosted, &first.0.stream)?;
            (self.call, decoder.first) = (Some(open(service, caller)?), Some(Box::new(first)));
        }
        let (call, _) = self.call.as_mut().ok_or_else(end)?;
        let response = ready!(call.poll_response(context, |context| decoder.poll_request(context)));
        let name = decoder.name();
        let mut response =
            encode_response(response.map_err(in_words_of(name))?.ok_or_else(end)?, bookmark_suffix(name));
        response.refusal.iter_mut().for_each(|it| it.detail = advise(name, std::mem::take(&mut it.detail)));
        Poll::Ready(Ok(response))
    }
}

impl Decoder {
    fn poll_request(&mut self, context: &mut Context) -> Poll<Result<Option<Request>, CallError>> {
        let next = match self.first.take() {
            Some(first) => Some(*first),
            None => ready!(self.requests.poll_decode(context))?,
        };
        Poll::Ready(next.map(|request| self.decode(request)).transpose())
    }

    fn decode(&mut self, request: Bounded) -> Result<Request, CallError> {
        let name = &request.0.stream;
        match &self.named {
            None => self.named = Some(self.hosted.sending(name).map(|_| name.clone())?),
            Some(first) if name.is_empty() || name == first || name == MAIN && first.is_empty() => {}
            Some(_) => return Err(Cause::BadRequest.with("all requests of one call must name the same stream")),
        }
        Ok(decode_request(request, bookmark_suffix(self.name()))?)
    }

    fn name(&self) -> &str {
        self.named.as_deref().unwrap_or_default()
    }
}

/// What follows a bookmark's checksum. That covers only the producer's messages, which two streams may have alike.
fn bookmark_suffix(name: &str) -> &[u8] {
    if name == MAIN { &[] } else { name.as_bytes() }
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

//! The gRPC API. It only translates for the clients' sessions, which hold all of the logic.

mod attributes;
pub mod health;
mod keepalive;
mod receiver;
mod sender;

use std::sync::Arc;

use scree_api::v1::receiver_server::ReceiverServer;
use scree_api::v1::sender_server::SenderServer;
use scree_node::process::advice_for;
use scree_stream::MAIN;
use tonic::service::Routes;
use tonic::{Code, Request, Status};

use crate::access::Rights;
use crate::call_error::{CallError, Cause};
use crate::hosted::Hosted;
use crate::service::Allowance;

const CODES: [(Cause, Code); 11] = [
    (Cause::Unavailable, Code::Unavailable),
    (Cause::BadRequest, Code::InvalidArgument),
    (Cause::Forbidden, Code::PermissionDenied),
    (Cause::Conflict, Code::AlreadyExists),
    (Cause::UnknownName, Code::NotFound),
    (Cause::OutOfRange, Code::OutOfRange),
    (Cause::Lost, Code::DataLoss),
    (Cause::Refused, Code::FailedPrecondition),
    (Cause::Fenced, Code::Aborted),
    (Cause::ClientGone, Code::Cancelled),
    (Cause::Internal, Code::Internal),
];

impl From<CallError> for Status {
    fn from(CallError { cause, detail }: CallError) -> Status {
        Status::new(CODES.iter().find(|pair| pair.0 == cause).map_or(Code::Internal, |pair| pair.1), detail)
    }
}

impl From<Status> for CallError {
    fn from(status: Status) -> CallError {
        CODES.iter().find(|pair| pair.1 == status.code()).map_or(Cause::Internal, |pair| pair.0).with(status.message())
    }
}

/// Each site serves both, since streams run both ways.
pub fn services(hosted: Arc<Hosted>) -> Routes {
    Routes::new(SenderServer::new(sender::Api(hosted.clone()))).add_service(ReceiverServer::new(receiver::Api(hosted)))
}

fn rights<T>(request: &Request<T>, stream: &str) -> Rights {
    request.extensions().get::<Rights>().expect("every connection comes through a listener").clone().in_stream(stream)
}

/// As for `main` at a site that has no other stream.
fn caller<T>(request: &Request<T>) -> (Rights, Allowance) {
    (rights(request, ""), request.extensions().get::<Allowance>().cloned().expect("each call is given one"))
}

fn in_stream(
    (rights, allowance): (Rights, Allowance),
    hosted: &Hosted,
    name: &str,
) -> Result<(Rights, Allowance), CallError> {
    let name = &*hosted.named(name)?.name;
    Ok((rights.in_stream(name), allowance.in_stream(hosted.has_several().then_some(name))))
}

/// The commands that the words advise would otherwise mean `main`.
fn advise(stream: &str, words: String) -> String {
    if stream.is_empty() || stream == MAIN { words } else { advice_for(stream, &words) }
}

fn in_words_of(stream: &str) -> impl Fn(CallError) -> Status {
    |error| CallError { detail: advise(stream, error.detail), ..error }.into()
}

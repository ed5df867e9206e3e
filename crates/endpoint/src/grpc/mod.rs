//! The gRPC API. It only translates for the clients' sessions, which hold all of the logic.

mod attributes;
pub mod receiver;
pub mod sender;

use tonic::{Code, Request, Status};

use crate::access::Rights;
use crate::call_error::{CallError, Cause};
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

fn rights<T>(request: &Request<T>) -> Rights {
    request.extensions().get::<Rights>().expect("every connection comes through a listener").clone()
}

fn caller<T>(request: &Request<T>) -> (Rights, Allowance) {
    (rights(request), request.extensions().get::<Allowance>().cloned().expect("each call is given one"))
}

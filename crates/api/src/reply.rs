//! Tells a refusal from an outage. A reply may be a proxy's, and need not be gRPC.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use http_body_util::BodyExt;
use tonic::body::Body;
use tonic::codegen::http::{Response, StatusCode};
use tonic::{Code, Status};
use tower::util::MapResponse;

/// No endpoint sends this header, and tonic panics if it is malformed.
const DETAILS: &str = "grpc-status-details-bin";

pub(crate) type Screened<S> = MapResponse<S, fn(Response<Body>) -> Response<Body>>;

/// How many of a response's frames have come. It is among the response's extensions.
#[derive(Clone, Default)]
pub(crate) struct Frames(Arc<AtomicU64>);

impl Frames {
    pub fn count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// Drops the body of an error page. tonic would parse it as messages, and without it goes by the HTTP status.
pub(crate) fn screened<S>(channel: S) -> Screened<S> {
    MapResponse::new(channel, |response| {
        let (mut head, body) = response.into_parts();
        head.headers.remove(DETAILS);
        let frames = Frames::default();
        head.extensions.insert(frames.clone());
        let body = body.map_frame(move |mut frame| {
            frames.0.fetch_add(1, Ordering::Relaxed);
            if let Some(trailers) = frame.trailers_mut() {
                trailers.remove(DETAILS);
            }
            frame
        });
        let body = if head.status == StatusCode::OK { Body::new(body) } else { Body::empty() };
        Response::from_parts(head, body)
    })
}

/// Whether the call failed for want of an endpoint, rather than because somebody said no.
pub(crate) fn is_transient(status: &Status) -> bool {
    const REFUSALS: [Code; 9] = [
        Code::InvalidArgument,
        Code::NotFound,
        Code::AlreadyExists,
        Code::PermissionDenied,
        Code::FailedPrecondition,
        Code::OutOfRange,
        Code::Unimplemented,
        Code::DataLoss,
        Code::Unauthenticated,
    ];
    status.source().is_some() || !REFUSALS.contains(&status.code())
}

/// Why the call was refused. gRPC itself gives no words for a service that is not there.
pub fn reason(status: &Status) -> &str {
    match (status.code(), status.message()) {
        (Code::Unimplemented, "") => "it has no such call, so this may be the address of the other endpoint",
        (code, "") => code.description(),
        (_, words) => words,
    }
}

/// What lies under "transport error", such as a certificate that has expired.
pub(crate) fn root_cause(error: &(dyn Error + 'static)) -> String {
    match (error.source(), error.downcast_ref()) {
        (Some(source), _) => root_cause(source),
        (None, Some(status)) => reason(status).to_owned(),
        (None, None) => error.to_string(),
    }
}

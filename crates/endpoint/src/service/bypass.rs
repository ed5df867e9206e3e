//! Takes a call's messages past gRPC's own codec.
//!
//! That keeps a buffer of the longest request for as long as a call lasts, and its layers cost a short message more than
//! the stream does.

use std::sync::{Arc, Mutex};

use bytes::{BufMut, Bytes};
use http_body::Frame;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::HeaderMap;

use super::requests::{PREFIX_BYTES, Requests};

/// It is among the extensions of such a call.
#[derive(Clone)]
pub struct Bypass {
    pub requests: Requests,
    answers: Arc<Mutex<Option<Body>>>,
}

impl Bypass {
    pub(super) fn new(requests: Requests) -> Bypass {
        Bypass { requests, answers: Arc::default() }
    }

    /// In place of the stream that the method returns.
    pub fn answer_with(&self, answers: Body) {
        *self.answers.lock().expect("nothing panics under this lock") = Some(answers);
    }

    pub(super) fn into_answers(self) -> Option<Body> {
        self.answers.lock().ok()?.take()
    }

    /// Nothing may follow a status.
    pub fn encode(answer: Result<impl prost::Message, Status>) -> Result<Frame<Bytes>, Status> {
        match answer {
            Ok(message) => {
                let bytes = message.encoded_len();
                let mut data = Vec::with_capacity(PREFIX_BYTES + bytes);
                data.put_u8(0);
                data.put_u32(bytes as u32);
                message.encode_raw(&mut data);
                Ok(Frame::data(data.into()))
            }
            Err(status) => {
                let mut trailers = HeaderMap::new();
                status.add_header(&mut trailers).map(|()| Frame::trailers(trailers))
            }
        }
    }
}

//! Takes fields off a client's bytes, or refuses them.

use std::fmt::Display;

use bytes::{Bytes, TryGetError};
use kafka_protocol::ResponseError;

use crate::Refusal;
use crate::limits::{BATCH_BYTES_MAX, BATCH_HEADERS_MAX, BATCH_RECORDS_MAX};

pub(crate) fn take_nullable(bytes: &mut Bytes, length: i64) -> Result<Option<Bytes>, Refusal> {
    (length != -1).then(|| take(bytes, length)).transpose()
}

pub(crate) fn take(bytes: &mut Bytes, length: impl TryInto<usize>) -> Result<Bytes, Refusal> {
    let length = length.try_into().ok().filter(|&length| length <= bytes.len());
    Ok(bytes.split_to(length.ok_or_else(|| malformed("a length goes beyond its end"))?))
}

pub(crate) fn malformed(why: impl Display) -> Refusal {
    Refusal::new(ResponseError::InvalidRecord, format!("the batch is malformed: {why}"))
}

pub(crate) fn too_large() -> Refusal {
    let limits = format!("{BATCH_BYTES_MAX} bytes uncompressed, {BATCH_RECORDS_MAX} records and {BATCH_HEADERS_MAX}");
    Refusal::new(ResponseError::MessageTooLarge, format!("a batch may have {limits} headers; lower batch.size"))
}

impl From<TryGetError> for Refusal {
    fn from(_: TryGetError) -> Refusal {
        malformed("it is cut short")
    }
}

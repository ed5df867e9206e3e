//! A message's attributes, between the API's form and the stream's.

use scree_api::v1;
use scree_stream::{Attributes, Created};

/// Empty ones only fill a place in the list, and are not stored.
pub fn decode(attributes: v1::Attributes) -> Option<Box<Attributes>> {
    let v1::Attributes { deadline_unix_us, created_unix_us, is_time_of_attempt, key, headers, is_null } = attributes;
    let created =
        created_unix_us.map_or(Created::Unknown, if is_time_of_attempt { Created::Attempt } else { Created::At });
    let headers = headers.into_iter().map(|header| (header.name, header.value)).collect();
    let attributes = Attributes { deadline_unix_us, created, key, headers, is_null };
    (attributes != Attributes::default()).then(|| attributes.into())
}

pub fn encode(Attributes { deadline_unix_us, created, key, headers, is_null }: Attributes) -> v1::Attributes {
    let (created_unix_us, is_time_of_attempt) = match created {
        Created::Unknown => (None, false),
        Created::At(unix_us) => (Some(unix_us), false),
        Created::Attempt(unix_us) => (Some(unix_us), true),
    };
    let headers = headers.into_iter().map(|(name, value)| v1::Header { name, value }).collect();
    v1::Attributes { deadline_unix_us, created_unix_us, is_time_of_attempt, key, headers, is_null }
}

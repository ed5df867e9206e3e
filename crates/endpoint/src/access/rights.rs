//! What a client may do. Each right is a URI among its certificate's alternative names, so any authority can grant it.

use std::fmt;
use std::sync::Arc;

use scree_stream::MAIN;

use super::{Holder, Pass};
use crate::call_error::{CallError, Cause};

const IN_STREAM: &str = "scree:stream:";

#[derive(Clone, Copy)]
pub enum Right<'a> {
    /// As this producer.
    Submit(&'a str),
    Read,
    /// As this named reader.
    Confirm(&'a str),
    /// To look at the admin address, and change nothing.
    Watch,
    Admin,
}

/// Those of one connection.
#[derive(Clone)]
pub(crate) enum Rights {
    /// Without TLS, whoever can reach the address.
    All,
    Of {
        pass: Arc<Pass>,
        /// That the call is for, unless it is `main`.
        stream: Option<Arc<str>>,
    },
}

impl Rights {
    /// For a call that names this stream. No right in one stream counts in another.
    pub fn in_stream(self, name: &str) -> Rights {
        let Rights::Of { pass, .. } = self else { return self };
        Rights::Of { pass, stream: (!name.is_empty() && name != MAIN).then(|| name.into()) }
    }

    /// Whether a call that gives no name may come from this reader. An operator's `*` does not make it one.
    pub fn may_be_reader(&self, name: &str) -> bool {
        let (Rights::Of { pass, stream }, right) = (self, Right::Confirm(name)) else { return false };
        pass.credential.uris.contains(&right.uri(stream.as_deref()))
            || (self.require(right).is_ok() && !self.has_any(Right::Admin))
    }

    /// Whether it has this right, under whatever name and in whichever stream. `right` comes with an empty name.
    pub fn has_any(&self, right: Right) -> bool {
        let Rights::Of { pass, .. } = self else { return true };
        pass.credential.uris.iter().any(|uri| {
            let stream = uri.strip_prefix(IN_STREAM).and_then(|rest| rest.split([':', '*']).next());
            let kind = right.uri(stream);
            right.is_granted_by(uri, stream) || (kind.ends_with(':') && uri.starts_with(&kind))
        })
    }

    /// As whom it is counted, at an address that is of use to those with one of these rights.
    pub fn holder(&self, useful: &[Right]) -> Holder {
        let Rights::Of { pass, .. } = self else { return Holder::Anybody };
        let certificate = format!("{} {}", pass.credential.serial, pass.credential.name).into();
        if useful.iter().any(|&right| self.has_any(right)) {
            Holder::Entitled(certificate)
        } else {
            Holder::Stranger(certificate)
        }
    }

    pub fn require(&self, right: Right) -> Result<(), CallError> {
        match self {
            Rights::Of { pass, stream }
                if !pass.credential.uris.iter().any(|uri| right.is_granted_by(uri, stream.as_deref())) =>
            {
                // Cut short, since the client chose the name and gRPC carries errors in headers of a few KiB.
                let (name, right) = (&pass.credential.name, right.uri(stream.as_deref()));
                Err(Cause::Forbidden.with(format!("the certificate {name} lacks {right:.300}")))
            }
            _ => Ok(()),
        }
    }
}

/// Who has them, for the log.
impl fmt::Display for Rights {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Rights::All => f.write_str("anybody, without TLS"),
            Rights::Of { pass, .. } => write!(f, "{}, serial {}", pass.credential.name, pass.credential.serial),
        }
    }
}

impl Right<'_> {
    /// In the stream of that name, or else in `main`. An operator's rights are for the whole site.
    pub fn uri(self, stream: Option<&str>) -> String {
        let start = stream.map_or("scree:".to_owned(), |stream| format!("{IN_STREAM}{stream}:"));
        match self {
            Right::Submit(producer) => format!("{start}submit:{producer}"),
            Right::Read => format!("{start}read"),
            Right::Confirm(reader) => format!("{start}confirm:{reader}"),
            Right::Watch => "scree:watch".to_owned(),
            Right::Admin => "scree:admin".to_owned(),
        }
    }

    /// A `*` at the end stands for any rest.
    fn is_granted_by(self, uri: &str, stream: Option<&str>) -> bool {
        let wanted = self.uri(stream);
        uri == wanted
            || matches!(self, Right::Watch) && Right::Admin.is_granted_by(uri, stream)
            || uri.strip_suffix('*').is_some_and(|start| start.starts_with("scree:") && wanted.starts_with(start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_right_reaches_no_further_than_it_says() {
        for (uri, right, granted) in [
            ("scree:submit:plant", Right::Submit("plant"), true),
            ("scree:submit:plant", Right::Submit("plant-2"), false),
            ("scree:submit:plant", Right::Submit("*"), false),
            ("scree:submit:plant-*", Right::Submit("plant-2"), true),
            ("scree:submit:*", Right::Read, false),
            ("scree:read", Right::Confirm("scada"), false),
            ("*", Right::Admin, false),
            ("scree:watch", Right::Admin, false),
            ("scree:admin", Right::Watch, true),
        ] {
            assert_eq!(right.is_granted_by(uri, None), granted, "{uri} and {}", right.uri(None));
        }
    }

    #[test]
    fn a_right_in_one_stream_counts_in_no_other() {
        for (uri, right, granted) in [
            ("scree:read", Right::Read, [true, false, false]),
            ("scree:submit:*", Right::Submit("plant"), [true, false, false]),
            ("scree:stream:log:read", Right::Read, [false, true, false]),
            ("scree:stream:log:*", Right::Confirm("scada"), [false, true, false]),
            ("scree:stream:*", Right::Submit("plant"), [false, true, true]),
            ("scree:stream:*", Right::Admin, [false; 3]),
            ("scree:admin", Right::Admin, [true; 3]),
        ] {
            assert_eq!([None, Some("log"), Some("log-2")].map(|it| right.is_granted_by(uri, it)), granted, "{uri}");
        }
    }
}

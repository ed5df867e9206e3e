//! What a client may do. Each right is a URI among its certificate's alternative names, so any authority can grant it.

use std::fmt;
use std::sync::Arc;

use super::{Holder, Pass};
use crate::call_error::{CallError, Cause};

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
    Of(Arc<Pass>),
}

impl Rights {
    /// Whether a call that gives no name may come from this reader. An operator's `*` does not make it one.
    pub fn may_be_reader(&self, name: &str) -> bool {
        let (Rights::Of(pass), right) = (self, Right::Confirm(name)) else { return false };
        pass.credential.uris.contains(&right.to_string())
            || (self.require(right).is_ok() && !self.has_any(Right::Admin))
    }

    /// Whether it has this right, under whatever name. `right` comes with an empty one.
    pub fn has_any(&self, right: Right) -> bool {
        let Rights::Of(pass) = self else { return true };
        let kind = right.to_string();
        pass.credential
            .uris
            .iter()
            .any(|uri| right.is_granted_by(uri) || (kind.ends_with(':') && uri.starts_with(&kind)))
    }

    /// As whom it is counted, at an address that is of use to those with one of these rights.
    pub fn holder(&self, useful: &[Right]) -> Holder {
        let Rights::Of(pass) = self else { return Holder::Anybody };
        let certificate = format!("{} {}", pass.credential.serial, pass.credential.name).into();
        if useful.iter().any(|&right| self.has_any(right)) {
            Holder::Entitled(certificate)
        } else {
            Holder::Stranger(certificate)
        }
    }

    pub fn require(&self, right: Right) -> Result<(), CallError> {
        match self {
            Rights::Of(pass) if !pass.credential.uris.iter().any(|uri| right.is_granted_by(uri)) => {
                // Cut short, since the client chose the name and gRPC carries errors in headers of a few KiB.
                let (name, right) = (&pass.credential.name, right.to_string());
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
            Rights::Of(pass) => write!(f, "{}, serial {}", pass.credential.name, pass.credential.serial),
        }
    }
}

impl Right<'_> {
    /// A `*` at the end stands for any rest.
    fn is_granted_by(self, uri: &str) -> bool {
        let wanted = self.to_string();
        uri == wanted
            || matches!(self, Right::Watch) && Right::Admin.is_granted_by(uri)
            || uri.strip_suffix('*').is_some_and(|start| start.starts_with("scree:") && wanted.starts_with(start))
    }
}

impl fmt::Display for Right<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Right::Submit(producer) => write!(f, "scree:submit:{producer}"),
            Right::Read => f.write_str("scree:read"),
            Right::Confirm(reader) => write!(f, "scree:confirm:{reader}"),
            Right::Watch => f.write_str("scree:watch"),
            Right::Admin => f.write_str("scree:admin"),
        }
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
            assert_eq!(right.is_granted_by(uri), granted, "{uri} and {right}");
        }
    }
}

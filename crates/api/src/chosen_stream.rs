//! The stream that a client is for. An endpoint of 0.5.0 takes every request for one of `main`, so nothing that an
//! endpoint says counts unless it repeats the name.

use tonic::{Code, Status};

/// Begins the words of a `NOT_FOUND` that is about the stream, and not about a producer or a reader.
pub const NO_SUCH_STREAM: &str = "this site has no stream";

#[derive(Debug, Default)]
pub(crate) struct ChosenStream {
    /// Empty for `main`.
    pub name: String,
}

impl ChosenStream {
    pub fn new(name: &str) -> ChosenStream {
        ChosenStream { name: if name == "main" { "" } else { name }.to_owned() }
    }

    pub fn check_echo(&self, echo: &str) -> Result<(), Status> {
        if !self.name.is_empty() && echo != self.name {
            let words =
                format!("it does not answer for the stream {}, and may be of a version that has only main", self.name);
            return Err(Status::failed_precondition(words));
        }
        Ok(())
    }

    /// A refusal that names a right in this stream is as good as an echo.
    pub fn is_named_in(&self, refusal: &Status) -> bool {
        refusal.code() == Code::PermissionDenied && refusal.message().contains(&format!("scree:stream:{}:", self.name))
    }
}

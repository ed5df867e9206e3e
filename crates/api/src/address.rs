//! An endpoint's address, as people type and paste it.

use std::fmt;

use tokio_rustls::rustls::pki_types::ServerName;
use tonic::transport::Uri;

/// `HOST:PORT`, or a URL. It is displayed as a URL.
#[derive(Clone)]
pub struct Address {
    scheme: &'static str,
    /// What its certificate must name.
    pub(crate) name: ServerName<'static>,
    pub(crate) host_and_port: String,
    /// Without a slash at its end.
    pub(crate) path: String,
}

#[derive(Debug, thiserror::Error)]
pub enum BadAddress {
    #[error(
        "an address is HOST:PORT, such as 10.0.0.1:7400, [fd00::1]:7400 or sender.example:7400; list a group's with commas"
    )]
    Malformed,
    #[error("https needs TLS: give an authority, a certificate and a key")]
    NoTls,
}

impl Address {
    /// One or more, with commas between them.
    pub fn parse_list(text: &str, has_tls: bool) -> Result<Vec<Address>, BadAddress> {
        text.split(',').map(|one| Address::parse(one, has_tls)).collect()
    }

    pub fn parse(text: &str, has_tls: bool) -> Result<Address, BadAddress> {
        let (scheme, rest) = text.trim().split_once("://").unwrap_or(("", text.trim()));
        let usual_port = match (scheme.to_lowercase().as_str(), has_tls) {
            ("", _) => None,
            ("http", false) => Some(80),
            ("http" | "https", true) => Some(443),
            ("https", false) => return Err(BadAddress::NoTls),
            _ => return Err(BadAddress::Malformed),
        };
        Address::parse_url(if has_tls { "https" } else { "http" }, rest, usual_port).ok_or(BadAddress::Malformed)
    }

    fn parse_url(scheme: &'static str, rest: &str, usual_port: Option<u16>) -> Option<Address> {
        let url: Uri = format!("{scheme}://{rest}").parse().ok()?;
        let host = url.host()?;
        // The resolver would take `010.0.0.1` for octal, and `10.0.12` for `10.0.0.12`.
        let name = ServerName::try_from(host.trim_matches(['[', ']']).split('%').next()?).ok()?.to_owned();
        let port = if url.authority()? == host { usual_port } else { url.port_u16() }?;
        let path = url.path().trim_end_matches('/').to_owned();
        Some(Address { scheme, name, host_and_port: format!("{host}:{port}"), path })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}://{}{}", self.scheme, self.host_and_port, self.path)
    }
}

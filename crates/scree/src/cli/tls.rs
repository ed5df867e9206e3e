//! The options by which a command proves who it is to an endpoint that has TLS.

use std::path::PathBuf;

use anyhow::Result;
use scree_api::Channel;
use scree_api::Tls;
use scree_node::pem_file::{read_certificates, read_key};

#[derive(clap::Args)]
pub struct TlsOptions {
    /// The authority that signed the endpoint's certificate
    #[arg(long, requires_all = ["cert", "key"])]
    ca: Option<PathBuf>,
    /// This client's certificate
    #[arg(long, requires = "ca")]
    cert: Option<PathBuf>,
    /// This client's private key
    #[arg(long, requires = "ca")]
    key: Option<PathBuf>,
}

impl TlsOptions {
    pub async fn connect(&self, address: &str, stream: &str) -> Result<Channel> {
        Ok(scree_api::connect_with(address, self.load()?.as_ref()).await?.for_stream(stream))
    }

    pub fn load(&self) -> Result<Option<Tls>> {
        let (Some(ca), Some(certificate), Some(key)) = (&self.ca, &self.cert, &self.key) else { return Ok(None) };
        let (ca, certificate) = (read_certificates(ca)?.into(), read_certificates(certificate)?.into());
        Ok(Some(Tls { ca, certificate, key: read_key(key)?.into() }))
    }
}

//! The options by which a command proves who it is to an endpoint that has TLS.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use scree_api::Tls;
use tonic::transport::Channel;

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
    pub async fn connect(&self, address: &str) -> Result<Channel> {
        Ok(scree_api::connect_with(address, self.load()?.as_ref()).await?)
    }

    pub fn load(&self) -> Result<Option<Tls>> {
        let (Some(ca), Some(certificate), Some(key)) = (&self.ca, &self.cert, &self.key) else { return Ok(None) };
        Ok(Some(Tls { ca: read(ca)?, certificate: read(certificate)?, key: scree_node::key_file::read_private(key)? }))
    }
}

fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

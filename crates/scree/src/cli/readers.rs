//! `scree confirm` and `scree reset-reader`

use anyhow::{Context, Result};
use scree_api::Reader;
use scree_api::v1::receiver_client::ReceiverClient;
use scree_api::v1::{ReadRequest, ResetReaderRequest};

use super::read::refused;
use super::tls::TlsOptions;

#[derive(clap::Args)]
pub struct Confirm {
    /// The receiver's API
    #[arg(long, default_value = "127.0.0.1:7401")]
    at: String,
    /// One of the receiver's `readers`
    #[arg(long = "as", value_name = "READER")]
    reader: String,
    /// All up to here has been processed. Without it, each line of standard input is such a position
    position: Option<u64>,
    #[command(flatten)]
    tls: TlsOptions,
}

impl Confirm {
    /// Nothing else runs meanwhile on this thread, so it may block on standard input.
    pub async fn run(self) -> Result<()> {
        let mut client = Reader::new(self.tls.connect(&self.at).await?, ReadRequest::default());
        if let Some(position) = self.position {
            return client.confirm(&self.reader, position).await.map_err(refused);
        }
        for line in std::io::stdin().lines() {
            let line = line?;
            let position = line.trim().parse().with_context(|| format!("{line:?} is not a position"))?;
            client.confirm(&self.reader, position).await.map_err(refused)?;
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct ResetReader {
    /// The receiver's API
    #[arg(long, default_value = "127.0.0.1:7401")]
    at: String,
    /// One of the receiver's `readers`
    reader: String,
    #[command(flatten)]
    tls: TlsOptions,
}

impl ResetReader {
    pub async fn run(self) -> Result<()> {
        let mut client = ReceiverClient::new(self.tls.connect(&self.at).await?);
        client.reset_reader(ResetReaderRequest { reader: self.reader.clone() }).await.map_err(refused)?;
        outln!("{} may read and confirm again.", self.reader)?;
        Ok(())
    }
}

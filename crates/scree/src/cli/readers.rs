//! `scree confirm` and `scree reset-reader`

use anyhow::{Context, Result};
use scree_api::Reader;
use scree_api::v1::receiver_client::ReceiverClient;
use scree_api::v1::{ReadRequest, ResetReaderRequest};
use tonic::Code;

use super::lines::Lines;
use super::place::Place;
use super::read::refused;
use super::tls::TlsOptions;
use super::{say, values};

#[derive(clap::Args)]
pub struct Confirm {
    /// The receiver's API
    #[arg(long, default_value = "127.0.0.1:7401")]
    at: String,
    /// One of the receiver's `readers`
    #[arg(long = "as", value_name = "READER", value_parser = values::name)]
    reader: String,
    /// All up to here has been processed, best given as `scree read --marks` prints it. Without it, each line of
    /// standard input is such a position
    position: Option<Place>,
    #[command(flatten)]
    tls: TlsOptions,
}

impl Confirm {
    pub async fn run(self) -> Result<()> {
        let channel = self.tls.connect(&self.at).await?;
        let confirm = async |Place { position, mark, token }| {
            let request = ReadRequest { after: mark, fencing_token: token.unwrap_or_default(), ..Default::default() };
            let mut client = Reader::new(channel.clone(), request);
            client.confirm(&self.reader, position).await.map(|()| client)
        };
        if let Some(place) = self.position.clone() {
            return confirm(place).await.map(drop).map_err(refused);
        }
        let mut lines = Lines::of_stdin();
        // It repeats its confirmation while the next line is awaited.
        let mut _last = None;
        while let Some(place) = next_place(&mut lines).await.with_context(|| lines.place())? {
            match confirm(place).await {
                // The read is a standby again, or has a new token since a failover. Later lines will have that.
                Err(status) if status.code() == Code::Aborted => say(&refused(status).to_string()),
                outcome => _last = Some(outcome.map_err(refused)?),
            }
        }
        Ok(())
    }
}

/// Passes over blank lines.
async fn next_place(lines: &mut Lines) -> Result<Option<Place>> {
    while let Some(line) = lines.next().await? {
        if !line.bytes.trim_ascii().is_empty() {
            return Ok(Some(String::from_utf8_lossy(&line.bytes).parse()?));
        }
    }
    Ok(None)
}

#[derive(clap::Args)]
pub struct ResetReader {
    /// The receiver's API
    #[arg(long, default_value = "127.0.0.1:7401")]
    at: String,
    /// One of the receiver's `readers`
    #[arg(value_parser = values::name)]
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

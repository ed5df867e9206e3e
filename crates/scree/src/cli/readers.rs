//! `scree confirm` and `scree reset-reader`

use anyhow::Result;
use scree_api::Reader;
use scree_api::v1::receiver_client::ReceiverClient;
use scree_api::v1::{ReadRequest, ResetReaderRequest};

use super::place::Place;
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
    /// All up to here has been processed, best given as `scree read --marks` prints it. Without it, each line of
    /// standard input is such a position
    position: Option<Place>,
    #[command(flatten)]
    tls: TlsOptions,
}

impl Confirm {
    pub async fn run(self) -> Result<()> {
        let channel = self.tls.connect(&self.at).await?;
        let confirm = async |Place { position, mark }| {
            let mut client = Reader::new(channel.clone(), ReadRequest { after: mark, ..ReadRequest::default() });
            client.confirm(&self.reader, position).await.map(|()| client).map_err(refused)
        };
        if let Some(place) = self.position.clone() {
            return confirm(place).await.map(drop);
        }
        let (lines, mut places) = tokio::sync::mpsc::channel(1);
        std::thread::spawn(move || std::io::stdin().lines().try_for_each(|line| lines.blocking_send(line)));
        // It repeats its confirmation while the next line is awaited.
        let mut _last = None;
        while let Some(line) = places.recv().await {
            _last = Some(confirm(line?.parse()?).await?);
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

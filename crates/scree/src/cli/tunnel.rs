//! `scree tunnel`

use std::time::Duration;

use anyhow::{Result, ensure};
use scree_stream::MAIN;
use scree_tunnel::{Address, READ_AHEAD_BYTES, Settings};

use super::scope::stream_name;
use super::tls::TlsOptions;
use super::values;

#[derive(clap::Args)]
pub struct Tunnel {
    /// The same at both sites. Tunnels of different names may share streams
    name: String,
    /// Accept connections here, from whoever can reach it
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port, required_unless_present = "connect")]
    listen: Option<String>,
    /// Open a connection to this address for each that the far tunnel accepts
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port, conflicts_with = "listen")]
    connect: Option<String>,
    /// This site's API
    #[arg(long)]
    at: String,
    /// A stream that this site sends
    #[arg(long, value_name = "STREAM", value_parser = further_stream)]
    send: String,
    /// A stream that the far tunnel sends
    #[arg(long, value_name = "STREAM", value_parser = further_stream)]
    read: String,
    /// Bytes that take longer to reach the far tunnel are never delivered, and their connection is reset
    #[arg(long, value_name = "SECONDS", value_parser = values::seconds, default_value = "5")]
    max_delay: Duration,
    #[command(flatten)]
    tls: TlsOptions,
}

impl Tunnel {
    pub async fn run(self) -> Result<()> {
        let Tunnel { name, listen, connect, at, send, read, max_delay, tls } = self;
        let sending = tls.connect(&at, &send).await?;
        let reading = scree_api::connect_with_window(&at, tls.load()?.as_ref(), READ_AHEAD_BYTES).await?;
        let target = connect.unwrap_or_default();
        let address = listen.map_or(Address::Connect(target.clone()), Address::Listen);
        let settings = Settings { name: name.clone(), address, max_delay };
        let on_ready = |local| match local {
            Some(local) => outln!("the tunnel {name} is ready, and listens at {local}"),
            None => outln!("the tunnel {name} is ready, and connects to {target}"),
        };
        match scree_tunnel::run(settings, (sending, reading.for_stream(&read)), on_ready).await? {}
    }
}

fn further_stream(text: &str) -> Result<String> {
    ensure!(text != MAIN, "a tunnel cannot use main, whose readers would take its bytes for commands");
    Ok(stream_name(text)?)
}

fn host_and_port(text: &str) -> Result<String> {
    let (host, port) = text.trim().rsplit_once(':').unwrap_or_default();
    ensure!(port.parse::<u16>().is_ok(), "expected HOST:PORT");
    values::host(host).map(|_| text.trim().to_owned())
}

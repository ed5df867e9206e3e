//! `scree confirm` and `scree reset-reader`

use anyhow::{Context, Result};
use scree_api::v1::{PollRequest, ReadRequest};
use scree_api::{LEASE, Reader, ReaderClient};
use tokio::time::timeout;
use tonic::Status;

use super::lines::Lines;
use super::place::Place;
use super::read::refused;
use super::scope::stream_name;
use super::tls::TlsOptions;
use super::values;

#[derive(clap::Args)]
pub struct Confirm {
    /// The receiver's API
    #[arg(long, default_value = "127.0.0.1:7401")]
    at: String,
    /// The stream, which that site must receive
    #[arg(long, value_name = "NAME", value_parser = stream_name, default_value = scree_stream::MAIN)]
    stream: String,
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
        let channel = self.tls.connect(&self.at, &self.stream).await?;
        let is_confirmed = async |position| {
            let mut client = ReaderClient::new(channel.clone());
            let answer =
                timeout(LEASE, client.poll(PollRequest { reader: self.reader.clone(), ..Default::default() })).await;
            answer.is_ok_and(|answer| answer.is_ok_and(|it| it.get_ref().confirmed_through >= position))
        };
        let confirm = async |Place { position, mark, mut token }, is_start: bool| {
            // A mark that is confirmed already is repeated even if its token is refused.
            let is_repeat = is_start && token.is_some() && is_confirmed(position).await;
            token.take_if(|_| is_repeat);
            // It may be the mark of an exclusive run, whose lease must not be revived.
            let may_be_earlier = is_start && token.is_some();
            let request = ReadRequest {
                reader: self.reader.clone(),
                // That passes even while another holds the lease.
                exclusive: is_repeat,
                done_through: is_start.then_some(position),
                after: mark,
                fencing_token: token.unwrap_or_default(),
                ..Default::default()
            };
            let mut client = Reader::new(channel.clone(), request);
            let outcome = match may_be_earlier {
                true => client.confirm_earlier(&self.reader, position).await,
                false if self.position.is_some() => client.confirm_on_purpose(&self.reader, position).await,
                false => client.confirm(&self.reader, position).await,
            };
            outcome.map(|()| client)
        };
        if let Some(place) = self.position.clone() {
            return confirm(place, false).await.map(drop).map_err(refused);
        }
        let mut places = Places { lines: Lines::of_stdin(), ahead: None };
        // The last client repeats its confirmation while the next line is awaited.
        let (mut last, mut is_start) = (Ok(None), true);
        while let Some(place) = places.next(!is_start).await? {
            let position = place.position;
            let outcome = confirm(place, is_start).await;
            // Only a further line shows that the first was a read's, and not that of a store which is set wrongly.
            let may_be_read = std::mem::take(&mut is_start) && outcome.as_ref().is_err_and(is_beyond_rollback);
            last = outcome.map(Some).map_err(refused).with_context(|| format!("position {position} was not confirmed"));
            if !may_be_read {
                last = Ok(last?);
            }
        }
        last.map(drop)
    }
}

fn is_beyond_rollback(status: &Status) -> bool {
    status.message().starts_with(scree_stream::UNDONE)
}

/// The lines of the input that are not blank.
struct Places {
    lines: Lines,
    ahead: Option<Result<Option<Place>>>,
}

impl Places {
    /// Each confirmation takes a sync. So it `may_skip` a line that the next one covers, if that has come already.
    async fn next(&mut self, may_skip: bool) -> Result<Option<Place>> {
        let first = match self.ahead.take() {
            Some(Ok(None)) | None => self.read(true).await,
            Some(ahead) => ahead,
        };
        let Some(mut place) = first.with_context(|| self.lines.place())? else { return Ok(None) };
        while may_skip && self.ahead.is_none() {
            match self.read(false).await {
                Ok(Some(next)) if next.token == place.token && next.position >= place.position => place = next,
                other => self.ahead = Some(other),
            }
        }
        Ok(Some(place))
    }

    async fn read(&mut self, may_wait: bool) -> Result<Option<Place>> {
        while (may_wait || self.lines.has_next())
            && let Some(line) = self.lines.next().await?
        {
            if !line.bytes.trim_ascii().is_empty() {
                return Ok(Some(String::from_utf8_lossy(&line.bytes).parse()?));
            }
        }
        Ok(None)
    }
}

#[derive(clap::Args)]
pub struct ResetReader {
    /// The receiver's API
    #[arg(long, default_value = "127.0.0.1:7401")]
    at: String,
    /// The stream, which that site must receive
    #[arg(long, value_name = "NAME", value_parser = stream_name, default_value = scree_stream::MAIN)]
    stream: String,
    /// One of the receiver's `readers`
    #[arg(value_parser = values::name)]
    reader: String,
    #[command(flatten)]
    tls: TlsOptions,
}

impl ResetReader {
    pub async fn run(self) -> Result<()> {
        let mut client = ReaderClient::new(self.tls.connect(&self.at, &self.stream).await?);
        let answer = client.reset_reader(self.reader.clone()).await.map_err(refused)?;
        match answer.get_ref().notice.as_str() {
            "" => outln!("{} may read and confirm again.", self.reader)?,
            notice => outln!("{} has been reset. {notice}", self.reader)?,
        }
        Ok(())
    }
}

//! Keeps a pipeline from passing a line that an unknown successor may have fenced.
//!
//! A restored receiver may have forgotten a takeover, for whose sake the plant has refused the line in hand. A repeat
//! would double that line after a plain restart, and a later line's confirmation would pass it for done. So both wait.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use scree_api::v1::PollRequest;
use scree_api::{Channel, ReaderClient, generation_of};
use tokio::time::{sleep, timeout};

use crate::cli::say;

/// A program that confirms only after further lines would wait for ever. The end of its input makes it finish.
const PATIENCE: Duration = Duration::from_secs(30);
const LOOK_GAP: Duration = Duration::from_millis(20);
/// Well within a lease.
const ANSWER_WAIT: Duration = Duration::from_millis(500);

pub struct Doubt {
    channel: Channel,
    reader: String,
    /// The last position that the program has got, and its token, unless that is known to be confirmed.
    given: Option<(u64, String)>,
    waits_since: Option<Instant>,
}

impl Doubt {
    pub fn new(channel: Channel, reader: String) -> Doubt {
        Doubt { channel, reader, given: None, waits_since: None }
    }

    pub fn note_given(&mut self, position: u64, token: Option<&str>) {
        (self.given, self.waits_since) = (token.map(|token| (position, token.to_owned())), None);
    }

    /// Whether that position must not be given under that token yet.
    pub fn bars(&self, position: u64, token: Option<&str>) -> bool {
        self.given.as_ref().is_some_and(|(last, under)| {
            *last < position && token.is_some_and(|token| generation_of(token) != generation_of(under))
        })
    }

    /// Asks for the confirmation, which takes a moment. It fails once that is long overdue.
    pub async fn look(&mut self) -> Result<()> {
        let Some((last, _)) = self.given else { return Ok(()) };
        let request = PollRequest { reader: self.reader.clone(), ..PollRequest::default() };
        let answer = timeout(ANSWER_WAIT, ReaderClient::new(self.channel.clone()).poll(request)).await;
        if answer.is_ok_and(|answer| answer.is_ok_and(|it| it.get_ref().confirmed_through >= last)) {
            self.note_given(last, None);
            return Ok(());
        }
        let since = self.waits_since.get_or_insert_with(|| {
            say(&format!("the receiver has restarted, so further lines wait until position {last} is confirmed"));
            Instant::now()
        });
        ensure!(
            since.elapsed() < PATIENCE,
            "position {last} is still not confirmed, and a takeover that the receiver has forgotten may have fenced it. \
             Confirm what is done, and start this read again"
        );
        sleep(LOOK_GAP).await;
        Ok(())
    }
}

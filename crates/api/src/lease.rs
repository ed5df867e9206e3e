//! An exclusive reader's lease, which a task renews for as long as it is kept.

use std::ops::Range;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::LEASE;
use crate::boot_time::BootTime;
use crate::control::within;
use crate::reader_client::ReaderClient;
use crate::reply::is_transient;
use crate::v1::ConfirmRequest;

/// Four in a row may fail.
const RENEWAL_GAP: Duration = Duration::from_millis(250);

pub(crate) struct Lease {
    /// The last stretch of time in which no other can have had it. The channel closes once a renewal is refused.
    certain: watch::Receiver<Range<BootTime>>,
    _renewal: JoinSet<()>,
}

impl Lease {
    /// The grant may have been under way for any time, so only a renewal makes it certain.
    pub fn new(mut client: ReaderClient, reader: String, token: String) -> Lease {
        let request = ConfirmRequest { reader, fencing_token: token, ..ConfirmRequest::default() };
        let now = BootTime::now();
        let ((report, certain), mut renewal) = (watch::channel(now..now), JoinSet::new());
        renewal.spawn(async move {
            loop {
                let sent_at = BootTime::now();
                match within(LEASE, client.confirm(request.clone())).await {
                    Ok(_) => report.send_modify(|certain| {
                        let now = BootTime::now();
                        *certain = if now < certain.end { certain.start } else { now }..sent_at + LEASE;
                    }),
                    Err(status) if is_transient(&status) && !is_fenced(&status) => {}
                    Err(_) => return,
                }
                tokio::time::sleep(sent_at + RENEWAL_GAP - BootTime::now()).await;
            }
        });
        Lease { certain, _renewal: renewal }
    }

    /// Whether no standby can have taken over.
    pub fn is_running(&self) -> bool {
        BootTime::now() < self.certain.borrow().end
    }

    /// Whether it has not run out for a moment since then.
    pub fn has_run_since(&self, time: BootTime) -> bool {
        let certain = self.certain.borrow();
        certain.start <= time && BootTime::now() < certain.end
    }

    pub fn certain_until(&self) -> BootTime {
        self.certain.borrow().end
    }

    /// Waits for a renewal if it has run out, as it has after a pause of this process.
    pub async fn is_held(&mut self) -> bool {
        self.certain.wait_for(|certain| BootTime::now() < certain.end).await.is_ok()
    }
}

/// Whether the call failed because another exclusive reader has taken over.
pub fn is_fenced(status: &tonic::Status) -> bool {
    status.code() == tonic::Code::Aborted
}

/// The front of a token. A holder gets one of another generation only from a receiver that may have been restored.
pub fn generation_of(token: &str) -> Option<&str> {
    token.rsplitn(3, '-').last()
}

/// The end of a token, which changes with each takeover and with nothing else. Receivers before 0.6.0 name no holder.
pub fn holder_of(token: &str) -> Option<u64> {
    u64::from_str_radix(token.rsplit('-').next()?, 16).ok().filter(|count| count >> 32 > 0)
}

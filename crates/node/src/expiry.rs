//! What runs out, and when to say so.

use std::fmt;
use std::time::{Duration, SystemTime};

use scree_base::Charter;
use serde::{Deserialize, Serialize};

pub const DAY_S: u64 = 24 * 3600;
/// Time for a change request, a visit to the offline root key and a round of all sites.
const WARNING_S: u64 = 90 * DAY_S;
/// Of charters and certificates, unless the operator says otherwise.
pub const VALID_DAYS: u32 = 730;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Expiry {
    pub unix_s: u64,
    /// Such as "the charter".
    pub what: String,
}

impl Expiry {
    pub fn of_charter(charter: &Charter) -> Expiry {
        Expiry { unix_s: charter.edition.expires_unix_s, what: "the charter".to_owned() }
    }

    pub fn is_near(&self) -> bool {
        self.unix_s.saturating_sub(unix_s()) < WARNING_S
    }

    fn is_past(&self) -> bool {
        self.unix_s <= unix_s()
    }
}

impl fmt::Display for Expiry {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let days = self.unix_s.abs_diff(unix_s()) / DAY_S;
        if self.is_past() {
            write!(f, "{} expired {days} days ago", self.what)
        } else {
            write!(f, "{} expires in {days} days", self.what)
        }
    }
}

pub fn unix_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// That many days from now, as a span since 1970.
pub fn in_days(days: u32) -> Duration {
    Duration::from_secs(unix_s() + u64::from(days) * DAY_S)
}

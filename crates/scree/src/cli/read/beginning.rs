//! The value of `--from`.

use std::num::NonZero;
use std::str::FromStr;

use anyhow::{Context, Error, Result};
use scree_api::Start;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Beginning {
    Position(NonZero<u64>),
    Located(Start),
}

impl FromStr for Beginning {
    type Err = Error;

    fn from_str(text: &str) -> Result<Beginning> {
        let time = |text| OffsetDateTime::parse(text, &Rfc3339).map(|it| Beginning::Located(Start::Time(it.into())));
        match text.trim() {
            "oldest" => Ok(Beginning::Located(Start::Oldest)),
            "now" => Ok(Beginning::Located(Start::Now)),
            text => (text.parse().map(Beginning::Position).ok().or(time(text).ok())).context(
                "expected a position from 1 on, `oldest`, `now`, or a time with its zone, such as 2027-01-09T14:30:00Z",
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;

    #[test]
    fn a_time_needs_its_zone() {
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(1500);
        assert_eq!("1970-01-01T01:00:01.5+01:00".parse().ok(), Some(Beginning::Located(Start::Time(time))));
        assert_eq!(["1970-01-01T01:00:01", "0", "-1", ""].map(|it| it.parse::<Beginning>().ok()), [None; 4]);
    }
}

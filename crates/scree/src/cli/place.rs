//! A position as the commands take and print it: `1041`, or with the message's digest `1041:9f3c...`. An
//! exclusive reader's has its fencing token as a third part.

use std::fmt;
use std::str::FromStr;

use scree_api::v1::Mark;

#[derive(Clone)]
pub struct Place {
    pub position: u64,
    pub mark: Option<Mark>,
    pub token: Option<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a position")]
pub struct BadPlace(String);

impl FromStr for Place {
    type Err = BadPlace;

    fn from_str(text: &str) -> Result<Place, BadPlace> {
        let bad = || BadPlace(text.to_owned());
        let mut parts = text.trim().splitn(3, ':');
        let position = parts.next().and_then(|position| position.parse().ok()).ok_or_else(bad)?;
        let digest = parts.next().map(hex::decode).transpose().map_err(|_| bad())?;
        let token = parts.next().map(str::to_owned);
        Ok(Place { position, mark: digest.map(|digest| Mark { position, digest: digest.into() }), token })
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.position)?;
        self.mark.iter().try_for_each(|mark| write!(f, ":{}", hex::encode(&mark.digest)))?;
        self.token.iter().try_for_each(|token| write!(f, ":{token}"))
    }
}

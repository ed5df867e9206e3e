//! An operator's order covers only the stop that it names, and lasts until the ends next agree.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::encode;
use serde::{Serialize, Serializer};

use super::lineage::Generation;
use crate::{Digest, Mark, StreamId};

/// What an anchor has of stops and orders since its last session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Overrule {
    #[default]
    None,
    /// An order in format 4. It names no loss and may have been spent, so it counts for nothing.
    Unbounded(Generation),
    Stopped(Shown),
    /// The ends can stop for a pairing and then for a loss, so the order for one keeps that for the other.
    Given {
        loss: Option<Loss>,
        pairing: Pairing,
        /// By the last stop, which may have come after the order.
        shown: Option<Shown>,
    },
}

/// What a stop asks an operator to accept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Shown {
    Loss(Loss),
    Pairing(Pairing),
}

/// By which an order names what it accepts. Both ends have the same for one stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StopId(u32);

/// An order has left the last stop as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Uncovered {
    #[error("the stream has not stopped, so there is nothing to overrule")]
    NotStopped,
    #[error("this end has no stop {0} to overrule; see its `scree status`")]
    OtherStop(StopId),
    #[error(
        "no status here has shown the last stop, so the order does not cover that; add `--stop {id}` to {0}",
        id = .0.id()
    )]
    Unnamed(Shown),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Loss {
    /// The later of the two anchors'. What a still later one has seen is not part of it.
    pub generation: Generation,
    /// Nor is anything up to this position.
    pub kept_through: u64,
    pub release: Release,
}

/// What is given up beyond the logs. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Release {
    Nothing,
    /// Whatever may have come that no anchor has seen.
    Unseen,
    Accepted,
    Saved,
}

/// Stands for two ends as they have met, where only an operator can tell that they belong together. A status has no room
/// for a longer digest. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pairing(u16);

/// An order, as it bears on one meeting of the ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    /// It gives up nothing unless the logs still go this far.
    pub kept_through: u64,
    /// For the sender's anchor, and for the receiver's.
    pub releases: [Release; 2],
    pub pairing: Pairing,
}

impl Shown {
    pub fn id(self) -> StopId {
        let [a, b, c, d, ..] = Digest::of(&encode(&self)).0;
        StopId(u32::from_le_bytes([a, b, c, d]))
    }
}

/// What an order for it does.
impl fmt::Display for Shown {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Shown::Loss(Loss { kept_through, release, .. }) = self else {
            return write!(formatter, "vouch that the two ends' folders belong together");
        };
        let what = match release {
            Release::Nothing => "no message",
            Release::Unseen => "whatever may have come",
            Release::Accepted => "the accepted messages",
            Release::Saved => "the saved messages",
        };
        write!(formatter, "give up {what} after position {kept_through} that neither end holds")?;
        // That position is the stream's, and the sender's own history can have parted from it earlier.
        match release {
            Release::Accepted => write!(formatter, ", and earlier ones whose positions have gone to other messages"),
            _ => Ok(()),
        }
    }
}

impl fmt::Display for StopId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:08x}", self.0)
    }
}

impl FromStr for StopId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<StopId, Self::Err> {
        let id = u32::from_str_radix(text, 16).ok().filter(|_| text.len() == 8);
        id.map(StopId).ok_or("a stop's id is eight hexadecimal digits, as `scree status` shows it")
    }
}

impl Serialize for StopId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl Pairing {
    /// By the stream that each end speaks for, and the mark that its folder has saved. Only the older one is in doubt.
    pub fn of(streams: [Option<StreamId>; 2], marks: [Option<Mark>; 2]) -> Pairing {
        let older = marks.into_iter().min_by_key(|mark| mark.map(|it| it.position));
        let [low, high, ..] = Digest::of(&encode(&(streams, older))).0;
        Pairing(u16::from_le_bytes([low, high]).max(1))
    }
}

impl Overrule {
    pub fn note_stop(&mut self, stop: Shown) {
        match self {
            Overrule::Given { shown, .. } => *shown = Some(stop),
            _ => *self = Overrule::Stopped(stop),
        }
    }

    /// The anchor has each stop before anybody is told of it, so only its id proves that an operator has seen it.
    pub fn give(&mut self, named: Option<StopId>) {
        let (mut loss, mut pairing) = match *self {
            Overrule::Given { loss, pairing, .. } => (loss, pairing),
            _ => (None, Pairing::default()),
        };
        match self.shown().filter(|shown| Some(shown.id()) == named) {
            Some(Shown::Loss(shown)) => loss = Some(shown),
            Some(Shown::Pairing(shown)) => pairing = shown,
            None => {}
        }
        *self = Overrule::Given { loss, pairing, shown: self.shown() };
    }

    /// What an order with that id would accept. One without an id still takes the end for its machine.
    pub fn covered_by(self, named: Option<StopId>) -> Result<Option<Shown>, Uncovered> {
        match (self.shown(), named) {
            (shown, Some(id)) if shown.map(Shown::id) != named => Err(Uncovered::OtherStop(id)),
            (Some(Shown::Loss(Loss { release: Release::Nothing, .. })), _) => Ok(None),
            (Some(shown), None) => Err(Uncovered::Unnamed(shown)),
            (shown, _) => Ok(shown),
        }
    }

    pub fn is_given(self) -> bool {
        matches!(self, Overrule::Given { .. })
    }

    pub fn shown(self) -> Option<Shown> {
        match self {
            Overrule::None | Overrule::Unbounded(_) => None,
            Overrule::Stopped(shown) => Some(shown),
            Overrule::Given { shown, .. } => shown,
        }
    }

    /// For another stream, of which no stop has shown anything.
    pub fn without_loss(self) -> Overrule {
        let blank = Overrule::Given { loss: None, pairing: Pairing::default(), shown: None };
        if self.is_given() { blank } else { Overrule::None }
    }

    /// `anchors` are the generations of the sender's and the receiver's.
    pub fn order(self, anchors: [Generation; 2]) -> Option<Order> {
        let Overrule::Given { loss, pairing, .. } = self else { return None };
        Some(Order {
            kept_through: loss.map_or(u64::MAX, |loss| loss.kept_through),
            releases: anchors
                .map(|anchor| loss.filter(|it| anchor <= it.generation).map_or(Release::Nothing, |it| it.release)),
            pairing,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overrule_of_accepted_messages_names_those_that_were_replaced() {
        let loss = Loss { generation: Generation::default(), kept_through: 11, release: Release::Accepted };
        let words = Shown::Loss(loss).to_string();
        assert!(words.contains("after position 11") && words.contains("earlier ones"), "{words}");
    }
}

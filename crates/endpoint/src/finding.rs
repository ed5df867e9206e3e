//! One thing that is wrong, as the operator and the other members are told.

use borsh::{BorshDeserialize, BorshSerialize};
use scree_node::process::printable;
use serde::{Deserialize, Serialize};

/// The values are the exit codes that monitoring systems expect of a check.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    Ok = 0,
    /// The stream moves, but somebody should look.
    Warning = 1,
    /// Messages cannot be saved, or are being refused.
    Critical = 2,
}

#[derive(Clone, Debug, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Finding {
    /// For programs. It stays the same while the words change.
    pub reason: String,
    pub health: Health,
    pub words: String,
}

pub fn warning(reason: &str, words: String) -> Finding {
    Finding { reason: reason.to_owned(), health: Health::Warning, words: printable(&words) }
}

pub fn critical(reason: &str, words: String) -> Finding {
    Finding { health: Health::Critical, ..warning(reason, words) }
}

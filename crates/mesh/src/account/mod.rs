//! Signed accounts, and what follows when they cannot be true.
//!
//! A relay's [`Ledger`] signs two kinds of statement: [`Custody`] for the packets that it takes, and on request a
//! [`Record`] of where they all went. [`Evidence`] is one or two of them that no ledger could have produced, and the
//! [`Docket`] turns evidence into a term of exclusion.

mod docket;
mod evidence;
mod ledger;
mod passes;

pub use crate::statement::{Custody, Discard, Discards, LinkAccount, Record, Statement};
pub use crate::tally::Tally;
pub use docket::{Docket, Exclusion, TERM_S_MAX};
pub use evidence::{BadEvidence, Conviction, Evidence, Offence, Proof, Verdict};
pub use ledger::Ledger;
pub use passes::Passes;

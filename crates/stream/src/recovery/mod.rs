//! How the two ends find out, after a start, whose log is the stream's.

pub mod admission;
pub mod anchored;
pub mod base;
pub mod lineage;
pub mod overrule;
pub mod reach;
pub mod reconcile;
pub mod reused;
pub mod tenure;
pub mod writer_epochs;

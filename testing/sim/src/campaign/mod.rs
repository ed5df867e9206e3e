//! Experiments that are run over a few seeds by the tests, and over thousands by `scree-sim`.

mod chaos;
mod pursuit;

pub use chaos::{Trial, aimed_chaos, chaos, group_chaos};
pub use pursuit::{Pursuit, droppers, pursue};

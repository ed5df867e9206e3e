//! Experiments that are run over a few seeds by the tests, and over thousands by `scree-sim`.

mod chaos;

pub use chaos::{Chaos, chaos};

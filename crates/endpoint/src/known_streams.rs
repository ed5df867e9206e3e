//! Which streams this machine knows of, whether or not it runs them, and whether the far site knows the same.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU8, Ordering};

use itertools::Itertools;

use crate::finding::{Finding, warning};

pub const LEFT_OUT: &str = "stream_left_out";
pub const DIFFER: &str = "streams_differ";

pub struct KnownStreams {
    /// All but `main`.
    names: BTreeSet<String>,
    /// Those that have a folder here, and that the config leaves out.
    left_out: BTreeSet<String>,
    /// 0 unless the far site has been heard, in this term.
    far_count: AtomicU8,
}

impl KnownStreams {
    pub fn new(configured: impl Iterator<Item = String>, left_out: BTreeSet<String>) -> KnownStreams {
        KnownStreams { names: configured.chain(left_out.clone()).collect(), left_out, far_count: 0.into() }
    }

    pub fn names(&self) -> &BTreeSet<String> {
        &self.names
    }

    /// With `main`.
    pub fn count(&self) -> u8 {
        u8::try_from(1 + self.names.len()).unwrap_or(u8::MAX)
    }

    pub fn set_far_count(&self, count: Option<u8>) {
        if self.far_count.load(Ordering::SeqCst) != count.unwrap_or(0) {
            self.far_count.store(count.unwrap_or(0), Ordering::SeqCst);
        }
    }

    pub fn findings(&self) -> impl Iterator<Item = Finding> + use<> {
        self.left_out().into_iter().chain(self.difference())
    }

    fn left_out(&self) -> Option<Finding> {
        let names = Some(self.left_out.iter().join(", ")).filter(|names| !names.is_empty())?;
        let found = format!("The config leaves out streams that this site has had: {names}.");
        let remedy =
            "Put each back under [endpoint.streams] and restart, or see \"Removing a stream\" in docs/streams.md.";
        Some(warning(LEFT_OUT, format!("{found} Replace no disk. {remedy}")))
    }

    /// If the sites know equally many, and each of this one's is well, then they know the same.
    fn difference(&self) -> Option<Finding> {
        let (own, far) = (self.count(), self.far_count.load(Ordering::SeqCst));
        let found = format!("The sites differ in their streams: this one knows of {own}, and the other of {far}.");
        let remedy = "Replace no disk. Give both the same [endpoint.streams], and restart the one that you change.";
        (far > 0 && own != far).then(|| warning(DIFFER, format!("{found} {remedy}")))
    }
}

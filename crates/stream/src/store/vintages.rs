//! Where a backfill's file must end. A file is pruned with its newest message, so those in one must be of about one age.

use std::time::Duration;

use crate::retention::Age;

/// By the ages that the supplier has told.
#[derive(Default)]
pub struct Vintages {
    /// The last position of each but the youngest, in order.
    ends: Vec<u64>,
}

impl Vintages {
    /// `ages` are in the order of their positions. Those of one vintage differ by less than `spread`.
    pub fn of(ages: &[Age], spread: Duration) -> Vintages {
        let vintage = |age: &Age| u128::from(age.ms) / spread.as_millis().max(1);
        let runs = ages.chunk_by(|one, next| vintage(one) == vintage(next));
        // The youngest goes on with whatever was saved since.
        Vintages {
            ends: runs.filter_map(<[Age]>::last).filter(|age| vintage(age) > 0).map(|age| age.position).collect(),
        }
    }

    pub fn are_alike(&self, one: u64, other: u64) -> bool {
        let [one, other] = [one, other].map(|position| self.ends.partition_point(|&end| end < position));
        one == other
    }
}

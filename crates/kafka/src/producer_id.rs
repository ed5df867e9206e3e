//! A producer's id, and the dated name that stands for it in the stream.
//!
//! An id is [`RESTAMPS`], the Unix second, and 30 bits of a counter. Those of format 4 lack the flag and have 31 bits.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::SystemTime;

use scree_stream::RETRYING_SUFFIX;

use crate::host::Host;

/// Its records' times are left out of its checksum in the stream. That cannot change during an id's life.
const RESTAMPS: u64 = 1 << 62;
const COUNTER_BITS: u32 = 30;

/// Nothing is stored for an id, so no lost disk and no other member can give it out again.
pub fn fresh(host: &dyn Host) -> u64 {
    static COUNTER: LazyLock<AtomicU32> = LazyLock::new(|| AtomicU32::new(rand::random()));
    let unix_s = host.fresh_date(SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs())) as u32;
    let count = COUNTER.fetch_add(1, Ordering::Relaxed) % (1 << COUNTER_BITS);
    RESTAMPS | u64::from(unix_s) << COUNTER_BITS | u64::from(count)
}

/// Whether a retry may have another timestamp, as each of kafkajs's has.
pub fn may_restamp(id: u64) -> bool {
    id & RESTAMPS != 0
}

/// No two ids have the same.
pub fn name(label: &str, id: u64) -> String {
    let suffix = if may_restamp(id) { RETRYING_SUFFIX } else { "" };
    format!("{label}-{:08x}@{:010}{suffix}", id % (1 << counter_bits(id)), unix_s(id))
}

/// When it was given out.
pub fn unix_s(id: u64) -> u64 {
    (id & !RESTAMPS) >> counter_bits(id)
}

fn counter_bits(id: u64) -> u32 {
    COUNTER_BITS + u32::from(!may_restamp(id))
}

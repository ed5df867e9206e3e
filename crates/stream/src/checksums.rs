//! The running checksums of each producer's last messages, with which a repeat is compared where no log is at hand.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::CHECKSUMS_PER_NAME_MAX;
use crate::producers::{Count, ProducerId};
use crate::recovery::admission::Tip;
use crate::recovery::writer_epochs::WriterEpoch;

/// What a name takes beside its checksums, as a number of those.
const NAME_WEIGHT: usize = 4;
/// There are no more names than leave each this much of the capacity.
const SHARE_MIN: usize = 32;

/// When it is full, the names with the most checksums lose their oldest. When it has too many names, dated ones go
/// first, since they are seldom resumed, and then those that have been idle longest.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecentChecksums {
    names: BTreeMap<ProducerId, Tail>,
    weight: usize,
}

/// Consecutive checksums of one name. Each follows from the one before, so all are of the history that has the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Tail {
    end: Count,
    writer_epoch: Option<WriterEpoch>,
    /// No checksum is of a run that ends before this position.
    since: u64,
    /// The last is that of `end`.
    checksums: VecDeque<u128>,
}

impl RecentChecksums {
    /// The name's checksum after message `seq`. It is true of any history that has the tip.
    pub fn get(&self, producer: ProducerId, seq: u64) -> Option<(u128, Tip)> {
        let tail = self.names.get(&producer)?;
        let age = usize::try_from(tail.end.seq.checked_sub(seq)?).ok()?;
        Some((*tail.checksums.iter().nth_back(age)?, tail.tip()))
    }

    /// Where the last message that it knows of the name is.
    pub fn tip(&self, producer: ProducerId) -> Option<Tip> {
        self.names.get(&producer).map(Tail::tip)
    }

    /// `checksums` go from that before a run's first message to that of its `end`. Afterwards it holds no more than
    /// `capacity` checksums would take.
    pub fn extend(
        &mut self,
        producer: ProducerId,
        checksums: &[u128],
        (end, writer_epoch): (Count, Option<WriterEpoch>),
        capacity: usize,
    ) {
        let tail = self.names.entry(producer).or_insert_with(|| {
            self.weight += NAME_WEIGHT;
            Tail::default()
        });
        self.weight -= tail.checksums.len();
        let before = (end.seq + 1 - checksums.len() as u64, checksums[0]);
        if tail.checksums.pop_back().map(|last| (tail.end.seq, last)) != Some(before) {
            tail.checksums.clear();
            tail.since = end.position;
        }
        let new = &checksums[checksums.len().saturating_sub(CHECKSUMS_PER_NAME_MAX)..];
        tail.keep_last(CHECKSUMS_PER_NAME_MAX - new.len());
        tail.checksums.extend(new);
        (tail.end, tail.writer_epoch) = (end, writer_epoch);
        self.weight += tail.checksums.len();
        if self.weight > capacity || self.names.len() > capacity / SHARE_MIN {
            self.shrink_to(capacity / 4 * 3);
        }
    }

    /// Forgets each name that may have a checksum from up to `position`. Says whether there was any.
    pub fn forget_through(&mut self, position: u64) -> bool {
        let forgotten = self.names.extract_if(.., |_, tail| tail.since <= position);
        let weight: usize = forgotten.map(|(_, tail)| NAME_WEIGHT + tail.checksums.len()).sum();
        self.weight -= weight;
        weight > 0
    }

    fn shrink_to(&mut self, capacity: usize) {
        let worth = |tail: &Tail| Reverse((tail.end.lifetime.date().is_none(), tail.end.position));
        let mut by_worth: Vec<_> = self.names.iter().map(|(&producer, tail)| (worth(tail), producer)).collect();
        by_worth.sort_unstable();
        for (_, producer) in by_worth.iter().skip(capacity / SHARE_MIN) {
            self.names.remove(producer);
        }
        let mut tails: Vec<&mut Tail> = self.names.values_mut().collect();
        tails.sort_by_key(|tail| tail.checksums.len());
        self.weight = tails.len() * NAME_WEIGHT;
        for (sharers, tail) in (1..=tails.len()).rev().zip(tails) {
            tail.keep_last((capacity - self.weight) / sharers);
            tail.checksums.shrink_to(2 * tail.checksums.len());
            self.weight += tail.checksums.len();
        }
    }
}

impl Tail {
    fn tip(&self) -> Tip {
        Tip { position: self.end.position, writer_epoch: self.writer_epoch }
    }

    fn keep_last(&mut self, count: usize) {
        self.checksums.drain(..self.checksums.len().saturating_sub(count));
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use super::*;
    use crate::producers::Lifetime;

    const CAPACITY: usize = 4 * CHECKSUMS_PER_NAME_MAX;

    /// Each message's checksum is its seq plus `offset`.
    fn write(recent: &mut RecentChecksums, name: &str, seqs: RangeInclusive<u64>, offset: u128, position: u64) {
        let checksums = Vec::from_iter((seqs.start() - 1..=*seqs.end()).map(|seq| u128::from(seq) + offset));
        let (checksum, lifetime) = (u128::from(*seqs.end()) + offset, Lifetime::of(name, u32::MAX.into()));
        let end = Count { seq: *seqs.end(), checksum, position, lifetime };
        recent.extend(ProducerId::of(name), &checksums, (end, None), CAPACITY);
        let weight: usize = recent.names.values().map(|tail| NAME_WEIGHT + tail.checksums.len()).sum();
        assert!(recent.weight == weight && weight <= CAPACITY);
    }

    fn get(recent: &RecentChecksums, name: &str, seq: u64) -> Option<u128> {
        recent.get(ProducerId::of(name), seq).map(|(checksum, _)| checksum)
    }

    #[test]
    fn it_has_a_names_last_checksums_and_no_others() {
        let (recent, oldest) = (&mut RecentChecksums::default(), 9001 - CHECKSUMS_PER_NAME_MAX as u64);
        [1..=7000, 7001..=7001, 7002..=9000].into_iter().for_each(|seqs| write(recent, "p", seqs, 0, 1));
        assert!((0..9010).all(|seq| get(recent, "p", seq) == (oldest..=9000).contains(&seq).then_some(seq.into())));
    }

    #[test]
    fn a_run_that_does_not_follow_on_replaces_all() {
        for (seqs, offset) in [(6..=8, 100), (7..=8, 0), (4..=8, 100)] {
            let (recent, before) = (&mut RecentChecksums::default(), seqs.start() - 1);
            write(recent, "p", 1..=5, 0, 1);
            write(recent, "p", seqs, offset, 2);
            assert_eq!(
                [before - 1, before].map(|seq| get(recent, "p", seq)),
                [None, Some(u128::from(before) + offset)]
            );
        }
    }

    #[test]
    fn neither_busy_names_nor_dated_ones_displace_a_quiet_one() {
        let recent = &mut RecentChecksums::default();
        write(recent, "quiet", 1..=20, 0, 1);
        (2..20).for_each(|busy| write(recent, &format!("busy {busy}"), 1..=5000, 0, busy));
        (20..2000).for_each(|date| write(recent, &format!("run@{date:010}"), 1..=2, 0, date));
        assert!((0..=20).all(|seq| get(recent, "quiet", seq) == Some(seq.into())));
        assert_eq!([4990, 1000].map(|seq| get(recent, "busy 2", seq)), [Some(4990), None]);
        assert_eq!([20, 1999].map(|date| get(recent, &format!("run@{date:010}"), 1)), [None, Some(1)]);
    }
}

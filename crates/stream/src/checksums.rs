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
    /// The seq before each later run, and the position at which that ends. Only what can expire needs them.
    #[borsh(skip)]
    runs: VecDeque<(u64, u64)>,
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
            tail.runs.clear();
            tail.since = end.position;
        }
        let new = &checksums[checksums.len().saturating_sub(CHECKSUMS_PER_NAME_MAX)..];
        tail.keep_last(CHECKSUMS_PER_NAME_MAX - new.len());
        tail.checksums.extend(new);
        (tail.end, tail.writer_epoch) = (end, writer_epoch);
        tail.forget_runs();
        self.weight += tail.checksums.len();
        self.keep_within(capacity);
    }

    /// Follows [`RecentChecksums::extend`] by so many messages. These can then outlast the name's earlier ones.
    pub fn note_run(&mut self, producer: ProducerId, messages: u64) {
        if let Some(tail) = self.names.get_mut(&producer) {
            tail.runs.push_back((tail.end.seq - messages, tail.end.position));
            tail.forget_runs();
        }
    }

    /// Takes each name of `other` whose tip `is_true`, unless more is known of it here.
    pub fn merge(&mut self, other: RecentChecksums, is_true: impl Fn(Tip) -> bool, capacity: usize) {
        let worth = |tail: &Tail| (is_true(tail.tip()), tail.end.position, tail.checksums.len());
        for (producer, tail) in other.names.into_iter().filter(|(_, tail)| is_true(tail.tip())) {
            if self.names.get(&producer).is_none_or(|own| worth(own) < worth(&tail)) {
                self.names.insert(producer, tail);
            }
        }
        self.weigh();
        self.keep_within(capacity);
    }

    /// The runs follow all else, since format 6 has none.
    pub fn to_bytes(&self) -> Vec<u8> {
        scree_base::encode(&(self, Vec::from_iter(self.names.values().map(|tail| &tail.runs))))
    }

    pub fn from_bytes(mut bytes: &[u8]) -> Option<RecentChecksums> {
        let mut recent = RecentChecksums::deserialize(&mut bytes).ok()?;
        let runs: Vec<VecDeque<_>> = if bytes.is_empty() { Vec::new() } else { scree_base::decode(bytes).ok()? };
        recent.names.values_mut().zip(runs).for_each(|(tail, runs)| tail.runs = runs);
        Some(recent)
    }

    pub fn keep_within(&mut self, capacity: usize) {
        if self.weight > capacity || self.names.len() > capacity / SHARE_MIN {
            self.shrink_to(capacity / 4 * 3);
        }
    }

    /// Forgets each checksum that may be from up to `position`. Says whether there was any.
    pub fn forget_through(&mut self, position: u64) -> bool {
        let before = self.weight;
        self.names.retain(|_, tail| tail.forget_through(position));
        self.weigh();
        self.weight < before
    }

    fn weigh(&mut self) {
        self.weight = self.names.values().map(|tail| NAME_WEIGHT + tail.checksums.len()).sum();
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
            tail.forget_runs();
            tail.checksums.shrink_to(2 * tail.checksums.len());
            self.weight += tail.checksums.len();
        }
    }
}

impl Tail {
    fn tip(&self) -> Tip {
        Tip { position: self.end.position, writer_epoch: self.writer_epoch }
    }

    /// Of the runs that its oldest checksum has reached, only where the last one ends still counts.
    fn forget_runs(&mut self) {
        let oldest = (self.end.seq + 1).saturating_sub(self.checksums.len() as u64);
        while let Some((_, position)) = self.runs.pop_front_if(|(before, _)| *before <= oldest) {
            self.since = position;
        }
    }

    /// Says whether anything is left.
    fn forget_through(&mut self, position: u64) -> bool {
        if self.since > position {
            return true;
        }
        let Some(&(before, _)) = self.runs.iter().find(|(_, end)| *end > position) else { return false };
        self.keep_last(self.end.seq.saturating_sub(before) as usize + 1);
        self.forget_runs();
        true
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
    fn a_names_later_runs_outlast_its_earlier_ones_also_once_stored() {
        let recent = &mut RecentChecksums::default();
        for (seqs, position) in [(1..=2, 10), (3..=3, 20), (4..=6, 30)] {
            write(recent, "p", seqs.clone(), 0, position);
            recent.note_run(ProducerId::of("p"), seqs.count() as u64);
        }
        let mut of_format_6 = RecentChecksums::from_bytes(&scree_base::encode(&*recent)).unwrap();
        assert!(get(&of_format_6, "p", 1).is_some() && of_format_6.forget_through(10));
        let recent = &mut RecentChecksums::from_bytes(&recent.to_bytes()).unwrap();
        for (position, oldest) in [(9, 0), (10, 2), (19, 2), (25, 3), (30, 7)] {
            recent.forget_through(position);
            assert!((0..=6).all(|seq| get(recent, "p", seq).is_some() == (seq >= oldest)), "{position}");
        }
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

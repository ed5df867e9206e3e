//! Keeps a copy of the exclusions at the other end, so that their evidence outlasts a whole site.
//!
//! Each end chooses the newest cases of its list, and deletes none, so each case crosses while it is new. The sender passes
//! on new ones, and now and then a digest of its choice. Only if that differs does the receiver answer, and then each sends
//! what the other lacks. While the receiver has not shown that it has stored all, the sender asks instead. The receiver asks
//! after it has passed on cases of its own. Any note may be lost.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use scree_base::{Fingerprint, Instant, PublicKey, encode};
use scree_log::Archived;
use scree_mesh::Exclusion;
use scree_mesh::account::TERM_S_MAX;

use super::case_exchange::CaseId;
use super::casebook::{Case, Entry, decode_case};

/// The last so many against each key are chosen, whose terms take three weeks or more. So no flood of offences displaces
/// the evidence against another key.
const CASES_PER_KEY: usize = 32;
/// Beyond this many in all, each key gets fewer.
const CHOSEN_MAX: usize = 4096;
/// The far end may lie about the cases' times, and must not fill the disk by that. So only this many against a key are taken
/// from it in one start, and one more for each such gap. True terms soon take twice as long.
const TAKEN_PER_KEY_MAX: usize = 2 * CASES_PER_KEY;
const TAKEN_GAP_S: u64 = TERM_S_MAX / 2;
/// Some 20 KB.
const CASES_PER_NOTE: usize = 16;
/// Between digests. It doubles from the first to the second while nothing changes.
const DIGEST_GAP_MIN: Duration = Duration::from_secs(1);
const DIGEST_GAP_MAX: Duration = Duration::from_secs(600);
const QUESTION_GAP_MAX: Duration = Duration::from_secs(8);
/// Each new case puts off the question, so that a burst needs only one. Relays that offend in turn must not do so for ever.
const QUESTION_DELAY_MAX: Duration = Duration::from_secs(4);

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Note {
    Digest(Fingerprint),
    /// The author's choice. The receiver's asks for the sender's.
    Chosen(BTreeSet<CaseId>),
    /// As they are stored.
    Cases(Vec<Vec<u8>>),
    /// For the far end's choice.
    Question,
}

pub struct CaseMirror {
    is_sender: bool,
    root: PublicKey,
    keys: BTreeMap<[u8; 32], Offender>,
    chosen: BTreeMap<CaseId, Kept>,
    /// The first so many of this end's cases have all been heard of.
    count: usize,
    /// What the far end has chosen, or is taken to have.
    theirs: BTreeSet<CaseId>,
    /// What it has said that it has.
    copied: BTreeSet<CaseId>,
    /// Chosen, but it would refuse them, as those under another root key.
    unfit: BTreeSet<CaseId>,
    owes_choice: bool,
    digest_at: Instant,
    digest_gap: Duration,
    ask_by: Option<Instant>,
}

#[derive(Clone)]
struct Kept {
    place: Archived,
    /// It is not among the first so many.
    after_count: usize,
}

#[derive(Default)]
struct Offender {
    newest: BTreeMap<Order, Kept>,
    /// From the far end.
    taken: usize,
}

type Order = (Reverse<u64>, CaseId);

fn order_of(exclusion: &Exclusion) -> Order {
    (Reverse(exclusion.since_unix_s), CaseId::of(exclusion))
}

impl CaseMirror {
    pub fn new(is_sender: bool, root: PublicKey) -> CaseMirror {
        let (keys, chosen, count, theirs, copied, unfit, owes_choice, ask_by) = Default::default();
        let (digest_at, digest_gap) = (Instant::START, DIGEST_GAP_MIN);
        CaseMirror {
            is_sender,
            root,
            keys,
            chosen,
            count,
            theirs,
            copied,
            unfit,
            owes_choice,
            digest_at,
            digest_gap,
            ask_by,
        }
    }

    /// Once for each case.
    pub fn handle_stored(&mut self, now: Instant, entries: &[Entry]) {
        for (exclusion, place) in entries {
            let offender = self.keys.entry(exclusion.key.0).or_default();
            offender.newest.insert(order_of(exclusion), Kept { place: place.clone(), after_count: self.count });
            if offender.newest.len() > CASES_PER_KEY {
                offender.newest.pop_last();
            }
        }
        let ranked = self.keys.values().flat_map(|offender| offender.newest.iter().enumerate());
        let best = ranked.k_smallest_by_key(CHOSEN_MAX, |&(rank, (order, _))| (rank, *order));
        let chosen: BTreeMap<_, _> = best.map(|(_, (&(_, id), kept))| (id, kept.clone())).collect();
        if !chosen.keys().eq(self.chosen.keys()) {
            self.theirs.retain(|id| chosen.contains_key(id));
            self.chosen = chosen;
            self.compare_soon(now);
        }
    }

    /// Follows [`CaseMirror::handle_stored`] for at least the first `count` cases.
    pub fn handle_count(&mut self, count: usize) {
        self.count = count;
    }

    /// The far end may be another machine now. The digest will tell.
    pub fn handle_session(&mut self, now: Instant) {
        self.theirs = self.chosen.keys().copied().collect();
        self.copied.clear();
        self.compare_soon(now);
    }

    /// Of the first so many cases, the far end has said in this session that it has stored all that it can be given.
    pub fn copied_count(&self) -> usize {
        self.uncopied().map(|kept| kept.after_count).min().unwrap_or(self.count)
    }

    /// Returns the cases that are to be stored.
    pub fn handle_note(&mut self, now: Instant, note: Note) -> Vec<Case> {
        match note {
            Note::Digest(_) if self.is_sender => {}
            Note::Digest(digest) if digest == self.digest() => {
                (self.copied, self.ask_by) = (self.chosen.keys().copied().collect(), None);
            }
            Note::Digest(_) | Note::Question => {
                self.owes_choice = true;
                // No digest may ever match, and so show the receiver that its own have crossed.
                if !self.is_sender && !self.is_copied() {
                    self.ask_by.get_or_insert(now + QUESTION_GAP_MAX);
                }
            }
            Note::Chosen(theirs) => {
                self.owes_choice |= self.is_sender && theirs.iter().any(|id| !self.chosen.contains_key(id));
                (self.copied, self.theirs) = (theirs.clone(), theirs);
                self.ask_by = self.ask_by.filter(|_| !self.is_copied());
            }
            Note::Cases(cases) => {
                let cases = cases.iter().take(CASES_PER_NOTE).filter_map(|case| decode_case(case).ok());
                let cases = cases
                    .filter(|case| self.is_wanted(case) && self.is_proven(case) && self.take(now, case))
                    .collect_vec();
                self.theirs.extend(cases.iter().map(|(exclusion, _)| CaseId::of(exclusion)));
                self.copied.extend(cases.iter().map(|(exclusion, _)| CaseId::of(exclusion)));
                return cases;
            }
        }
        Vec::new()
    }

    pub fn has_note(&self, now: Instant) -> bool {
        self.owes_choice
            || self.owed().next().is_some()
            || self.is_sender && self.digest_at <= now
            || self.must_ask(now)
    }

    /// Reads the disk for the cases.
    pub fn poll_note(&mut self, now: Instant) -> Option<Note> {
        if !self.has_note(now) {
            return None;
        } else if std::mem::take(&mut self.owes_choice) {
            return Some(Note::Chosen(self.chosen.keys().copied().collect()));
        }
        let owed = self.owed().take(CASES_PER_NOTE).collect_vec();
        self.digest_at = now + self.digest_gap;
        if self.must_ask(now) || owed.is_empty() && !self.is_copied() {
            // The sender asks again in place of its digests.
            self.ask_by = (!self.is_sender).then(|| now + QUESTION_GAP_MAX);
            self.digest_gap = QUESTION_GAP_MAX.min(2 * self.digest_gap);
            return Some(Note::Question);
        } else if owed.is_empty() {
            self.digest_gap = DIGEST_GAP_MAX.min(2 * self.digest_gap);
            return Some(Note::Digest(self.digest()));
        }
        self.theirs.extend(&owed);
        self.ask_by.get_or_insert(now + QUESTION_DELAY_MAX);
        let cases = owed.into_iter().filter_map(|id| Some((id, self.chosen[&id].place.read().ok()?)));
        let (fit, unfit): (Vec<_>, Vec<_>) =
            cases.partition(|(_, it)| decode_case(it).is_ok_and(|it| self.is_proven(&it)));
        self.unfit.extend(unfit.into_iter().map(|(id, _)| id));
        Some(Note::Cases(fit.into_iter().map(|(_, case)| case).collect()))
    }

    fn is_copied(&self) -> bool {
        self.uncopied().next().is_none()
    }

    fn uncopied(&self) -> impl Iterator<Item = &Kept> {
        let is_lacking = |id| !self.copied.contains(id) && !self.unfit.contains(id);
        self.chosen.iter().filter(move |(id, _)| is_lacking(*id)).map(|(_, kept)| kept)
    }

    /// The receiver repeats its question, so on a slow path that must not go before its cases.
    fn must_ask(&self, now: Instant) -> bool {
        self.ask_by.is_some_and(|at| at <= now) && (self.is_sender || self.owed().next().is_none())
    }

    fn owed(&self) -> impl Iterator<Item = CaseId> {
        self.chosen.keys().copied().filter(|id| !self.theirs.contains(id))
    }

    fn compare_soon(&mut self, now: Instant) {
        (self.digest_at, self.digest_gap) = (now + DIGEST_GAP_MIN, DIGEST_GAP_MIN);
    }

    fn digest(&self) -> Fingerprint {
        Fingerprint::of_bytes(&encode(&self.chosen.keys().collect_vec()))
    }

    fn is_wanted(&self, (exclusion, _): &Case) -> bool {
        let order = order_of(exclusion);
        self.keys.get(&exclusion.key.0).is_none_or(|Offender { newest, .. }| {
            newest.range(..order).count() < CASES_PER_KEY && !newest.contains_key(&order)
        })
    }

    /// Says whether that key's allowance has room.
    fn take(&mut self, now: Instant, (exclusion, _): &Case) -> bool {
        let taken = &mut self.keys.entry(exclusion.key.0).or_default().taken;
        let has_room = *taken < TAKEN_PER_KEY_MAX + (now.since_start().as_secs() / TAKEN_GAP_S) as usize;
        *taken += usize::from(has_room);
        has_room
    }

    /// Not even the far end's key can frame a relay.
    fn is_proven(&self, (exclusion, evidence): &Case) -> bool {
        let charge = (exclusion.relay, exclusion.key, exclusion.offence_id);
        exclusion.until_unix_s.saturating_sub(exclusion.since_unix_s) <= TERM_S_MAX
            && evidence.verify(&self.root).is_ok_and(|it| (it.relay, it.key, it.offence_id()) == charge)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use scree_base::{Certificate, Incarnation, NodeId, SecretKey};
    use scree_log::SimDisk;
    use scree_mesh::account::{Ledger, Proof, Record, Tally};
    use scree_mesh::{Docket, Evidence};

    use super::super::casebook::{Casebook, VOLUME_CASES_MAX};
    use super::*;

    fn root() -> SecretKey {
        SecretKey::from_seed([99; 32])
    }

    fn offence(relay: u8, since_unix_s: u64) -> Case {
        let (node, key) = (NodeId::relay(relay.into()), SecretKey::from_seed([relay; 32]));
        let honest = Ledger::new(node, Incarnation::draw(&mut rand::rng())).record(root().public().signing);
        let record = key.sign(Record { taken: Tally { count: 1, ..Tally::EMPTY }, ..honest });
        let accused = root().sign(Certificate { node, keys: key.public() });
        let evidence = Evidence { accused, proof: Proof::Record(record.into()) };
        let verdict = evidence.verify(&root().public().signing).unwrap();
        (Docket::default().sentence(&verdict, since_unix_s).unwrap(), evidence)
    }

    struct End(CaseMirror, Casebook);

    impl End {
        fn new(is_sender: bool) -> End {
            let casebook = Casebook::open(Arc::new(SimDisk::default()), VOLUME_CASES_MAX, 0).unwrap();
            End(CaseMirror::new(is_sender, root().public().signing), casebook)
        }

        fn store(&mut self, now: Instant, cases: &[Case]) {
            if !cases.is_empty() {
                self.0.handle_stored(now, self.1.add(cases, 0).unwrap());
                self.0.handle_count(self.1.index().at_hand().count());
            }
        }

        fn counts(&self) -> Vec<usize> {
            let counts = self.1.index().at_hand().counts_by(|(exclusion, _)| exclusion.relay);
            counts.into_iter().sorted().map(|(_, count)| count).collect()
        }
    }

    /// For a day, from a new session on. Returns how many notes each end has sent.
    fn meet(ends: &mut [End; 2], mut is_lost: impl FnMut() -> bool) -> [usize; 2] {
        let mut notes = [0; 2];
        ends.iter_mut().for_each(|end| end.0.handle_session(Instant::START));
        for (second, from) in (0..86_400).step_by(20).cartesian_product([0, 1]) {
            let now = Instant::START + Duration::from_secs(second);
            if let Some(note) = ends[from].0.poll_note(now).inspect(|_| notes[from] += 1).filter(|_| !is_lost()) {
                let cases = ends[1 - from].0.handle_note(now, note);
                ends[1 - from].store(now, &cases);
            }
        }
        notes
    }

    #[test]
    fn the_receiver_knows_whether_its_cases_have_crossed_in_each_session() {
        let mut ends = [true, false].map(End::new);
        ends[0].store(Instant::START, &[offence(0, 1)]);
        ends[1].store(Instant::START, &[offence(1, 1)]);
        for (is_cut, copied) in [(true, 0), (false, 2), (true, 0), (false, 2)] {
            meet(&mut ends, || is_cut);
            assert_eq!(ends[1].0.copied_count(), copied);
        }
    }

    #[test]
    fn either_end_gets_back_the_last_cases_against_each_key_whatever_notes_are_lost() {
        let flood = (0..100).map(|time| offence(0, time)).chain([offence(1, 100)]).collect_vec();
        for seed in 0..4 {
            let (mut ends, mut rng) = ([true, false].map(End::new), StdRng::seed_from_u64(seed));
            ends[0].store(Instant::START, &flood);
            meet(&mut ends, || rng.random_ratio(1, 3));
            assert_eq!(ends.each_ref().map(End::counts), [[100, 1], [CASES_PER_KEY, 1]]);
            ends[0] = End::new(true);
            ends[0].store(Instant::START, &[offence(2, 200)]);
            meet(&mut ends, || rng.random_ratio(1, 3));
            assert_eq!(ends.each_ref().map(End::counts), [[CASES_PER_KEY, 1, 1]; 2]);
            assert!(matches!(meet(&mut ends, || false), [..200, 1]));
        }
    }

    #[test]
    fn a_case_counts_as_copied_only_once_the_receiver_has_said_that_it_has_stored_it() {
        let mut ends = [true, false].map(End::new);
        ends[0].store(Instant::START, &[offence(0, 0)]);
        let mut notes = 0;
        meet(&mut ends, || (notes += 1, notes > 3).1);
        assert_eq!((ends[1].counts(), ends[0].0.is_copied()), (vec![1], false));
        meet(&mut ends, || false);
        assert!(ends[0].0.is_copied());
        ends[0].store(Instant::START, &[offence(1, 0)]);
        assert!(!ends[0].0.is_copied());
    }

    /// Each relay offends once, and no note is lost or late.
    #[test]
    fn relays_that_offend_in_turn_do_not_hold_up_a_drain() {
        for looks_apart in [1, 3] {
            let mut ends = [true, false].map(End::new);
            for (relay, look) in (0..100).cartesian_product(0..looks_apart) {
                let now = Instant::START + Duration::from_millis(250) * (looks_apart * u32::from(relay) + look);
                if look == 0 {
                    ends[0].store(now, &[offence(relay, now.since_start().as_secs())]);
                }
                for from in [0, 1] {
                    let cases = ends[from].0.poll_note(now).map(|note| ends[1 - from].0.handle_note(now, note));
                    ends[1 - from].store(now, &cases.unwrap_or_default());
                }
                let listed_5_s_ago = usize::from(relay).saturating_sub(20 / looks_apart as usize);
                assert!((listed_5_s_ago..=ends[1].counts().len()).contains(&ends[0].0.copied_count()), "{relay}");
            }
        }
    }

    #[test]
    fn a_case_of_the_receivers_does_not_wait_for_the_senders_next_digest() {
        let mut ends = [true, false].map(End::new);
        meet(&mut ends, || false);
        let (begin, mut notes) = (Instant::START + (ends[0].0.digest_at.since_start() - Duration::from_secs(100)), 0);
        ends[1].store(begin, &[offence(0, 0)]);
        for (second, from) in (0..60).cartesian_product([0, 1]) {
            let now = begin + Duration::from_secs(second);
            if let Some(note) = ends[from].0.poll_note(now).filter(|_| (notes += 1, notes > 2).1) {
                let cases = ends[1 - from].0.handle_note(now, note);
                ends[1 - from].store(now, &cases);
            }
        }
        assert_eq!((ends[0].counts(), ends[1].0.ask_by), (vec![1], None));
    }

    #[test]
    fn a_case_that_is_lost_on_the_way_is_not_covered_by_later_ones() {
        let mut ends = [true, false].map(End::new);
        let cases = [0, 1, 2].map(|relay| offence(relay, 0));
        cases.chunks(1).for_each(|case| ends[0].store(Instant::START, case));
        ends[0].0.handle_note(Instant::START, Note::Chosen([0, 2].map(|it| CaseId::of(&cases[it].0)).into()));
        assert_eq!(ends[0].0.copied_count(), 1);
        ends[0].0.handle_session(Instant::START);
        assert_eq!(ends[0].0.copied_count(), 0);
    }

    #[test]
    fn each_case_of_a_relay_that_offends_for_a_year_crosses() {
        let (mut ends, mut since_s) = ([true, false].map(End::new), 0);
        for count in 0..365 {
            let now = Instant::START + Duration::from_secs(since_s);
            ends[0].store(now, &[offence(0, since_s)]);
            let cases = ends[0].0.poll_note(now).map(|note| ends[1].0.handle_note(now, note)).unwrap_or_default();
            ends[1].store(now, &cases);
            since_s += TERM_S_MAX.min(30 << count.min(32));
        }
        assert_eq!(ends[1].0.keys.values().map(|it| it.taken).sum::<usize>(), 365);
    }

    #[test]
    fn a_far_end_that_lies_frames_nobody_and_fills_no_disk() {
        let (mut end, (exclusion, evidence)) = (End::new(true), offence(0, 1000));
        let mut tell = |case: Case| {
            let cases = end.0.handle_note(Instant::START, Note::Cases(vec![encode(&case)]));
            end.store(Instant::START, &cases);
            cases.len()
        };
        assert_eq!(tell((offence(1, 1000).0, evidence.clone())), 0);
        assert_eq!(tell((Exclusion { until_unix_s: u64::MAX, ..exclusion }, evidence.clone())), 0);
        let later = (0..1000).map(|since_unix_s| Exclusion { since_unix_s, ..exclusion });
        assert_eq!(later.map(|it| tell((it, evidence.clone()))).sum::<usize>(), TAKEN_PER_KEY_MAX);
    }
}

//! A second casebook, in the anchor. Nothing can make evidence again, and the far end's copy is bounded.

use std::collections::HashSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use itertools::Itertools;
use scree_log::Disk;
use scree_node::expiry::unix_s;

use super::case_exchange::CaseId;
use super::casebook::{Case, Casebook, Entry, Index, VOLUME_CASES_MAX, decode_case};

/// Its failures hold up nothing. It makes up for them at the next case or start.
pub struct SpareCasebook {
    anchor: Arc<dyn Disk>,
    /// The adversary decides how many cases there are, and must not fill the anchor's disk with them.
    has_room: Box<dyn Fn() -> bool + Send>,
    /// While it has every case.
    whole: Option<Casebook>,
}

impl SpareCasebook {
    /// Gives each of the two what only the other has.
    pub fn open(anchor: Arc<dyn Disk>, has_room: Box<dyn Fn() -> bool + Send>, main: &mut Casebook) -> SpareCasebook {
        let mut exchange = || {
            let mut spare = open_or_begin(&anchor)?;
            let at_hand = |it: &Casebook| HashSet::<CaseId>::from_iter(it.index().at_hand().map(id));
            if at_hand(&spare) != at_hand(main) {
                copy_missing(spare.index(), main, &|| true)?;
                copy_missing(main.index(), &mut spare, &has_room)?;
            }
            Ok(spare)
        };
        SpareCasebook { whole: exchange().inspect_err(warn).ok(), anchor, has_room }
    }

    /// `main` has the cases already.
    pub fn add(&mut self, cases: &[Case], main: &Index) {
        let (was_whole, whole) = (self.whole.is_some(), self.whole.take());
        let add = |()| match whole {
            Some(mut spare) => spare.add(cases, unix_s()).map(drop).map(|()| spare),
            None => open_or_begin(&self.anchor)
                .and_then(|mut spare| copy_missing(main, &mut spare, &self.has_room).map(|()| spare)),
        };
        let added = check_room(&self.has_room).and_then(add);
        self.whole = added.inspect_err(|error| _ = was_whole.then(|| warn(error))).ok();
    }

    pub fn index(&self) -> Option<&Index> {
        self.whole.as_ref().map(Casebook::index)
    }
}

/// Damaged files are set aside, since they may have cases that the data folder lacks.
fn open_or_begin(anchor: &Arc<dyn Disk>) -> io::Result<Casebook> {
    let open = || Casebook::open(anchor.clone(), VOLUME_CASES_MAX, unix_s());
    match open() {
        Err(error) if error.kind() == ErrorKind::InvalidData => {
            tracing::warn!("the anchor's {error}, and are set aside");
            let mut files = anchor.list()?.into_iter().filter(|name| name.starts_with("exclusions"));
            files.try_for_each(|name| anchor.rename(&name, &format!("damaged-{name}"))).and_then(|()| open())
        }
        opened => opened,
    }
}

pub fn copy_missing(from: &Index, to: &mut Casebook, has_room: &dyn Fn() -> bool) -> io::Result<()> {
    for_missing(from, &to.index().clone(), |cases| {
        check_room(has_room).and_then(|()| to.add(&cases, unix_s()).map(drop))
    })
}

/// Shows the cases that only `from` has, a volume at a time. Reads every volume of both.
pub fn for_missing(from: &Index, other: &Index, mut take: impl FnMut(Vec<Case>) -> io::Result<()>) -> io::Result<()> {
    let entries = (0..other.volumes()).map(|number| other.volume(number)).flatten_ok();
    let mut known: HashSet<_> = entries.map_ok(|entry| id(&entry)).try_collect()?;
    for number in 0..from.volumes() {
        let missing = from.volume(number)?.into_iter().filter(|entry| known.insert(id(entry)));
        let cases: Vec<_> = missing.map(|(_, place)| decode_case(&place.read()?)).try_collect()?;
        if !cases.is_empty() {
            take(cases)?;
        }
    }
    Ok(())
}

fn check_room(has_room: &dyn Fn() -> bool) -> io::Result<()> {
    if has_room() { Ok(()) } else { Err(ErrorKind::StorageFull.into()) }
}

fn id((exclusion, _): &Entry) -> CaseId {
    CaseId::of(exclusion)
}

fn warn(error: &io::Error) {
    tracing::warn!("cannot copy the exclusions between the data folder and the anchor: {error}");
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use scree_log::SimDisk;

    use super::*;
    use crate::site::casebook::tests::{case, starts};

    #[test]
    fn a_damaged_one_is_made_again() {
        let empty = || Casebook::open(Arc::new(SimDisk::default()), 2, 0).unwrap();
        let (anchor, mut main, mut refilled) = (Arc::new(SimDisk::default()), empty(), empty());
        let open = |main: &mut Casebook| SpareCasebook::open(anchor.clone(), Box::new(|| true), main);
        main.add(&[case(7, 1)], 7).unwrap();
        open(&mut main);
        for name in ["exclusions.0", "exclusions.1"] {
            anchor.open(name).unwrap().write_at(50, &[7; 50]).unwrap();
        }
        open(&mut main);
        open(&mut refilled);
        assert_eq!(starts(refilled.index().at_hand()), [7]);
    }

    #[test]
    fn an_anchor_without_room_takes_nothing_and_catches_up_later() {
        let empty = || Casebook::open(Arc::new(SimDisk::default()), 2, 0).unwrap();
        let (anchor, has_room, mut main) = (Arc::new(SimDisk::default()), Arc::new(AtomicBool::new(true)), empty());
        let open = |main: &mut Casebook| {
            let has_room = has_room.clone();
            SpareCasebook::open(anchor.clone(), Box::new(move || has_room.load(Relaxed)), main)
        };
        let (mut spare, mut kept) = (open(&mut main), 0);
        for now in 0..12 {
            has_room.store(!(2..9).contains(&now), Relaxed);
            let cases = [case(now, 1)];
            main.add(&cases, now).unwrap();
            spare.add(&cases, main.index());
            kept = if has_room.load(Relaxed) { now } else { kept };

            let mut refilled = empty();
            open(&mut refilled);
            assert_eq!(starts(refilled.index().at_hand()), (0..=kept).collect_vec());
        }
    }
}

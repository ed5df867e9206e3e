//! What `scree salvage --submit` does, on simulated disks.

use std::convert::Infallible;
use std::sync::Arc;

use scree_log::{Disk, SimDisk};
use scree_stream::salvage::{Attempt, Fate, Offer, Reply, Salvage, Strand};
use scree_stream::{Leftovers, Sender, Store};

pub struct Salvager(Salvage);

impl Salvager {
    /// Of the files that a cut has left there.
    pub fn of_set_aside(disk: &SimDisk) -> Salvager {
        let mut leftovers = Leftovers::default();
        for name in disk.list().expect("the disk is sound").iter().filter(|name| name.ends_with(".aside")) {
            leftovers.add_file(disk, name).expect("the disk is sound");
        }
        Salvager(Salvage::of(&mut leftovers))
    }

    /// Of data folders and anchors.
    pub fn of_folders(disks: &[&SimDisk]) -> Salvager {
        let mut leftovers = Leftovers::default();
        for disk in disks {
            leftovers.add_folder(Arc::new(disk.snapshot())).expect("the disk is sound");
        }
        Salvager(Salvage::of(&mut leftovers))
    }

    /// Says whether every fate is final.
    pub fn step(&mut self, sender: &mut Sender, store: &Store) -> bool {
        let mut exchange =
            |offers: &[Offer]| Ok::<_, Infallible>(offers.iter().map(|offer| answer(offer, sender, store)).collect());
        let Ok(()) = self.0.ask(&mut exchange).and_then(|()| self.0.submit(&mut exchange));
        !self.0.strands.iter().any(Strand::is_open)
    }

    pub fn fates_of(&self, producer: &str) -> Vec<Fate> {
        self.0.strands.iter().filter(|it| it.producer() == producer).map(|it| it.fate.clone()).collect()
    }
}

fn answer(offer: &Offer, sender: &mut Sender, store: &Store) -> Reply {
    let mut attempt = Attempt::new(offer.clone());
    let mut step = || attempt.poll(sender).or_else(|| attempt.look_up(store).ok().and(None));
    (0..1000).find_map(|_| step()).unwrap_or(Reply::Later("it waits for a backfill".to_owned()))
}

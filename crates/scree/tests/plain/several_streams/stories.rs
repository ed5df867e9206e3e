//! Each fault of a single disk, played on each stream at each site, with every stream on volumes of its own. The other
//! streams are judged meanwhile, and all of them afterwards. So each is also judged beside that fault of `main`.

use std::fs;

use super::isolation::give_own_volumes;
use super::opening::exchange;
use super::{STREAMS, read, running, save};
use crate::mesh::{Mesh, wait_until};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Emptied,
    Restored,
    DeadForAWhile,
    DeadAndReplaced,
    AnchorDeadForAWhile,
}

struct Story {
    mesh: Mesh,
    /// How many messages each stream has saved.
    saved: [u64; 3],
}

impl Story {
    fn play(struck: &str, site: &'static str) {
        let mut story = Story { mesh: running(), saved: [1; 3] };
        for site in ["sender", "receiver"] {
            story.mesh.kill(site);
            give_own_volumes(&story.mesh, site);
            story.mesh.start(site);
        }
        use Fault::*;
        for fault in [Emptied, Restored, DeadForAWhile, DeadAndReplaced, AnchorDeadForAWhile] {
            println!("{fault:?}");
            story.strike(struck, site, fault);
            story.demand_service(|_| true);
            wait_until("both sites are well", || story.is_well("sender") && story.is_well("receiver"));
        }
    }

    fn strike(&mut self, struck: &str, site: &'static str, fault: Fault) {
        let kind = if matches!(fault, Fault::AnchorDeadForAWhile) { "config.anchor" } else { "data" };
        let folder = if struck == "main" { format!("{site}/{kind}") } else { format!("{site}/{struck}.{kind}") };
        let other = format!("{fault:?}");
        self.mesh.kill(site);
        match fault {
            Fault::Emptied => fs::create_dir(self.mesh.path(&other)).unwrap(),
            Fault::Restored => {
                self.mesh.copy_folder(&self.mesh.path(&folder), &self.mesh.path(&other));
                self.mesh.start(site);
                self.demand_service(|_| true);
                self.mesh.kill(site);
            }
            _ => fs::write(self.mesh.path(&other), "no folder").unwrap(),
        }
        exchange(&self.mesh, &folder, &other);
        self.mesh.start(site);
        if matches!(fault, Fault::Emptied | Fault::Restored) {
            return;
        }
        self.demand_service(|name| name != struck);
        assert!(!self.is_well(site));
        if matches!(fault, Fault::DeadAndReplaced) {
            fs::remove_dir_all(self.mesh.path(&other)).and_then(|()| fs::create_dir(self.mesh.path(&other))).unwrap();
        }
        exchange(&self.mesh, &folder, &other);
        if struck == "main" {
            wait_until("it starts again", || self.mesh.log(site).matches("serving").count() == 2);
        }
    }

    /// Each of those streams saves one more message, and gives a reader all that it has ever saved.
    fn demand_service(&mut self, is_due: impl Fn(&str) -> bool) {
        for ((name, from, to), saved) in STREAMS.into_iter().zip(&mut self.saved).filter(|(it, _)| is_due(it.0)) {
            *saved += 1;
            save(&self.mesh, from, name, *saved);
            let all = Vec::from_iter((1..=*saved).map(|seq| format!("{name} {seq}")));
            wait_until(&format!("{name} is read whole"), || read(&self.mesh, to, name).is_ok_and(|it| it == all));
        }
    }

    fn is_well(&self, site: &str) -> bool {
        self.mesh.run(&format!("status {}", self.mesh.at(&[site])), "").status.success()
    }
}

#[test]
fn main_at_its_sender() {
    Story::play("main", "sender");
}

#[test]
fn main_at_its_receiver() {
    Story::play("main", "receiver");
}

#[test]
fn a_forward_stream_at_its_sender() {
    Story::play("history", "sender");
}

#[test]
fn a_forward_stream_at_its_receiver() {
    Story::play("history", "receiver");
}

#[test]
fn a_reverse_stream_at_its_sender() {
    Story::play("results", "receiver");
}

#[test]
fn a_reverse_stream_at_its_receiver() {
    Story::play("results", "sender");
}

//! Plays a story that was written for `main` on a stream beside it, with the same dice.

use std::env;
use std::process::Command;

use rand::SeedableRng;
use scree_base::{NodeId, Verified};
use scree_stream::{Declaration, Settings};

use crate::{Dice, root};

/// Names the site that sends the stream.
const VARIABLE: &str = "SCREE_TRIAL_STREAM_FROM";

/// Each machine and each checker is given these, so a story may make settings of its own.
pub fn apply(settings: &Settings) -> Settings {
    Settings { declaration: settings.declaration.clone().or_else(declaration), ..settings.clone() }
}

/// Takes the place of `main` in every world of this process, if the switch is set.
pub fn declaration() -> Option<Verified<Declaration>> {
    let from = env::var(VARIABLE).ok()?.parse().expect("it names a site");
    Some(root::sign(Declaration::draw("further", from, &mut Dice::seed_from_u64(0)).expect("it names a site")))
}

/// Runs this program's tests again with the switch set, apart from those whose names have any of `skipped`.
pub fn play_all_from(site: NodeId, skipped: &[&str]) {
    let mut command = Command::new(env::current_exe().expect("a test has a program"));
    command.env(VARIABLE, site.to_string()).args(["--quiet", "--test-threads", "2"]);
    let output = command.args(skipped.iter().flat_map(|name| ["--skip", name])).output().expect("it can run");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

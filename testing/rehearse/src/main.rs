//! `scree-rehearse`. It is a program of its own, so that `scree` holds no attack code. It opens no socket.
#![forbid(unsafe_code)]

mod options;
mod scene;

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use itertools::Itertools;
use rayon::prelude::*;
use scree_node::process::printable;
use scree_sim::Figures;

use crate::options::Options;
use crate::scene::Stage;

/// As for a mistake on the command line.
const BAD_INPUT: u8 = 2;

fn main() -> ExitCode {
    match rehearse(&Options::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("{}", format!("scree-rehearse: {error:#}").lines().map(printable).join("\n"));
            ExitCode::from(BAD_INPUT)
        }
    }
}

/// Returns whether every scene kept up.
fn rehearse(options: &Options) -> Result<bool> {
    let (stage, mut out) = (Stage::new(options)?, io::stdout());
    writeln!(out, "{}\n", stage.describe())?;
    scree_sim::use_cheap_signatures();
    let scenes = stage.scenes();
    let outcomes: Vec<Figures> = scenes.par_iter().map(|scene| stage.play(scene)).collect();

    writeln!(out, "{:<44}{:>10}{:>10}{:>10}{:>10}{:>10}", "", "saved/s", "median", "p99", "longest", "unsaved")?;
    for (scene, it) in scenes.iter().zip(&outcomes) {
        let waits = [it.wait_p50_ms, it.wait_p99_ms, it.wait_max_ms].map(|ms| format!("{ms:>7.0} ms")).concat();
        writeln!(out, "{:<44}{:>10.0}{waits}{:>10}", scene.name, it.saved_per_s, it.messages_unsaved)?;
        it.violations.iter().try_for_each(|violation| writeln!(out, "  a promise broke: {violation}"))?;
    }
    let keeps_up = |it: &Figures| it.messages_unsaved == 0 && it.violations.is_empty();
    let slowest = scenes.iter().zip(&outcomes).max_by(|one, other| one.1.wait_p99_ms.total_cmp(&other.1.wait_p99_ms));
    let (scene, worst) = slowest.expect("the calm scene is always played");
    let is_good = outcomes.iter().all(keeps_up);
    match is_good {
        true => writeln!(out, "\nAll was saved. The worst p99 was {:.0} ms ({}).", worst.wait_p99_ms, scene.name)?,
        false => {
            writeln!(out, "\nThe stream did not keep up. What is unsaved had waited so long when the scene ended.")?
        }
    }
    writeln!(out, "This is simulated, without disks or CPU time, and a real attacker may do worse.")?;
    Ok(is_good)
}

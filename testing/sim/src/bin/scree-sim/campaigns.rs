//! The long runs, spread over all cores.

use clap::Args;
use rayon::prelude::*;
use scree_faults::Members;
use scree_sim::Ends;
use scree_sim::campaign::{self, Pursuit, Trial};

#[derive(Args)]
pub struct Chaos {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 2000)]
    seeds: u64,
    // It gains the time of the other storms, which was not measured. It is off because those find other bugs; turn it
    // on after a change to a layer or its turns. See journal/bugs/t3-other-seeds.md.
    /// Plays only the storms whose gang aims at the two layers. Otherwise each seed is played with and without that
    #[arg(long)]
    aimed: bool,
    /// Of each end: 1, 3 or 5
    #[arg(long, default_value = "1")]
    pub members: Members,
    // Both gain a check of streams beside `main`. They are off so that a seed keeps its run; turn them on after a change
    // to the carrier or to the roles. See journal/several-streams.md.
    /// Plays whole endpoints with one stream that goes from the receiver to the sender
    #[arg(long)]
    pub reversed: bool,
    /// Plays whole single ends with main, a live stream that goes back, and a bulk stream
    #[arg(long, conflicts_with_all = ["reversed", "members"])]
    pub three_streams: bool,
}

#[derive(Args)]
pub struct Droppers {
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    one_in: u32,
    #[arg(long, default_value_t = 600.0)]
    seconds: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Chaos {
    /// Returns whether all promises held.
    pub fn play<E: Ends>(&self) -> bool {
        let general_held =
            self.aimed || self.play_with("general", |seed| campaign::group_chaos::<E>(seed, self.members, false));
        self.play_with("aimed", |seed| campaign::group_chaos::<E>(seed, self.members, true)) && general_held
    }

    fn play_with(&self, attacks: &str, storm: impl Fn(u64) -> Trial + Sync) -> bool {
        println!("With {attacks} attacks:");
        let play = |seed| {
            let trial = storm(seed);
            trial.figures.violations.iter().for_each(|violation| println!("seed {seed}: {violation}"));
            (seed, trial)
        };
        let mut trials: Vec<_> = (self.first_seed..self.first_seed + self.seeds).into_par_iter().map(play).collect();
        let total = |count: fn(&Trial) -> u64| trials.iter().map(|(_, trial)| count(trial)).sum::<u64>();
        let failed = total(|trial| u64::from(!trial.figures.violations.is_empty()));
        println!(
            "{} seeds, {failed} failed: {} faults, {} messages, {} relays corrupted, {} exclusions verified",
            self.seeds,
            total(|trial| trial.faults.into()),
            total(|trial| trial.figures.messages_due),
            total(|trial| trial.figures.relays_corrupted as u64),
            total(|trial| trial.figures.exclusions as u64),
        );
        trials.sort_by(|a, b| a.1.drain_s.total_cmp(&b.1.drain_s));
        for percent in [50, 90, 99, 100] {
            if let Some((seed, trial)) = trials.get((trials.len() * percent).saturating_sub(1) / 100) {
                println!("{percent}% finished within {:.2} s of having a path (seed {seed})", trial.drain_s);
            }
        }
        failed == 0
    }
}

impl Droppers {
    /// Returns whether all promises held.
    pub fn play(&self) -> bool {
        let pursue = |&attack| (attack, campaign::pursue(&[attack], self.seed, self.seconds));
        let pursuits: Vec<_> = campaign::droppers(self.one_in).par_iter().map(pursue).collect();
        println!("| kind | lost until avoided | lost until excluded | lost a minute | wait p99, ms |");
        println!("|---|---|---|---|---|");
        let count = |lost: Option<u64>| lost.map_or("never".to_owned(), |lost| lost.to_string());
        for (attack, Pursuit { lost_until_avoided, lost_until_excluded, lost, figures }) in &pursuits {
            let (avoided, excluded) = (count(*lost_until_avoided), count(*lost_until_excluded));
            let rate = *lost as f64 * 60.0 / self.seconds;
            println!("| `{}` | {avoided} | {excluded} | {rate:.1} | {:.0} |", attack.kind(), figures.wait_p99_ms);
            figures.violations.iter().for_each(|violation| eprintln!("{}: {violation}", attack.kind()));
        }
        pursuits
            .iter()
            .all(|(_, pursuit)| pursuit.lost_until_avoided.is_some() && pursuit.figures.violations.is_empty())
    }
}

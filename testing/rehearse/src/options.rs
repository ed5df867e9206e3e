//! The command line.

use clap::{Parser, value_parser};

const DELAY_MS_MAX: f64 = 1000.0;

/// Plays the mesh that `scree plan` proposes for an inventory on a virtual clock, and prints its rate and waits
#[derive(Parser)]
#[command(
    name = "scree-rehearse",
    version,
    after_help = "Exits 0 if all was saved in every scene, 1 if not, and 2 on bad input."
)]
pub struct Options {
    #[command(flatten)]
    pub proposal: scree::Proposal,
    /// A provider, a region or a relay that turns hostile. Repeat it for more
    #[arg(long, value_name = "NAME")]
    pub corrupt: Vec<String>,
    /// Likewise one that loses all its links
    #[arg(long, value_name = "NAME")]
    pub dark: Vec<String>,
    /// Messages a second
    #[arg(long, default_value_t = 40_000, value_parser = value_parser!(u32).range(1..=500_000))]
    pub rate: u32,
    /// Of each message
    #[arg(long, default_value_t = 1024, value_parser = value_parser!(u32).range(1..=65_536))]
    pub bytes: u32,
    /// Of each scene, from the moment that the faults strike
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u32).range(1..=600))]
    pub seconds: u32,
    /// One way, of a link between two regions or to an end without one. Within a region it is 1 ms
    #[arg(long, value_name = "MS", default_value_t = 10.0, value_parser = delay_ms)]
    pub delay_ms: f64,
    /// The same for two particular regions, such as west,east,35. Repeat it for more
    #[arg(long, value_name = "REGION,REGION,MS", value_parser = distance)]
    pub between: Vec<Distance>,
    /// Each relay's access line. Without it, lines have no limit
    #[arg(long, value_name = "MBIT", value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub line_mbit_s: Option<u32>,
    /// The same seed gives the same figures
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Clone)]
pub struct Distance {
    pub regions: [String; 2],
    pub delay_ms: f64,
}

fn delay_ms(text: &str) -> Result<f64, String> {
    let ms = text.trim().parse().ok().filter(|ms| (0.0..=DELAY_MS_MAX).contains(ms));
    ms.ok_or_else(|| format!("a delay is a number of milliseconds from 0 to {DELAY_MS_MAX}"))
}

fn distance(text: &str) -> Result<Distance, String> {
    let [one, other, ms] = text.split(',').collect::<Vec<_>>()[..] else {
        return Err("give two regions and a delay, such as west,east,35".to_owned());
    };
    Ok(Distance { regions: [one, other].map(str::to_owned), delay_ms: delay_ms(ms)? })
}

//! Converts between a target's corpus file and a folder with one file for each input, as libFuzzer wants it.

use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use scree_fuzz::Target;

#[derive(Parser)]
struct Arguments {
    direction: Direction,
    target: String,
    folder: PathBuf,
}

#[derive(Clone, Copy, ValueEnum)]
enum Direction {
    Pack,
    Unpack,
}

fn main() -> Result<()> {
    let Arguments { direction, target, folder } = Arguments::parse();
    let target = Target::named(&target).with_context(|| format!("there is no target {target}"))?;
    match direction {
        Direction::Pack => {
            target.keep(fs::read_dir(folder)?.map(|entry| fs::read(entry?.path())).collect::<io::Result<_>>()?)?;
        }
        Direction::Unpack => {
            fs::create_dir_all(&folder)?;
            for (index, input) in target.corpus()?.into_iter().enumerate() {
                fs::write(folder.join(index.to_string()), input)?;
            }
        }
    }
    Ok(())
}

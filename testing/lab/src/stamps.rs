//! Writes this process's [stamps](scree_base::stamp) to a file of its own, for `bench/stages`.

use std::fmt::Arguments;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::OnceLock;

use anyhow::{Context, Result};
use scree_base::STAMP_SINK;

use crate::clock;

static FILE: OnceLock<File> = OnceLock::new();

/// All nodes inherit the variable from whatever started the lab.
pub fn write_if_asked(name: &str) -> Result<()> {
    // It gains the wait by stages. It is off because each stamp is a system call; bench/stages turns it on. See
    // journal/where-the-time-goes.md.
    let Some(folder) = std::env::var_os("SCREE_LAB_STAMPS") else { return Ok(()) };
    let path = Path::new(&folder).join(name);
    let file = File::options().create(true).append(true).open(&path);
    let file = file.with_context(|| format!("cannot write {}", path.display()))?;
    FILE.get_or_init(|| file);
    STAMP_SINK.get_or_init(|| write);
    Ok(())
}

/// Unbuffered, since nodes end by being killed.
fn write(stamp: Arguments) {
    let line = format!("{} {stamp}\n", clock::now().as_micros());
    FILE.get().map(|mut file| file.write_all(line.as_bytes()));
}

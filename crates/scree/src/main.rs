//! The `scree` command.

mod cli;

use std::process::ExitCode;

use clap::Parser;
use itertools::Itertools;
use scree_node::process::{last_words, printable};

fn main() -> ExitCode {
    match cli::Command::parse().run() {
        Ok(code) => code,
        Err(error) => {
            // It may quote a file or its name.
            last_words(&format!("scree: {error:#}").lines().map(printable).join("\n"));
            ExitCode::FAILURE
        }
    }
}

//! The `scree` command.
#![forbid(unsafe_code)]

mod cli;

use std::process::ExitCode;

use clap::Parser;

fn main() -> ExitCode {
    match cli::Command::parse().run() {
        Ok(code) => code,
        Err(error) => {
            scree_node::process::last_words(&format!("scree: {error:#}"));
            ExitCode::FAILURE
        }
    }
}

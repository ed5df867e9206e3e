//! A fresh start that needs no supervisor.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::Error;

use crate::running_config;

/// Ends as by a kill, and runs the same command in the same process. Returns only if that fails.
pub fn start_again() -> Error {
    start_again_with(&[])
}

pub(super) fn start_again_with(variables: &[(&str, &str)]) -> Error {
    super::log::flush();
    // A program whose file has been replaced has only that name left.
    let program = env::current_exe().ok().filter(|path| path.exists()).unwrap_or_else(|| "/proc/self/exe".into());
    let mut command = Command::new(program);
    command.args(env::args_os().skip(1)).env(running_config::VARIABLE, running_config::text());
    let failure = command.envs(variables.iter().copied()).exec();
    Error::new(failure).context("cannot start again")
}

//! `scree backup`

mod copy;

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use scree_node::{Config, folder, output};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("task").required(true)))]
pub struct Backup {
    /// The config.toml of an endpoint on this machine, which may keep running. A group needs only one member's backup
    #[arg(long, group = "task")]
    config: Option<PathBuf>,
    // It gains a check of an earlier backup. It is off because each new one is checked anyway. Turn it on before a
    // restore, or to find rot in good time. See journal/backups.md.
    /// Read all of an earlier backup, and fail unless it is whole
    #[arg(long, group = "task")]
    verify: bool,
    /// The backup's folder. For a new backup it must be new or empty
    folder: PathBuf,
}

impl Backup {
    pub fn run(self) -> Result<()> {
        self.config.iter().try_for_each(|config| take(&Config::load(config)?, &self.folder))?;
        let found =
            copy::verify(&self.folder).with_context(|| format!("{} is no sound backup", self.folder.display()))?;
        let what = format!("{} has the stream {}", self.folder.display(), found.stream);
        ensure!(
            found.lacked.is_empty(),
            "{what}, but lacks positions {} of {}. The rest can be restored",
            found.lacked.iter().take(10).join(", "),
            found.span
        );
        if let Some(name) = found.flawed_file() {
            bail!("{what}, but {name} has rotted. Its parity still makes up for that, so all can be restored");
        }
        match found.span.is_empty() {
            true => outln!("{what}, with no message after position {}.", found.span.last),
            false => outln!("{what}, whole at positions {}.", found.span),
        }
    }
}

fn take(config: &Config, target: &Path) -> Result<()> {
    let endpoint = config.endpoint()?;
    ensure!(folder::list(target)?.is_empty(), "{} is not empty; give each backup a new folder", target.display());
    let data = endpoint.data.canonicalize().with_context(|| format!("cannot read {}", endpoint.data.display()))?;
    let nearest = std::path::absolute(target)?.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
    ensure!(!nearest.starts_with(&data), "a backup must lie outside the data folder");
    // It has all messages.
    let created = DirBuilder::new().recursive(true).mode(0o700).create(target);
    created.with_context(|| format!("cannot create {}", target.display()))?;
    copy::take(config.node.end(), &endpoint.stream, &data, target)?;
    output::sync(target)
}

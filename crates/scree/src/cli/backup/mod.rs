//! `scree backup`

mod copy;

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, bail, ensure};
use itertools::Itertools;
use scree_node::{Config, folder, output};
use scree_stream::MAIN;

use super::scope::stream_name;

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
    /// Only this stream [default: all]
    #[arg(long, value_name = "NAME", value_parser = stream_name)]
    stream: Option<String>,
    /// The backup's folder. For a new backup it must be new or empty
    folder: PathBuf,
}

impl Backup {
    /// A stream that fails holds up no other.
    pub fn run(self) -> Result<()> {
        let mut failures = self.config.as_ref().map_or(Ok(Vec::new()), |config| self.take(&Config::load(config)?))?;
        let streams = match &self.stream {
            Some(stream) => Ok([stream.clone()].into()),
            None => copy::streams(&self.folder).with_context(|| self.is_unsound()),
        };
        match streams {
            Ok(streams) => {
                let streams = streams.iter().filter(|&name| failures.iter().all(|(failed, _)| failed != name));
                let streams = streams.sorted_by_key(|&name| name != MAIN);
                failures
                    .extend(streams.filter_map(|name| Some((name.clone(), self.verify(name).err()?))).collect_vec());
            }
            Err(error) if failures.is_empty() => return Err(error),
            Err(_) => {}
        }
        let describe = |(name, error): &(String, Error)| match name.as_str() {
            MAIN => format!("{error:#}"),
            name => format!("in the stream {name}: {error:#}"),
        };
        ensure!(failures.is_empty(), "{}", failures.iter().map(describe).join("; and "));
        Ok(())
    }

    /// Gives the streams that failed.
    fn take(&self, config: &Config) -> Result<Vec<(String, Error)>> {
        let (endpoint, target) = (config.endpoint()?, &self.folder);
        ensure!(folder::list(target)?.is_empty(), "{} is not empty; give each backup a new folder", target.display());
        // One that the config leaves out fails, so that the backup does not pass for whole.
        let others = match &self.stream {
            Some(_) => Vec::new(),
            None => endpoint.streams.keys().cloned().chain(config.site_streams().left_out()?).collect(),
        };
        let first = self.stream.as_deref().unwrap_or(MAIN);
        let streams =
            [(first, others.clone())].into_iter().chain(others.iter().map(|name| (name.as_str(), Vec::new())));
        let take = |name, others| take(&config.stream(name).config()?, target, others);
        Ok(streams.filter_map(|(name, others)| Some((name.to_owned(), take(name, others).err()?))).collect())
    }

    fn is_unsound(&self) -> String {
        format!("{} is no sound backup", self.folder.display())
    }

    fn verify(&self, stream: &str) -> Result<()> {
        let found = copy::verify(&self.folder, stream).with_context(|| self.is_unsound())?;
        let name = if stream == MAIN { found.stream.to_string() } else { stream.to_owned() };
        let what = format!("{} has the stream {name}", self.folder.display());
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

fn take(config: &Config, target: &Path, others: Vec<String>) -> Result<()> {
    let endpoint = config.endpoint()?;
    let data = endpoint.data.canonicalize().with_context(|| format!("cannot read {}", endpoint.data.display()))?;
    let nearest = std::path::absolute(target)?.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
    ensure!(!nearest.starts_with(&data), "a backup must lie outside the data folder");
    // It has all messages.
    let created = DirBuilder::new().recursive(true).mode(0o700).create(target);
    created.with_context(|| format!("cannot create {}", target.display()))?;
    copy::take(config.node.end(), &endpoint.stream, &data, target, others)?;
    output::sync(target)
}

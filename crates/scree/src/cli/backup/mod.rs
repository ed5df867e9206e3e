//! `scree backup`

mod copy;

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, bail, ensure};
use itertools::Itertools;
use scree_node::{Config, folder, in_touch, output};
use scree_node::{SiteStream, SiteStreams};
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
        let target = config.endpoint().map(|_| &self.folder)?;
        ensure!(folder::list(target)?.is_empty(), "{} is not empty; give each backup a new folder", target.display());
        // One that the config leaves out fails, so that the backup does not pass for whole.
        let SiteStreams { all, unlisted } = match &self.stream {
            Some(name) => SiteStreams { all: vec![config.stream(name)], unlisted: None },
            None => config.site_streams(),
        };
        let take = |stream: &SiteStream| {
            let others = all.iter().map(|it| it.name.clone()).filter(|name| *name != stream.name);
            take(&stream.config()?, target, others.collect())
        };
        let failures = all.iter().filter_map(|stream| Some((stream.name.clone(), take(stream).err()?)));
        let unlisted = unlisted.map(|error| (MAIN.to_owned(), error.context("this site may have had further streams")));
        Ok(failures.chain(unlisted).collect())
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
    // The copy is taken in any case, since it may be the best that is left.
    let is_in_touch = in_touch::ask(&data);
    copy::take(config.node.end(), &endpoint.stream, &data, target, others)?;
    output::sync(target)?;
    ensure!(
        is_in_touch != Some(false),
        "this member is not keeping up with its group, so the backup may lack any number of the newest messages. What \
         it has can be restored, but back up a member that `scree status` shows to lead or follow"
    );
    Ok(())
}

//! Where a site keeps its streams beside `main`, and which it has ever had.
//!
//! Their folders lie inside `main`'s, so whatever is done to a disk as a whole is done to all streams.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, Result, ensure};
use scree_node::layout::{stream_folder, stream_of};
use scree_node::{Config, EndpointConfig, StreamFile, folder, key_file};
use scree_stream::{MAIN, Settings};

use super::data::anchor_path;

const USUAL_FOLDERS_GAP: Duration = Duration::from_secs(2);

/// The config as it would be if the stream `name` were the site's only one.
pub fn stream_config(config: &Config, name: &str) -> Result<Config> {
    if name == MAIN {
        return Ok(config.clone());
    }
    let (site, declaration) = (config.endpoint()?, Some(stream_file(config, name)?.declaration));
    let own = &site.streams[name];
    let [data, anchor] = usual_folders(config, name)?;
    let (data, anchor) = (own.data.clone().unwrap_or(data), own.anchor.clone().unwrap_or(anchor));
    ensure!(data != anchor, "`anchor` and `data` are the same folder, and the first must outlast the second");
    let (stream, streams) = (Settings { declaration, ..own.stream.clone() }, BTreeMap::new());
    let endpoint =
        EndpointConfig { data, anchor: Some(anchor), stream, streams, kafka: own.kafka.clone(), ..site.clone() };
    Ok(Config { endpoint: Some(endpoint), ..config.clone() })
}

pub fn stream_file(config: &Config, name: &str) -> Result<StreamFile> {
    let own = config.endpoint()?.streams.get(name);
    let own = own.with_context(|| format!("{} has no stream {name}", config.path.display()))?;
    own.read_file(name, &key_file::read_public(&config.root_key)?)
}

/// Inside `main`'s data folder, and inside its anchor.
pub fn usual_folders(config: &Config, name: &str) -> Result<[PathBuf; 2]> {
    Ok([stream_folder(&config.endpoint()?.data, name), stream_folder(&anchor_path(config)?, name)])
}

/// Makes those, by which a later start knows of the stream, and puts them back if they are removed. That is done on a
/// thread of its own, since they lie on `main`'s disks, which may hang while the stream's own work.
pub fn keep_usual_folders(folders: [PathBuf; 2]) -> io::Result<()> {
    let (made, first_round) = mpsc::channel();
    thread::Builder::new().name("folders".into()).spawn(move || {
        loop {
            for folder in &folders {
                let sync = |()| File::open(folder.join(".."))?.sync_all();
                DirBuilder::new().mode(0o700).create(folder).and_then(sync).ok();
            }
            made.send(()).ok();
            thread::sleep(USUAL_FOLDERS_GAP);
        }
    })?;
    first_round.recv_timeout(USUAL_FOLDERS_GAP).ok();
    Ok(())
}

/// Those that have a folder at this site, and that the config leaves out.
pub fn left_out_streams(config: &Config) -> Result<BTreeSet<String>> {
    left_out_among(config, folder::list(&config.endpoint()?.data)?)
}

/// The same, by the names in `main`'s data folder, which may take long to list.
pub fn left_out_among(config: &Config, in_data: Vec<String>) -> Result<BTreeSet<String>> {
    let (endpoint, names) = (config.endpoint()?, [in_data, folder::list(&anchor_path(config)?)?].concat());
    let streams = names.iter().filter_map(|name| stream_of(name));
    Ok(streams.filter(|&stream| !endpoint.streams.contains_key(stream)).map(str::to_owned).collect())
}

/// Precedes the reason, whose remedy may be to empty or replace "the data folder".
pub fn cannot_open(endpoint: &EndpointConfig) -> String {
    let scope = match endpoint.stream.declaration {
        Some(_) => " (what follows concerns only that folder, and its own anchor)",
        None if endpoint.streams.is_empty() => "",
        None => " (the folders stream-* in it are other streams', and must stay)",
    };
    format!("cannot open the log in {}{scope}", endpoint.data.display())
}

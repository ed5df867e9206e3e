//! Opens an endpoint's log as a start would, and changes nothing.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use scree_base::{Instant, NodeId};
use scree_log::{Disk, Overlay};
use scree_net::Identity;
use scree_node::{Config, folder};
use scree_stream::{Machine, Receiver, Seated, Sender};

use super::OpenLone;
use super::data::{anchor_path, is_earlier};

/// The endpoint must not be running. It takes the time and the memory of a start.
pub fn rehearse_start(config: &Config, identity: &Identity) -> Result<()> {
    let opened = match config.node.end() {
        NodeId::SENDER => open(config, identity, Sender::open),
        _ => open(config, identity, Receiver::open),
    };
    opened.context(format!("cannot open the log in {}", config.endpoint()?.data.display()))
}

fn open<E: Machine>(config: &Config, Identity { charter, key, .. }: &Identity, open_lone: OpenLone<E>) -> Result<()> {
    let (endpoint, anchor) = (config.endpoint()?, anchor_path(config)?);
    let files = folder::list(&endpoint.data)?;
    // Its anchor has yet to be moved out of it.
    if is_earlier(&files) {
        return Ok(());
    }
    let overlay = |path: &Path, files| Arc::new(Overlay::new(path, files)) as Arc<dyn Disk>;
    let (disk, anchor_disk) = (overlay(&endpoint.data, files), overlay(&anchor, folder::list(&anchor)?));
    let (key, settings, seed) = (key.clone(), endpoint.stream.clone(), rand::random());
    match config.group(charter)? {
        Some(roster) => {
            let anchor = anchor.is_dir().then_some(anchor_disk);
            Seated::<E>::open(Instant::START, disk, anchor, charter, key, roster, settings, seed)?;
        }
        None => drop(open_lone(disk, anchor_disk, charter, key, settings, seed)?),
    }
    Ok(())
}

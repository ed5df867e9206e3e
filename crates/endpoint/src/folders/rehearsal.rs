//! Opens an endpoint's log as a start would, and changes nothing.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use scree_base::Instant;
use scree_log::{Disk, Overlay};
use scree_net::Identity;
use scree_node::{Config, folder, key_file, key_notes};
use scree_stream::{Machine, OpenError, Receiver, Role, Seated, Sender, is_lone_anchor, retire_if_left_over};

use super::data::{anchor_path, is_earlier};
use super::streams::cannot_open;
use crate::folders::OpenLone;

/// The endpoint must not be running. It takes the time and the memory of a start.
pub fn rehearse_start(config: &Config, identity: &Identity) -> Result<()> {
    let opened = open_end(config, identity).or_else(|error| if is_too_early(&error) { Ok(()) } else { Err(error) });
    opened.context(cannot_open(config.endpoint()?))
}

/// Whether the next start is a member's. A lone end whose growth is published goes on alone while that would give up
/// what only the anchor of one of its streams holds.
pub fn starts_as_member(config: &Config, identity: &Identity) -> bool {
    let is_growing = || anchor_path(config).and_then(|it| folder::list(&it)).is_ok_and(|files| is_lone_anchor(&files));
    let must_wait = |own: &Config| open_end(own, identity).is_err_and(|it| is_too_early(&it));
    let names = config.endpoint.iter().flat_map(|endpoint| endpoint.streams.keys());
    let mut further = names.filter_map(|name| config.stream(name).config().ok());
    identity.charter.is_group(config.node)
        && !(config.node == config.node.end()
            && is_growing()
            && (must_wait(config) || further.any(|it| must_wait(&it))))
}

/// For a member. Even in the first seat, it is not the end that grows if it has replaced that with a new key.
pub fn retire_former_anchor(config: &Config, identity: &Identity, data: &dyn Disk, anchor: &dyn Disk) -> Result<()> {
    // During a rotation the key in use may be a next one, beside the installed one.
    let (path, keys) = (anchor_path(config)?, [Some(identity.key.clone()), key_file::read_secret(&config.key).ok()]);
    if keys.iter().flatten().all(|key| key_notes::lacks(&path, &identity.charter, key)) {
        retire_if_left_over(data, anchor)?;
    }
    Ok(())
}

fn is_too_early(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(OpenError::CannotGrow(_)))
}

fn open_end(config: &Config, identity: &Identity) -> Result<()> {
    match config.role()? {
        Role::Sender => open(config, identity, Sender::open),
        Role::Receiver => open(config, identity, Receiver::open),
    }
}

fn open<E: Machine>(
    config: &Config,
    identity @ Identity { charter, key, .. }: &Identity,
    open_lone: OpenLone<E>,
) -> Result<()> {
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
            retire_former_anchor(config, identity, &*disk, &*anchor_disk)?;
            let anchor = anchor.is_dir().then_some(anchor_disk);
            Seated::<E>::open(Instant::START, disk, anchor, charter, key, roster, settings, seed)?;
        }
        None => drop(open_lone(disk, anchor_disk, charter, key, settings, seed)?),
    }
    Ok(())
}

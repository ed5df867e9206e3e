//! Opens an endpoint's log as a start would, and changes nothing.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use scree_base::Instant;
use scree_log::{Disk, Overlay};
use scree_net::Identity;
use scree_node::{SiteStream, folder};
use scree_stream::{Machine, OpenError, Receiver, Role, Seated, Sender};

use super::data::{anchor_path, is_earlier};
use super::former_anchor::retire_former_anchor;
use super::streams::cannot_open;
use crate::folders::OpenLone;

/// The endpoint must not be running. It takes the time and the memory of a start.
pub fn rehearse_start(stream: &SiteStream, identity: &Identity) -> Result<()> {
    let opened = open_end(stream, identity).or_else(|error| if cannot_grow(&error) { Ok(()) } else { Err(error) });
    opened.context(cannot_open(stream.config()?.endpoint()?))
}

pub fn cannot_grow(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(OpenError::CannotGrow(_)))
}

/// As a member, if the charter makes it one.
pub(super) fn open_end(stream: &SiteStream, identity: &Identity) -> Result<()> {
    match stream.role()? {
        Role::Sender => open(stream, identity, Sender::open),
        Role::Receiver => open(stream, identity, Receiver::open),
    }
}

fn open<E: Machine>(
    stream: &SiteStream,
    identity @ Identity { charter, key, .. }: &Identity,
    open_lone: OpenLone<E>,
) -> Result<()> {
    let config = &stream.config()?;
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
            retire_former_anchor(stream, identity, &*disk, anchor_disk.clone())?;
            let anchor = anchor.is_dir().then_some(anchor_disk);
            Seated::<E>::open(Instant::START, disk, anchor, charter, key, roster, settings, seed)?;
        }
        None => drop(open_lone(disk, anchor_disk, charter, key, settings, seed)?),
    }
    Ok(())
}

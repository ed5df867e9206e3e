//! Tells the lone end that grows from a machine that was that end once, and returns as a member with a new key.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, Result};
use scree_log::Disk;
use scree_net::Identity;
use scree_node::{Config, SiteStream, key_file, key_notes};
use scree_stream::{FOREIGN_ANCHOR, OpenError, is_lone_anchor, retire_if_left_over};

/// A folder that takes longer to list is unknown.
pub const LISTING_PATIENCE: Duration = Duration::from_secs(5);

/// For a member. Even in the first seat, it is not the end that grows if it has replaced that with a new key.
pub fn retire_former_anchor(
    stream: &SiteStream,
    identity: &Identity,
    data: &dyn Disk,
    anchor: Arc<dyn Disk>,
) -> Result<()> {
    if anchor.list().is_ok_and(|files| is_lone_anchor(&files)) && is_replaced(stream.site_config(), identity) {
        retire_if_left_over(data, anchor)?;
    }
    Ok(())
}

/// Whether a member has failed to open only for an anchor that it had as the lone end, which it can never be again.
pub fn bars_a_return(error: &Error, config: &Config, identity: &Identity) -> bool {
    matches!(error.downcast_ref(), Some(OpenError::CannotGrow(why)) if *why != FOREIGN_ANCHOR)
        && (config.node != config.node.end() || is_replaced(config, identity))
}

/// Whether this machine's anchors have served other keys, and none that it holds. One that is away may have.
pub fn is_replaced(config: &Config, identity: &Identity) -> bool {
    // During a rotation the key in use may be a next one, beside the installed one.
    let keys = [Some(identity.key.clone()), key_file::read_secret(&config.key).ok()];
    let streams = config.site_streams();
    let anchors: Result<Vec<_>> = streams.list_folders(LISTING_PATIENCE).map(|[_, anchor]| anchor).collect();
    let names = anchors.map(|files| files.concat()).unwrap_or_default();
    keys.iter().flatten().all(|key| key_notes::names(&names, &identity.charter, key) == Some(false))
}

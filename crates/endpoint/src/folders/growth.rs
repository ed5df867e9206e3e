//! Whether a lone end whose growth is published becomes a member. That is decided once, for all its streams.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use scree_log::Disk;
use scree_net::Identity;
use scree_node::{Config, SiteStream, key_file, key_notes};
use scree_stream::{has_grown, is_lone_anchor, retire_if_left_over};

use super::rehearsal::open_end;

/// A folder that takes longer to list is unknown.
const LISTING_PATIENCE: Duration = Duration::from_secs(5);

/// Whether the next start is a member's. A lone end goes on alone until each of its streams can grow whole, since that
/// could otherwise give up what only an anchor holds. Once any has grown, there is no way back.
pub fn starts_as_member(config: &Config, identity: &Identity) -> bool {
    if !identity.charter.is_group(config.node) || config.node != config.node.end() {
        return identity.charter.is_group(config.node);
    }
    let streams = config.site_streams();
    let (mut is_lone, mut are_all_known) = (false, streams.unlisted.is_none());
    for (stream, [data, anchor]) in streams.all.iter().zip(streams.list_folders(LISTING_PATIENCE)) {
        if [&data, &anchor].into_iter().flatten().any(|files| has_grown(files)) {
            return true;
        }
        is_lone |= !stream.is_left_out() && anchor.as_deref().is_ok_and(is_lone_anchor);
        are_all_known &= data.is_ok() && anchor.is_ok();
    }
    let can_all_grow = || streams.all.iter().all(|stream| open_end(stream, identity).is_ok());
    !is_lone || is_replaced(config, identity) || are_all_known && can_all_grow()
}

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

/// Whether this machine's anchors have served other keys, and none that it holds. One that is away may have.
fn is_replaced(config: &Config, identity: &Identity) -> bool {
    // During a rotation the key in use may be a next one, beside the installed one.
    let keys = [Some(identity.key.clone()), key_file::read_secret(&config.key).ok()];
    let streams = config.site_streams();
    let anchors: Result<Vec<_>> = streams.list_folders(LISTING_PATIENCE).map(|[_, anchor]| anchor).collect();
    let names = anchors.map(|files| files.concat()).unwrap_or_default();
    keys.iter().flatten().all(|key| key_notes::names(&names, &identity.charter, key) == Some(false))
}

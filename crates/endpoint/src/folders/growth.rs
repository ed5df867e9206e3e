//! Whether a lone end whose growth is published becomes a member. That is decided once, for all its streams.

use scree_net::Identity;
use scree_node::Config;
use scree_stream::{has_grown, is_lone_anchor};

use super::former_anchor::{LISTING_PATIENCE, is_replaced};
use super::rehearsal::open_end;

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

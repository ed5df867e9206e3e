//! The room that a single site's rings may yet take on one volume.

use std::io;
use std::path::{Path, PathBuf};

use scree_log::{Ring, Volume};
use scree_node::Config;
use scree_node::SiteStream;
use scree_stream::{Role, ring_bytes_max};

pub struct Rings {
    volume: Volume,
    /// Each anchor on it, with how large its ring can grow.
    anchors: Vec<(PathBuf, u64)>,
}

impl Rings {
    /// Of all streams whose anchors share the volume with `anchor`, which is that of the config's own stream.
    pub fn beside(config: &Config, anchor: &Path) -> io::Result<Rings> {
        let volume = Volume::of(anchor)?;
        let ring = |stream: &SiteStream| {
            // One whose declaration cannot be read may be sent from here.
            let is_received = stream.config().and_then(|own| own.role()).is_ok_and(|role| role == Role::Receiver);
            let own = if stream.is_main() { anchor.to_owned() } else { stream.anchor().ok()? };
            // Another volume may hang, so only what lies inside this anchor is looked at.
            let is_here = own.starts_with(anchor) && Volume::of(&own).is_ok_and(|it| it == volume);
            (is_here && !is_received).then_some((own, ring_bytes_max(stream.settings()?)))
        };
        Ok(Rings { anchors: config.configured_streams().iter().filter_map(ring).collect(), volume })
    }

    pub fn needed_bytes(&self) -> u64 {
        self.anchors.iter().map(|(_, bytes)| bytes).sum()
    }

    /// How large they could grow together, if that is known.
    pub fn room_bytes(&self) -> Option<u64> {
        let taken = self.anchors.iter().map(|(anchor, bytes_max)| ring_bytes(anchor).min(*bytes_max));
        Some(taken.fold(self.volume.free_bytes()?, u64::saturating_add))
    }
}

pub fn ring_bytes(anchor: &Path) -> u64 {
    anchor.join(Ring::NAME).metadata().map_or(0, |it| it.len())
}

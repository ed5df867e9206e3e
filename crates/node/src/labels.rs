//! An endpoint's copy of the operator's names: a file beside its config, and what has been published since.

use std::path::Path;

use anyhow::Result;
use scree_base::{Charter, Labels, NodeId, Verified};

use crate::layout::{LABELS, config_path};
use crate::{Config, input, output, published};

/// The stream does not depend on them, so a file that cannot be read is only logged.
pub fn load(config: &Config, charter: &Verified<Charter>) -> Labels {
    let path = config.path.with_file_name(LABELS);
    let read = || {
        let labels: Labels = input::LABELS.read_json(&path)?;
        anyhow::Ok(labels.check().map(|()| labels)?)
    };
    let warn = |error: &anyhow::Error| tracing::warn!("the nodes go without their names: {error:#}");
    let mut labels = path.exists().then(|| read().inspect_err(warn).ok()).flatten().unwrap_or_default();
    labels.0.extend(published::load(config, charter).unwrap_or_default().changes().flat_map(|it| it.labels.0));
    labels
}

/// Into the folders of those of `nodes` that are endpoints.
pub(crate) fn write(dir: &Path, labels: &Labels, nodes: impl Iterator<Item = NodeId>) -> Result<()> {
    for node in nodes.filter(|node| !node.is_relay() && !labels.is_empty()) {
        let path = config_path(dir, node).with_file_name(LABELS);
        output::create_folder(&path.with_file_name(""))?;
        output::put(&path, &serde_json::to_vec_pretty(labels)?)?;
    }
    Ok(())
}

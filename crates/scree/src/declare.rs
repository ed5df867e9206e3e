//! Gives the endpoints' folders at the offline CA a stream beside `main`.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use scree_base::{NodeId, SecretKey};
use scree_node::layout::{config_path, data_path, stream_folder};
use scree_node::{Config, StreamConfig, StreamFile, input, output};
use scree_stream::Declaration;

const SITES: [NodeId; 2] = [NodeId::SENDER, NodeId::RECEIVER];

/// Only here does such a stream begin, and only with an id that has just been drawn. A group's first member brings it to
/// the others.
pub fn found_stream(dir: &Path, root: &SecretKey, declaration: Declaration, own: &StreamConfig) -> Result<()> {
    let name = declaration.name.clone();
    let folders = SITES.map(|site| stream_folder(&data_path(dir, site), &name));
    let files = Vec::from_iter(machines(dir).map(|node| config_path(dir, node).with_file_name(&own.declaration)));
    for path in files.iter().chain(&folders) {
        ensure!(!path.try_exists()?, "there is a stream {name} already, as {} shows", path.display());
    }
    let configs = configs_with(dir, &name, own)?;
    let disks = [scree_endpoint::lock_data(&folders[0])?, scree_endpoint::lock_data(&folders[1])?];
    scree_stream::found_declared(disks, &declaration).with_context(|| format!("cannot start the stream {name}"))?;
    write(dir, &name, sign(root, declaration, rand::random())?, configs)
}

/// For a stream that has begun under another root key. It takes the place of any of that name.
pub fn adopt_stream(dir: &Path, root: &SecretKey, file: &StreamFile, own: &StreamConfig) -> Result<()> {
    let (declaration, name) = (Declaration::clone(&file.declaration), &file.declaration.name);
    write(dir, name, sign(root, declaration, file.status_key)?, configs_with(dir, name, own)?)
}

fn sign(root: &SecretKey, declaration: Declaration, status_key: [u8; 32]) -> Result<StreamFile> {
    Ok(StreamFile { declaration: root.sign(declaration).verify(&root.public().signing)?, status_key })
}

/// A member that has joined by a growth has no config here.
fn machines(dir: &Path) -> impl Iterator<Item = NodeId> {
    SITES.into_iter().flat_map(NodeId::seats).filter(|&node| node == node.end() || config_path(dir, node).exists())
}

/// Their texts, with the stream's section at the end unless they have one.
fn configs_with(dir: &Path, name: &str, own: &StreamConfig) -> Result<Vec<(NodeId, String)>> {
    let section =
        toml::to_string(&BTreeMap::from([("endpoint", BTreeMap::from([("streams", BTreeMap::from([(name, own)]))]))]))?;
    let extend = |node| {
        let path = config_path(dir, node);
        let (text, has_it) =
            (input::CONFIG.read_text(&path)?, Config::load(&path)?.endpoint()?.streams.contains_key(name));
        let text = if has_it { text } else { format!("{text}\n{section}") };
        Config::parse(&text).with_context(|| format!("{} cannot take the stream {name}", path.display()))?;
        Ok((node, text))
    };
    machines(dir).map(extend).collect()
}

fn write(dir: &Path, name: &str, file: StreamFile, configs: Vec<(NodeId, String)>) -> Result<()> {
    for (node, text) in configs {
        let config = config_path(dir, node);
        let path = config.with_file_name(&Config::parse(&text)?.endpoint()?.streams[name].declaration);
        if path.try_exists()? {
            output::replace(&path, &file.to_bytes())?;
        } else {
            output::create_private(&path, &file.to_bytes()).and_then(|()| output::sync(&path))?;
        }
        output::replace(&config, text.as_bytes())?;
    }
    Ok(())
}

//! Gives the endpoints' folders at the offline CA a stream beside `main`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use scree_base::{NodeId, SecretKey};
use scree_node::layout::{self, config_path, data_path, stream_folder};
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

/// For streams that have begun under another root key. Each takes the place of any of its name, and each machine gets
/// the section that it had, since another's could prune what its readers still need. Gives what the operator is to know.
pub fn adopt_streams(dir: &Path, root: &SecretKey, old_configs: &[PathBuf]) -> Result<Vec<String>> {
    let old: Vec<Config> = old_configs.iter().map(|path| Config::load(path)).try_collect()?;
    let config_of = |node: NodeId| {
        let found = old.iter().find(|it| it.node == node).or_else(|| old.iter().find(|it| it.node.end() == node.end()));
        found.with_context(|| format!("each site has settings of its own, so add --config for the old {}", node.end()))
    };
    let olds: Vec<(NodeId, &Config)> = machines(dir).map(|node| config_of(node).map(|it| (node, it))).try_collect()?;
    let names = old.iter().flat_map(Config::configured_streams).filter(|it| !it.is_main()).map(|it| it.name);
    let (mut files, mut said) = (Vec::new(), Vec::new());
    for name in names.unique() {
        let all: Vec<StreamFile> = old.iter().map(|it| it.stream(&name).file()).try_collect()?;
        ensure!(
            all.iter().map(|it| it.declaration.id).all_equal(),
            "these configs have different streams named {name}"
        );
        files.push(sign(root, Declaration::clone(&all[0].declaration), all[0].status_key)?);
    }
    ensure!(!files.is_empty(), "these configs have no stream but main, which needs no signing");
    let mut configs = Vec::new();
    for (node, old) in olds {
        configs.push((node, config_adopting(&config_path(dir, node), &old.path, &mut said)?));
    }
    for file in files {
        let name = file.declaration.name.clone();
        write(dir, &name, file, configs.clone())?;
        said.push(format!("signed: the stream {name}"));
    }
    Ok(said)
}

/// The text of the config at `path`, with the streams' sections of the one at `old`, as they are written there.
fn config_adopting(path: &Path, old: &Path, said: &mut Vec<String>) -> Result<String> {
    let mut text = input::CONFIG.read_text(path)?;
    for (name, section) in &Config::parse(&input::CONFIG.read_text(old)?)?.endpoint()?.streams {
        let own = StreamConfig { declaration: layout::declaration(name).into(), ..section.clone() };
        let mut config = Config::parse(&text)?;
        let streams = &mut config.endpoint.as_mut().context("it is no endpoint's config")?.streams;
        match streams.get(name) {
            None => text = with_section(&text, name, &own)?,
            Some(new) if *new == own => {}
            // As `scree init` has left it.
            Some(new) if *new == StreamConfig::new(name, new.class, Default::default()) => {
                streams.insert(name.clone(), own.clone());
                text = toml::to_string(&config)?;
            }
            Some(_) => {
                bail!("{} has other settings for {name} than {}: remove that section", path.display(), old.display())
            }
        }
        Config::parse(&text).with_context(|| format!("{} cannot take the stream {name}", path.display()))?;
        for folder in own.data.iter().chain(&own.anchor).filter(|folder| folder.is_relative()) {
            let (folder, path) = (folder.display(), path.display());
            said.push(format!(
                "note: {path} names the folder {folder}, which must lie beside that config, as it did beside the old"
            ));
        }
    }
    Ok(text)
}

fn with_section(text: &str, name: &str, own: &StreamConfig) -> Result<String> {
    let section = BTreeMap::from([("endpoint", BTreeMap::from([("streams", BTreeMap::from([(name, own)]))]))]);
    Ok(format!("{text}\n{}", toml::to_string(&section)?))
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
    let extend = |node| {
        let path = config_path(dir, node);
        let (text, has_it) =
            (input::CONFIG.read_text(&path)?, Config::load(&path)?.endpoint()?.streams.contains_key(name));
        let text = if has_it { text } else { with_section(&text, name, own)? };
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

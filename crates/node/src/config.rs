//! One node's configuration file.

use std::collections::BTreeMap;
use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use scree_base::NodeId;
use scree_net::Identity;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::membership::charter_file;
use crate::{key_file, layout};

/// In the file, paths are relative to the file's own folder.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Of the file itself, to read it again.
    #[serde(skip)]
    pub path: PathBuf,
    pub node: NodeId,
    /// Where neighbours reach this node.
    pub listen: SocketAddr,
    pub key: PathBuf,
    pub charter: PathBuf,
    pub root_key: PathBuf,
    /// What a relay may hold for the guarantee layer, in place of 48 MiB. Any node's link may have a quarter under way.
    pub guarantee_bytes: Option<usize>,
    /// Present for the sender and the receiver.
    pub endpoint: Option<EndpointConfig>,
    /// Addresses to use instead of the charter's, as behind address translation.
    #[serde(default)]
    pub neighbours: BTreeMap<NodeId, SocketAddr>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EndpointConfig {
    pub api: SocketAddr,
    pub admin: SocketAddr,
    pub data: PathBuf,
    /// A folder on another disk than `data`, in place of the usual one.
    pub anchor: Option<PathBuf>,
    // It gains clients that are known by certificate, each with its own rights. It is off because it needs
    // certificates, so both addresses must then be on loopback. Turn it on for clients on other machines, or if local
    // users are not trusted. For 400,000 messages the sender took 2.8 to 2.9 s of CPU with it, and 2.6 to 2.8 without.
    // See journal/changing-keys.md.
    /// For both addresses.
    pub tls: Option<TlsConfig>,
    #[serde(default)]
    pub stream: scree_stream::Settings,
    #[serde(default, deserialize_with = "mesh_settings")]
    pub mesh: scree_mesh::Settings,
}

/// `[endpoint.tls]`. The files are PEM.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub certificate: PathBuf,
    pub key: PathBuf,
    /// Those who may sign clients' certificates.
    pub client_ca: PathBuf,
    /// Serial numbers of clients' certificates, in hexadecimal.
    #[serde(default)]
    pub revoked: Vec<String>,
}

impl Config {
    /// For a folder that has the usual files.
    pub fn new(node: NodeId, listen: SocketAddr, endpoint: Option<EndpointConfig>) -> Config {
        let [key, charter, root_key] = [layout::KEY, layout::CHARTER, layout::ROOT_PUBLIC].map(PathBuf::from);
        Config {
            path: PathBuf::new(),
            node,
            listen,
            key,
            charter,
            root_key,
            guarantee_bytes: None,
            endpoint,
            neighbours: BTreeMap::new(),
        }
    }

    pub fn load(path: &Path) -> Result<Config> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read the config {}", path.display()))?;
        let mut config = Config::parse(&text).with_context(|| format!("the config {} is broken", path.display()))?;
        let of_endpoint = config.endpoint.iter_mut().flat_map(EndpointConfig::paths);
        for file in [&mut config.key, &mut config.charter, &mut config.root_key].into_iter().chain(of_endpoint) {
            *file = path.with_file_name(&file);
        }
        Ok(Config { path: path.into(), ..config })
    }

    pub fn parse(text: &str) -> Result<Config> {
        let config: Config = toml::from_str(text)?;
        match (config.node.is_relay(), &config.endpoint) {
            (true, Some(_)) => bail!("{} is a relay, and takes no [endpoint] section", config.node),
            (false, None) => bail!("the {} needs an [endpoint] section", config.node),
            (_, Some(EndpointConfig { stream, .. })) if stream.window_messages.min(stream.window_bytes) == 0 => {
                bail!("a window of 0 takes no message: raise window_messages and window_bytes")
            }
            _ => Ok(config),
        }
    }

    /// Reads the key and the charter, and checks that they and this config belong together.
    pub fn identity(&self) -> Result<Identity> {
        let (node, charter) = (self.node, charter_file::read(&self.charter, &self.root_key)?);
        let key = key_file::read_secret(&self.key)?;
        ensure!(charter.node == node, "{} is the charter of {}, not of {node}", self.charter.display(), charter.node);
        ensure!(charter.accepts(node, &key.public()), "{} is not the key of {node}", self.key.display());
        if let Some(stranger) = self.neighbours.keys().find(|&&other| !charter.is_neighbour(other)) {
            bail!("{stranger} is listed under [neighbours], but the charter does not link {node} to it");
        }
        let chartered = charter.neighbours.iter().copied().zip(charter.addresses.iter().copied());
        let addresses = chartered.chain(self.neighbours.clone()).collect();
        Ok(Identity { charter, key, addresses })
    }

    /// The settings that differ from those of `running` and that a reload leaves as they were.
    pub fn changes_needing_restart(&self, running: &Config) -> Vec<&'static str> {
        let mut changes = vec![
            ("listen", self.listen != running.listen),
            ("guarantee_bytes", self.guarantee_bytes != running.guarantee_bytes),
        ];
        if let Some((new, old)) = self.endpoint.as_ref().zip(running.endpoint.as_ref()) {
            changes.extend([
                ("api", new.api != old.api),
                ("admin", new.admin != old.admin),
                ("data", new.data != old.data),
                ("anchor", new.anchor != old.anchor),
                ("[endpoint.stream]", new.stream != old.stream),
                ("[endpoint.mesh]", new.mesh != old.mesh),
            ]);
        }
        changes.into_iter().filter_map(|(name, has_changed)| has_changed.then_some(name)).collect()
    }

    pub fn listen(&self) -> Result<TcpListener> {
        bind(self.listen, "neighbours")
    }

    pub fn endpoint(&self) -> Result<&EndpointConfig> {
        self.endpoint.as_ref().with_context(|| format!("{} is not an endpoint", self.node))
    }
}

impl EndpointConfig {
    /// Without TLS, whoever reaches an address may do anything.
    pub fn check_exposure(&self) -> Result<()> {
        match [self.api, self.admin].into_iter().find(|address| !address.ip().to_canonical().is_loopback()) {
            Some(open) if self.tls.is_none() => bail!("{open} is not a loopback address, so it needs [endpoint.tls]"),
            _ => Ok(()),
        }
    }

    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let tls = self.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key, &mut tls.client_ca]);
        tls.chain([&mut self.data]).chain(&mut self.anchor)
    }
}

/// Earlier versions had three more settings, and `scree init` wrote the defaults of two into every config.
fn mesh_settings<'de, D: Deserializer<'de>>(deserializer: D) -> Result<scree_mesh::Settings, D::Error> {
    let mut table = toml::Table::deserialize(deserializer)?;
    for (name, default) in
        [("ground", Some("shaped".into())), ("packet_interval_us", Some(2250.into())), ("copies", None)]
    {
        if table.remove(name).is_some_and(|value| Some(value) != default) {
            return Err(D::Error::custom(format!("`{name}` is no longer a setting: remove it from [endpoint.mesh]")));
        }
    }
    table.try_into().map_err(D::Error::custom)
}

/// The standard library sets `SO_REUSEADDR`, so a restarted node gets its ports back at once.
pub fn bind(address: SocketAddr, callers: &str) -> Result<TcpListener> {
    TcpListener::bind(address).with_context(|| format!("cannot listen for {callers} on {address}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mesh(settings: &str) -> Result<scree_mesh::Settings> {
        let node = "node = 'sender'\nlisten = '[::]:1'\nkey = 'k'\ncharter = 'c'\nroot_key = 'r'";
        let endpoint = "[endpoint]\napi = '[::1]:2'\nadmin = '[::1]:3'\ndata = 'd'";
        Ok(Config::parse(&format!("{node}\n{endpoint}\n[endpoint.mesh]\n{settings}"))?.endpoint()?.mesh.clone())
    }

    #[test]
    fn what_an_earlier_init_wrote_is_still_read_and_a_choice_that_is_gone_is_named() {
        assert!(!mesh("ground = 'shaped'\npacket_interval_us = 2250\nfast_router = false").unwrap().fast_router);
        for gone in ["ground = 'flat'", "packet_interval_us = 1000", "copies = 3"] {
            assert!(mesh(gone).unwrap_err().to_string().contains("is no longer a setting"));
        }
        assert!(mesh("fast_ruoter = true").unwrap_err().to_string().contains("unknown field `fast_ruoter`"));
    }
}

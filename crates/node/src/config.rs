//! One node's configuration file.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use itertools::Itertools;
use scree_base::NodeId;
use scree_stream::{Declaration, Role, STREAMS_MAX, Settings};
use serde::{Deserialize, Serialize};

use crate::{KafkaConfig, StreamConfig, address, input, layout};

/// A smaller number is meant in another unit. A larger one fills the disk, since segments are written in advance.
const SEGMENT_BYTES: RangeInclusive<u64> = 1 << 10..=4 << 30;
/// A link's quarter of it must hold the largest packet.
const GUARANTEE_BYTES_MIN: usize = 1 << 20;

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
    /// What a relay may hold for the scheduled mode, in place of 48 MiB. Any node's link may have a quarter under way.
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
    /// Where a member listens for the others of its group, unless that is the address in its charter.
    pub group_listen: Option<SocketAddr>,
    pub data: PathBuf,
    /// A folder on another disk than `data`, in place of the usual one.
    pub anchor: Option<PathBuf>,
    // It gains clients that are known by certificate, each with its own rights. It is off because it needs
    // certificates, so both addresses must then be on loopback. Turn it on for clients on other machines, or if local
    // users are not trusted. For 400,000 messages the sender took 2.8 to 2.9 s of CPU with it, and 2.6 to 2.8 without.
    // See journal/changing-keys.md.
    /// For both addresses, and for Kafka's.
    pub tls: Option<TlsConfig>,
    // It gains Kafka's clients. It is off because it opens another port; turn it on at each end that has such clients.
    // See journal/kafka.md.
    pub kafka: Option<KafkaConfig>,
    #[serde(default)]
    pub stream: Settings,
    /// Those beside `main`, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub streams: BTreeMap<String, StreamConfig>,
    #[serde(default)]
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
        Config::read(path)?.placed_at(path)
    }

    /// With its paths as they are written.
    pub(crate) fn read(path: &Path) -> Result<Config> {
        Config::parse(&input::CONFIG.read_text(path)?).with_context(|| broken(path))
    }

    pub(crate) fn placed_at(self, path: &Path) -> Result<Config> {
        let mut config = self;
        let of_endpoint = config.endpoint.iter_mut().flat_map(EndpointConfig::paths);
        for file in [&mut config.key, &mut config.charter, &mut config.root_key].into_iter().chain(of_endpoint) {
            input::check_path(file).with_context(|| broken(path))?;
            *file = path.with_file_name(&file);
        }
        if let Some(EndpointConfig { data, anchor: Some(anchor), .. }) = &config.endpoint {
            let [data, anchor] = [data, anchor].map(|folder| folder.canonicalize().unwrap_or_else(|_| folder.clone()));
            ensure!(anchor != data, "`anchor` and `data` are the same folder, and the first must outlast the second");
        }
        Ok(Config { path: path.into(), ..config })
    }

    pub fn parse(text: &str) -> Result<Config> {
        let config: Config = toml::from_str(text).map_err(|error| explain(&error, text))?;
        match (config.node.is_relay(), &config.endpoint) {
            (true, Some(_)) => bail!("{} is a relay, and takes no [endpoint] section", config.node),
            (false, None) => bail!("the {} needs an [endpoint] section", config.node),
            (_, endpoint) => endpoint.iter().try_for_each(EndpointConfig::check)?,
        }
        let is_enough = config.guarantee_bytes.is_none_or(|bytes| bytes >= GUARANTEE_BYTES_MIN);
        ensure!(is_enough, "guarantee_bytes must be at least {GUARANTEE_BYTES_MIN}");
        config.check_addresses()?;
        Ok(config)
    }

    /// Each list is also parsed by itself, so that no slip before it hides it.
    pub(crate) fn add_revocations_in(&mut self, broken: &Path) {
        let text = input::CONFIG.read_text_lossy(broken).unwrap_or_default();
        let line_starts = [0].into_iter().chain(text.match_indices('\n').map(|(at, _)| at + 1));
        let lists = line_starts.map(|at| &text[at..]).filter_map(|rest| {
            rest.split(['=', '\n']).next().filter(|key| key.contains("revoked"))?;
            let (table, _errors) = toml::de::DeTable::parse_recoverable(rest.split("\n[").next()?);
            Some(texts_in(table.get_ref().get("revoked")?.get_ref()))
        });
        let (whole, _errors) = toml::de::DeTable::parse_recoverable(&text);
        let listed = whole.get_ref().get("endpoint").and_then(|it| it.get_ref().get("tls")?.get_ref().get("revoked"));
        let lists = lists.chain(listed.map(|it| texts_in(it.get_ref())));
        if let Some(tls) = self.endpoint.as_mut().and_then(|endpoint| endpoint.tls.as_mut()) {
            tls.revoked.extend(lists.flatten());
        }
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
                ("group_listen", new.group_listen != old.group_listen),
                ("data", new.data != old.data),
                ("anchor", new.anchor != old.anchor),
                ("[endpoint.kafka]", new.kafka != old.kafka),
                ("[endpoint.stream]", new.stream != old.stream),
                ("[endpoint.streams]", new.streams != old.streams),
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

    /// What this site does in the stream that the config describes, which is `main` unless it was derived for another.
    pub fn role(&self) -> Result<Role> {
        Ok(self.endpoint()?.stream.role_of(self.node))
    }

    fn check_addresses(&self) -> Result<()> {
        let kafka = self.endpoint.iter().flat_map(EndpointConfig::kafka_sections).collect_vec();
        let services = self.endpoint.iter().flat_map(|endpoint| [("api", endpoint.api), ("admin", endpoint.admin)]);
        let group = self.endpoint.iter().filter_map(|endpoint| Some(("group_listen", endpoint.group_listen?)));
        let kafka = kafka.iter().map(|(section, kafka)| (section.as_str(), kafka.listen));
        let own = [("listen", self.listen)].into_iter().chain(services).chain(group).chain(kafka);
        for (name, address) in own.clone() {
            ensure!(address.port() != 0, "`{name}` has port 0, so nobody would know where to call");
            ensure!(!address.ip().is_multicast(), "`{name}` is a multicast address, which nobody can call");
        }
        for ((name, address), (other, other_address)) in own.tuple_combinations() {
            ensure!(!address::clash(address, other_address), "`{name}` and `{other}` both use port {}", address.port());
        }
        let check = |(node, &at)| address::check_dialable(at).with_context(|| format!("{node} under [neighbours]"));
        self.neighbours.iter().try_for_each(check)
    }
}

fn texts_in(list: &toml::de::DeValue) -> Vec<String> {
    let items = list.as_array().into_iter().flat_map(|it| it.iter());
    items.filter_map(|it| it.get_ref().as_str()).map(str::to_owned).collect()
}

fn broken(path: &Path) -> String {
    format!("the config {} is broken", path.display())
}

impl EndpointConfig {
    /// Of all streams, each with its heading.
    pub fn kafka_sections(&self) -> impl Iterator<Item = (String, &KafkaConfig)> {
        let mains = self.kafka.iter().map(|kafka| ("[endpoint.kafka]".to_owned(), kafka));
        let others = self.streams.iter();
        mains.chain(
            others.filter_map(|(name, it)| Some((format!("[endpoint.streams.{name}.kafka]"), it.kafka.as_ref()?))),
        )
    }

    /// Without TLS, whoever reaches an address may do anything.
    pub fn check_exposure(&self) -> Result<()> {
        let mut addresses =
            [self.api, self.admin].into_iter().chain(self.kafka_sections().map(|(_, kafka)| kafka.listen));
        match addresses.find(|address| !address.ip().to_canonical().is_loopback()) {
            Some(open) if self.tls.is_none() => bail!("{open} is not a loopback address, so it needs [endpoint.tls]"),
            _ => Ok(()),
        }
    }

    fn check(&self) -> Result<()> {
        check_stream(&self.stream)?;
        ensure!(self.streams.len() < STREAMS_MAX, "a site has at most {STREAMS_MAX} streams, main included");
        for (name, own) in &self.streams {
            Declaration::check_name(name)?;
            check_stream(&own.stream).with_context(|| format!("in [endpoint.streams.{name}.stream]"))?;
        }
        self.kafka_sections().try_for_each(|(section, kafka)| kafka.check().context(format!("in {section}")))
    }

    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let tls = self.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key, &mut tls.client_ca]);
        let streams = self.streams.values_mut();
        let streams =
            streams.flat_map(|it| [&mut it.declaration].into_iter().chain(&mut it.data).chain(&mut it.anchor));
        tls.chain([&mut self.data]).chain(&mut self.anchor).chain(streams)
    }
}

fn check_stream(stream: &Settings) -> Result<()> {
    let has_window = stream.window_messages.min(stream.window_bytes) > 0;
    ensure!(has_window, "a window of 0 takes no message: raise window_messages and window_bytes");
    let (least, most) = SEGMENT_BYTES.into_inner();
    ensure!(SEGMENT_BYTES.contains(&stream.segment_bytes), "segment_bytes must be from {least} to {most}");
    // Nobody would confirm under such a name, so nothing would ever be pruned.
    if let Some(name) = stream.readers.iter().find(|name| name.is_empty() || name.trim() != *name) {
        bail!("the name {name:?} in `readers` is empty or has stray white space");
    }
    Ok(())
}

/// The parser quotes the line. That is left out unless it is a setting, since the file may be a secret key.
fn explain(error: &toml::de::Error, text: &str) -> anyhow::Error {
    let before = text.bytes().take(error.span().map_or(0, |span| span.start));
    let index = before.filter(|&byte| byte == b'\n').count();
    if !text.lines().nth(index).is_some_and(|line| line.contains(['=', '[', '#'])) {
        anyhow!("line {}: {}", index + 1, error.message())
    } else if error.message().contains("socket address") {
        anyhow!("{error}{}", address::EXPECTED)
    } else {
        anyhow!("{error}")
    }
}

pub fn bind(address: SocketAddr, callers: &str) -> Result<TcpListener> {
    scree_net::listen::tcp(address).with_context(|| format!("cannot listen for {callers} on {address}"))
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
    fn no_slip_in_a_config_hides_its_revocations() {
        let node = "node = 'sender'\nlisten = '[::]:1'\nkey = 'k'\ncharter = 'c'\nroot_key = 'r'";
        let endpoint = "[endpoint]\napi = '[::1]:2'\nadmin = '[::1]:3'\ndata = 'd'";
        let good = format!("{node}\n{endpoint}\n[endpoint.tls]\ncertificate = 'c'\nkey = 'k'\nclient_ca = 'a'\n");
        let file = tempfile::NamedTempFile::new().unwrap();
        for slip in [&b"readers = ['a'\n"[..], b"revoked = []\n", b"# M\xfcller\n", b"unrevoked = ['09']\nfoo\n"] {
            std::fs::write(&file, [good.as_bytes(), slip, b"revoked = [\n'01', # [old]\n'02']\n"].concat()).unwrap();
            let mut config = Config::parse(&good).unwrap();
            config.add_revocations_in(file.path());
            let revoked = std::collections::BTreeSet::from_iter(config.endpoint.unwrap().tls.unwrap().revoked);
            assert_eq!(Vec::from_iter(revoked), ["01", "02"]);
        }
    }

    #[test]
    fn a_setting_that_is_gone_or_misspelt_is_named() {
        assert!(!mesh("fast_router = false").unwrap().fast_router);
        for gone in ["ground", "packet_interval_us", "copies"] {
            assert!(mesh(&format!("{gone} = 3")).unwrap_err().to_string().contains(&format!("unknown field `{gone}`")));
        }
        assert!(mesh("fast_ruoter = true").unwrap_err().to_string().contains("unknown field `fast_ruoter`"));
    }
}

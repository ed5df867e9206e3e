//! Gives every member of both ends a Kafka front end for each stream.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;
use scree_base::NodeId;
use scree_faults::{ENDS, Members};
use scree_node::{Config, KafkaConfig, config_path};
use serde::{Deserialize, Serialize};

/// What `mesh.json` then gains.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Brokers {
    pub kafka_sender: SocketAddr,
    pub kafka_receiver: SocketAddr,
    /// Of all members, by seat. The two above are the first member's.
    pub kafka_senders: Vec<SocketAddr>,
    pub kafka_receivers: Vec<SocketAddr>,
    pub kafka_topic: String,
    /// Of each further stream, whose topic has its name, and by site. All the above are `main`'s.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub kafka_streams: BTreeMap<String, BTreeMap<NodeId, Vec<SocketAddr>>>,
}

/// Amends the configs of a mesh that has not started yet.
pub fn configure<'a>(
    dir: &Path,
    members: Members,
    streams: impl Iterator<Item = &'a String>,
    mut reserve: impl FnMut() -> Result<SocketAddr>,
) -> Result<Brokers> {
    let mut at_site = |stream: Option<&String>, end| -> Result<Vec<SocketAddr>> {
        let addresses: Vec<_> = members.of(end).map(|_| reserve()).collect::<Result<_>>()?;
        for (member, &listen) in members.of(end).zip(&addresses) {
            let (path, brokers) = (config_path(dir, member), addresses.iter().map(SocketAddr::to_string).collect());
            let mut config = Config::parse(&fs::read_to_string(&path)?)?;
            let endpoint = config.endpoint.as_mut().expect("a member is an endpoint");
            let section = match stream {
                Some(name) => &mut endpoint.streams.get_mut(name).expect("it has been founded").kafka,
                None => &mut endpoint.kafka,
            };
            *section = Some(KafkaConfig::new(listen, brokers));
            fs::write(path, toml::to_string(&config)?)?;
        }
        Ok(addresses)
    };
    let [kafka_senders, kafka_receivers] = [at_site(None, ENDS[0])?, at_site(None, ENDS[1])?];
    let mut kafka_streams = BTreeMap::<String, BTreeMap<_, _>>::new();
    for (name, end) in streams.flat_map(|name| ENDS.map(|end| (name, end))) {
        kafka_streams.entry(name.clone()).or_default().insert(end, at_site(Some(name), end)?);
    }
    let (kafka_sender, kafka_receiver, kafka_topic) =
        (kafka_senders[0], kafka_receivers[0], KafkaConfig::usual_topic());
    Ok(Brokers { kafka_sender, kafka_receiver, kafka_senders, kafka_receivers, kafka_topic, kafka_streams })
}

//! Gives every member of both ends a Kafka front end.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;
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
}

/// Amends the configs of a mesh that has not started yet.
pub fn configure(dir: &Path, members: Members, mut reserve: impl FnMut() -> Result<SocketAddr>) -> Result<Brokers> {
    let [senders, receivers] = ENDS.map(|end| -> Result<Vec<SocketAddr>> {
        let addresses: Vec<_> = members.of(end).map(|_| reserve()).collect::<Result<_>>()?;
        for (member, &listen) in members.of(end).zip(&addresses) {
            let (path, brokers) = (config_path(dir, member), addresses.iter().map(SocketAddr::to_string).collect());
            let mut config = Config::parse(&fs::read_to_string(&path)?)?;
            config.endpoint.as_mut().expect("a member is an endpoint").kafka = Some(KafkaConfig::new(listen, brokers));
            fs::write(path, toml::to_string(&config)?)?;
        }
        Ok(addresses)
    });
    let (kafka_senders, kafka_receivers, kafka_topic) = (senders?, receivers?, KafkaConfig::usual_topic());
    let (kafka_sender, kafka_receiver) = (kafka_senders[0], kafka_receivers[0]);
    Ok(Brokers { kafka_sender, kafka_receiver, kafka_senders, kafka_receivers, kafka_topic })
}

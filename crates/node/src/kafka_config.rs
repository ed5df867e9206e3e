//! `[endpoint.kafka]`, and `[endpoint.streams.NAME.kafka]`

use std::net::SocketAddr;
use std::num::NonZero;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// Kafka's own limit.
const TOPIC_BYTES_MAX: usize = 249;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KafkaConfig {
    pub listen: SocketAddr,
    /// `HOST:PORT` at which clients reach each member of this end, in the members' order. By default it is `listen`.
    #[serde(default)]
    pub brokers: Vec<String>,
    /// By default it is `scree` for `main`, and the name of any other stream.
    pub topic: Option<String>,
    // It gains clients that cannot be idempotent. It is off because their retries duplicate and reorder records. Turn it
    // on where that does no harm, as for logs. See journal/kafka.md.
    #[serde(default)]
    pub allow_non_idempotent: bool,
}

impl KafkaConfig {
    pub fn new(listen: SocketAddr, brokers: Vec<String>) -> KafkaConfig {
        KafkaConfig { listen, brokers, topic: None, allow_non_idempotent: false }
    }

    pub fn usual_topic() -> String {
        "scree".to_owned()
    }

    pub fn hosts_and_ports(&self) -> Result<Vec<(String, u16)>> {
        if self.brokers.is_empty() {
            ensure!(!self.listen.ip().is_unspecified(), "no client can call {}, so set `brokers`", self.listen);
            return Ok(vec![(self.listen.ip().to_string(), self.listen.port())]);
        }
        let parse = |text: &String| host_and_port(text.trim()).with_context(|| format!("{text:?} is not HOST:PORT"));
        self.brokers.iter().map(parse).collect()
    }

    pub fn check_members(&self, members: usize) -> Result<()> {
        let is_enough = self.hosts_and_ports()?.len() >= members;
        ensure!(is_enough, "`brokers` in [endpoint.kafka] must list each of the group's {members} members");
        Ok(())
    }

    pub(crate) fn check(&self) -> Result<()> {
        let is_legal = |topic: &String| (1..=TOPIC_BYTES_MAX).contains(&topic.len()) && topic.chars().all(is_of_name);
        ensure!(
            self.topic.iter().all(is_legal),
            "a topic's name is up to {TOPIC_BYTES_MAX} letters, digits, dots, hyphens and underscores"
        );
        self.hosts_and_ports().map(drop)
    }
}

fn host_and_port(text: &str) -> Option<(String, u16)> {
    let (name, port) = text.rsplit_once(':')?;
    let host = match text.parse::<SocketAddr>() {
        Ok(address) => (!address.ip().is_unspecified()).then(|| address.ip().to_string()),
        Err(_) => (!name.is_empty() && name.chars().all(is_of_name)).then(|| name.to_owned()),
    };
    Some((host?, port.parse::<NonZero<u16>>().ok()?.get()))
}

fn is_of_name(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || ".-_".contains(letter)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_are_given_only_addresses_that_they_can_call() {
        let given = |brokers: &[&str]| {
            let brokers = brokers.iter().map(|it| it.to_string()).collect();
            KafkaConfig::new("0.0.0.0:9092".parse().unwrap(), brokers).hosts_and_ports().ok()
        };
        assert_eq!(given(&[" a.example:1", "[fd00::1]:2"]), Some(vec![("a.example".into(), 1), ("fd00::1".into(), 2)]));
        for wrong in [&[][..], &["a"], &["a:0"], &["0.0.0.0:1"], &["fd00::1:2"], &["SSL://a:1"], &["a:1,b:1"]] {
            assert_eq!(given(wrong), None, "{wrong:?}");
        }
    }
}

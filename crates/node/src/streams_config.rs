//! A site's streams beside `main`, as the topology plans them and as the config hosts them.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use scree_base::{Lane, NodeId, PublicKey, Signed, Verified, decode, encode};
use scree_stream::{Declaration, Digest, STREAMS_MAX};
use serde::{Deserialize, Serialize};

use crate::{KafkaConfig, input, layout};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Class {
    Live,
    #[default]
    Bulk,
}

/// Under `streams` in the topology.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlannedStream {
    pub from: NodeId,
    #[serde(default)]
    pub class: Class,
}

/// `[endpoint.streams.NAME]`
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StreamConfig {
    pub declaration: PathBuf,
    /// In place of its folder inside `main`'s data folder.
    pub data: Option<PathBuf>,
    /// In place of its folder inside `main`'s anchor.
    pub anchor: Option<PathBuf>,
    #[serde(default)]
    pub class: Class,
    /// As `[endpoint.stream]` is for `main`.
    #[serde(default)]
    pub stream: scree_stream::Settings,
    /// As `[endpoint.kafka]` is for `main`.
    pub kafka: Option<KafkaConfig>,
}

/// What both sites have in `NAME.stream`.
pub struct StreamFile {
    pub declaration: Verified<Declaration>,
    /// No producer may know it.
    pub status_key: [u8; 32],
}

type Body = (Signed<Declaration>, [u8; 32]);

impl From<Class> for Lane {
    fn from(class: Class) -> Lane {
        if class == Class::Live { Lane::Live } else { Lane::Bulk }
    }
}

impl PlannedStream {
    /// Draws an id for each, unless no mesh could have these streams.
    pub fn declare_all(streams: &BTreeMap<String, PlannedStream>) -> Result<Vec<Declaration>> {
        ensure!(streams.len() < STREAMS_MAX, "a mesh has at most {STREAMS_MAX} streams, main included");
        streams.iter().map(|(name, it)| Ok(Declaration::draw(name, it.from, &mut rand::rng())?)).collect()
    }
}

impl StreamConfig {
    /// With the usual files.
    pub fn new(name: &str, class: Class, stream: scree_stream::Settings) -> StreamConfig {
        StreamConfig {
            declaration: layout::declaration(name).into(),
            data: None,
            anchor: None,
            class,
            stream,
            kafka: None,
        }
    }

    pub fn read_file(&self, name: &str, root: &PublicKey) -> Result<StreamFile> {
        let (path, bytes) = (self.declaration.display(), input::PROOF.read(&self.declaration)?);
        let (body, _) = decode::<(Body, Digest)>(&bytes)
            .ok()
            .filter(|(body, digest)| Digest::of(&encode(body)) == *digest)
            .with_context(|| format!("{path} is no declaration ({})", input::BINARY))?;
        let declaration = body.0.verify(root).with_context(|| format!("the root key has not signed {path}"))?;
        ensure!(declaration.name == name, "{path} declares {}, and not {name}", declaration.name);
        // It has the key of the stream's statuses.
        input::ensure_private(&self.declaration)?;
        Ok(StreamFile { declaration, status_key: body.1 })
    }
}

impl StreamFile {
    pub fn to_bytes(&self) -> Vec<u8> {
        let body: Body = (self.declaration.signed().clone(), self.status_key);
        encode(&(&body, Digest::of(&encode(&body))))
    }
}

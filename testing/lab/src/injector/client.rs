//! The lab's HTTP interfaces, from the outside.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use scree_base::NodeId;
use scree_faults::Fault;
use ureq::http::Response;
use ureq::{Agent, Body};

use super::NodeReport;

/// Room for a snapshot of many gigabytes.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(120);
const BODY_BYTES_MAX: u64 = 256 << 20;

/// Speaks to the injector, or to an endpoint's admin address.
#[derive(Clone)]
pub struct Client {
    agent: Agent,
    url: String,
}

impl Client {
    pub fn new(url: &str) -> Client {
        Client { agent: agent(ANSWER_WAIT_MAX), url: url.to_owned() }
    }

    /// The same client with less patience.
    pub fn within(self, wait_max: Duration) -> Client {
        Client { agent: agent(wait_max), ..self }
    }

    /// Returns once all are in force.
    pub fn inject(&self, faults: &[Fault]) -> Result<()> {
        self.post("/events", &serde_json::to_vec(faults)?).map(drop)
    }

    pub fn nodes(&self) -> Result<BTreeMap<NodeId, NodeReport>> {
        Ok(serde_json::from_slice(&self.get("/nodes")?)?)
    }

    pub fn get(&self, path: &str) -> Result<Vec<u8>> {
        let url = format!("{}{path}", self.url);
        body(self.agent.get(&url).call()).context(url)
    }

    pub fn post(&self, path: &str, content: &[u8]) -> Result<Vec<u8>> {
        let url = format!("{}{path}", self.url);
        body(self.agent.post(&url).send(content)).context(url)
    }
}

fn agent(wait_max: Duration) -> Agent {
    Agent::config_builder().http_status_as_error(false).proxy(None).timeout_global(Some(wait_max)).build().into()
}

fn body(response: Result<Response<Body>, ureq::Error>) -> Result<Vec<u8>> {
    let mut response = response?;
    let bytes = response.body_mut().with_config().limit(BODY_BYTES_MAX).read_to_vec()?;
    ensure!(response.status().is_success(), "{}: {}", response.status(), String::from_utf8_lossy(&bytes).trim());
    Ok(bytes)
}

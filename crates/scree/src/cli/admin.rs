//! Talks to the admin addresses of one end.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::ops::Deref;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use itertools::Itertools;
use scree_api::{Address, Tls};
use scree_base::NodeId;
use scree_endpoint::{Finding, Health, Summary, VERDICT_WAIT_MAX};
use scree_node::process::printable;
use scree_stream::Report;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio_rustls::rustls::crypto::ring;
use ureq::tls::{ClientCert, PemItem, PrivateKey, TlsConfig};

use super::tls::TlsOptions;

/// Within the ten seconds that monitoring systems commonly allow a check.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(5);
/// The endpoint first waits for all who hold a copy.
const FRESH_WAIT_MAX: Duration = VERDICT_WAIT_MAX.saturating_add(Duration::from_secs(3));
/// An endpoint may first ask who still uses a key, and a large mesh's log takes a while to apply.
const EXCHANGE_WAIT_MAX: Duration = Duration::from_secs(60);
/// Some answers have a line for each relay.
const ANSWER_BYTES_MAX: u64 = 512 << 20;
/// For the other members, once the leader has answered.
const STRAGGLER_WAIT_MAX: Duration = Duration::from_millis(200);
/// Of a refusal, which may be a proxy's whole page.
const QUOTED_CHARS_MAX: usize = 200;

#[derive(clap::Args)]
pub struct Admins {
    /// An endpoint's admin address, or those of a group's members with commas between them
    #[arg(long, default_value = "127.0.0.1:7402")]
    at: String,
    #[command(flatten)]
    tls: TlsOptions,
    /// That all requests are about.
    #[arg(skip)]
    stream: Option<String>,
}

pub struct Answer {
    pub admin: Admin,
    pub json: String,
    pub status: Status,
}

#[derive(Deserialize)]
pub struct Status {
    #[serde(flatten)]
    pub summary: Summary,
    #[serde(flatten)]
    report: Report,
}

#[derive(Deserialize)]
pub struct Positions {
    pub first: u64,
    pub last: u64,
}

/// What every version's status has.
#[derive(Debug, Deserialize)]
pub struct OtherVersion {
    pub node: String,
    pub health: Health,
    pub findings: Vec<Finding>,
}

/// The outcomes of asking each address at once.
pub struct Poll {
    /// At least one, in the order of [`Admins::ask`].
    pub answers: Vec<Answer>,
    /// By place in the list, with the address.
    errors: BTreeMap<usize, (String, anyhow::Error)>,
    outcomes: mpsc::Receiver<(usize, String, Result<Answer>)>,
}

#[derive(Clone)]
pub struct Admin {
    agent: ureq::Agent,
    address: Address,
    has_tls: bool,
    /// Of each path.
    prefix: String,
}

impl Admins {
    /// Without a name the status is the whole site's, and so is a drain. Other orders are then for `main`.
    pub fn select(&mut self, stream: Option<&str>) {
        self.stream = stream.map(str::to_owned);
    }

    /// Gives at least one status. The first speaks for the end: the leader's, or else one of the latest term.
    pub fn ask(&self) -> Result<Vec<Answer>> {
        self.ask_within(STRAGGLER_WAIT_MAX)
    }

    /// The same, and the other members have as long as the leader.
    pub fn ask_all(&self) -> Result<Vec<Answer>> {
        self.ask_within(ANSWER_WAIT_MAX)
    }

    /// Gives the first of those. Among several members, a follower that is well cannot stand in for its leader.
    pub fn ask_for_end(&self) -> Result<Answer> {
        let first = self.ask()?.swap_remove(0);
        match first.status.other_leader().filter(|_| self.at.contains(',')) {
            Some(leader) => bail!("No status from {leader}, which leads"),
            None => Ok(first),
        }
    }

    /// Asks an address that `--at` need not list.
    pub fn ask_other(&self, address: SocketAddr) -> Result<Answer> {
        self.each(&address.to_string())?.swap_remove(0).ask("/status?unshown", ANSWER_WAIT_MAX)
    }

    /// Returns soon after the leader has answered.
    pub fn poll(&self) -> Result<Poll> {
        self.poll_within(STRAGGLER_WAIT_MAX)
    }

    fn ask_within(&self, straggler_wait: Duration) -> Result<Vec<Answer>> {
        Ok(self.poll_within(straggler_wait)?.answers)
    }

    fn poll_within(&self, straggler_wait: Duration) -> Result<Poll> {
        self.gather(straggler_wait).with_context(|| format!("No status from {}", self.at.trim()))
    }

    fn gather(&self, straggler_wait: Duration) -> Result<Poll> {
        let (sender, outcomes) = mpsc::channel();
        for (index, admin) in self.each(&self.at)?.into_iter().enumerate() {
            let (sender, address) = (sender.clone(), admin.address.to_string());
            let ask = move || drop(sender.send((index, address, admin.ask("/status?unshown", ANSWER_WAIT_MAX))));
            thread::Builder::new().spawn(ask)?;
        }
        drop(sender);
        let mut poll = Poll { answers: Vec::new(), errors: BTreeMap::new(), outcomes };
        while poll.take_next(if poll.answers.iter().any(Answer::leads) { straggler_wait } else { Duration::MAX }) {}
        if poll.answers.is_empty() {
            let reasons = poll.errors.values().map(|(_, error)| format!("{error:#}")).dedup().join("; ");
            let others = poll.errors.into_values().filter_map(|(_, error)| error.downcast::<OtherVersion>().ok());
            return Err(others.max_by_key(|it| it.health).map_or_else(|| anyhow!(reasons), anyhow::Error::msg));
        }
        let is_one_end = poll.answers.iter().map(|answer| answer.status.summary.node.end()).all_equal();
        ensure!(is_one_end, "these are addresses of both ends; ask one end at a time");
        let rank = |answer: &Answer| (answer.leads(), answer.status.summary.group.as_ref().map(|group| group.term));
        poll.answers.sort_by_key(|answer| (std::cmp::Reverse(rank(answer)), answer.status.summary.node));
        Ok(poll)
    }

    fn each(&self, at: &str) -> Result<Vec<Admin>> {
        let tls = self.tls.load()?;
        let addresses = Address::parse_list(at, tls.is_some())?;
        let mut config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).max_redirects(0);
        if let Some(tls) = &tls {
            config = config.tls_config(tls_config(&tls.checked()?)?);
        }
        let agent = config.timeout_global(Some(ANSWER_WAIT_MAX)).build().new_agent();
        let prefix = self.stream.as_ref().map_or(String::new(), |name| format!("/streams/{name}"));
        Ok(addresses
            .into_iter()
            .map(|address| Admin { agent: agent.clone(), address, has_tls: tls.is_some(), prefix: prefix.clone() })
            .collect())
    }
}

impl Poll {
    /// Waits for each address that has yet to answer or fail. Late answers go last.
    pub fn finish(&mut self) {
        self.wait_for_others(Duration::MAX);
    }

    /// The same, until none has come for so long.
    pub fn wait_for_others(&mut self, patience: Duration) {
        while self.take_next(patience) {}
    }

    /// Each address that has given no status, and why.
    pub fn failures(&self) -> Vec<String> {
        self.errors.values().map(|(address, error)| format!("No status from {address}: {error:#}.")).collect()
    }

    fn take_next(&mut self, patience: Duration) -> bool {
        match self.outcomes.recv_timeout(patience) {
            Ok((_, _, Ok(answer))) => self.answers.push(answer),
            Ok((index, address, Err(error))) => drop(self.errors.insert(index, (address, error))),
            Err(_) => return false,
        }
        true
    }
}

impl fmt::Display for OtherVersion {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} runs another version than this program", printable(&self.node))
    }
}

/// Of the stream that was asked for, or else of `main`.
impl Deref for Status {
    type Target = Report;

    fn deref(&self) -> &Report {
        &self.report
    }
}

impl Status {
    /// That one, which has no name here, and those of all further streams.
    pub fn reports(&self) -> impl Iterator<Item = (Option<&str>, &Report)> {
        let further = self.summary.streams.iter().map(|(name, it)| (Some(name.as_str()), &it.report));
        [(None, &self.report)].into_iter().chain(further)
    }

    /// In words, of each stream.
    pub fn given_up(&self) -> impl Iterator<Item = String> {
        self.reports().flat_map(|(name, it)| {
            let losses = [(&it.rolled_back, "may have been saved and read"), (&it.unsaved_lost, "were never saved")];
            losses.into_iter().flat_map(move |(spans, fate)| {
                spans.iter().map(move |span| format!("positions {span}{}, which {fate}", of_stream(name)))
            })
        })
    }

    /// The leader that this member follows.
    pub fn other_leader(&self) -> Option<NodeId> {
        self.summary.group.as_ref()?.leader.filter(|&leader| leader != self.summary.node)
    }
}

impl Answer {
    /// A lone endpoint does.
    pub fn leads(&self) -> bool {
        let Summary { node, group, .. } = &self.status.summary;
        group.as_ref().is_none_or(|group| group.leader == Some(*node))
    }
}

impl Admin {
    /// Gives the endpoint's words.
    pub fn order(&self, path: &str) -> Result<String> {
        let words = self.read(self.agent.post(self.url(path)).send_empty())?;
        Ok(printable(words.trim()))
    }

    /// Gets what is at `path`, or puts `file` there, for a request that may take long.
    pub fn exchange<T: DeserializeOwned>(&self, path: &str, file: Option<&[u8]>) -> Result<T> {
        self.exchange_within(path, file, EXCHANGE_WAIT_MAX)
    }

    pub fn exchange_within<T: DeserializeOwned>(&self, path: &str, file: Option<&[u8]>, wait: Duration) -> Result<T> {
        let (url, patience) = (self.url(path), Some(wait));
        let json = self.read(match file {
            None => self.agent.get(url).config().timeout_global(patience).build().call(),
            Some(file) => self.agent.put(url).config().timeout_global(patience).build().send(file),
        });
        serde_json::from_str(&json?).context("its answer is not an endpoint's")
    }

    /// Has the endpoint ask every holder of a copy first.
    pub fn ask_afresh(&self) -> Result<Answer> {
        self.clone().ask("/status?fresh", FRESH_WAIT_MAX).with_context(|| format!("No status from {}", self.address))
    }

    fn url(&self, path: &str) -> String {
        format!("{}{}{path}", self.address, self.prefix)
    }

    fn ask(self, path: &str, patience: Duration) -> Result<Answer> {
        let request = self.agent.get(self.url(path)).config().timeout_global(Some(patience));
        let json = self.read(request.build().call())?;
        let status =
            serde_json::from_str(&json).map_err(|error| match serde_json::from_str::<OtherVersion>(&json) {
                Ok(other) => anyhow::Error::msg(other),
                Err(_) => anyhow!(error).context("its answer is not an endpoint's status"),
            })?;
        Ok(Answer { admin: self, json, status })
    }

    fn read(&self, response: Result<ureq::http::Response<ureq::Body>, ureq::Error>) -> Result<String> {
        let mut response = match response {
            Err(ureq::Error::Protocol(_)) if !self.has_tls => {
                bail!(
                    "it does not answer in plain HTTP. Is it the admin address? If it has TLS, add --ca, --cert and --key"
                )
            }
            Err(ureq::Error::Io(error)) => return Err(ureq::Error::Io(scree_api::explain_expiry(error)).into()),
            response => response?,
        };
        let body = response.body_mut().with_config().limit(ANSWER_BYTES_MAX).lossy_utf8(true).read_to_string()?;
        let quote = || printable(&format!("{:.QUOTED_CHARS_MAX$}", body.split_whitespace().join(" ")));
        ensure!(response.status().is_success(), "{}: {}", response.status(), quote());
        Ok(body)
    }
}

/// Follows positions.
pub fn of_stream(name: Option<&str>) -> String {
    name.map_or(String::new(), |name| format!(" of {}", printable(name)))
}

/// The members of a group that no address has answered as.
pub fn silent_members(answers: &[Answer], excused: &[NodeId]) -> impl Iterator<Item = NodeId> {
    let members = answers[0].status.summary.group.iter().flat_map(|group| &group.members).map(|member| member.name);
    members.filter(|member| !excused.contains(member) && answers.iter().all(|it| it.status.summary.node != *member))
}

fn tls_config(tls: &Tls) -> Result<TlsConfig> {
    let certificates = |pem| -> Vec<_> {
        let certificate =
            |item| if let Ok(PemItem::Certificate(certificate)) = item { Some(certificate) } else { None };
        ureq::tls::parse_pem(pem).filter_map(certificate).collect()
    };
    // The parser's own error is left out, since it can quote the file.
    let key = PrivateKey::from_pem(&tls.key).map_err(|_| anyhow!("--key holds no private key in PEM form"))?;
    let config = TlsConfig::builder().root_certs(certificates(&tls.ca).into());
    let config = config.client_cert(Some(ClientCert::new_with_certs(&certificates(&tls.certificate), key)));
    #[allow(deprecated, reason = "the endpoints have no other ciphers")]
    Ok(config.unversioned_rustls_crypto_provider(Arc::new(ring::default_provider())).build())
}

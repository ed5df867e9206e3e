//! `scree group`, and `scree member grow`

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use scree_base::NodeId;
use scree_node::key_file::read_node_key;
use scree_node::membership::{Member, Roster};
use scree_stream::State;

use super::admin::{Admins, Answer, Status};
use super::scope::stream_name;
use super::values;

const ELECTION_WAIT_MAX: Duration = Duration::from_secs(20);
const LOOK_GAP: Duration = Duration::from_millis(50);

#[derive(clap::Subcommand)]
pub enum Group {
    /// Pass the lead to another member, and wait until that has been elected
    Handover {
        /// Such as sender.1. By default, the member that lags least
        #[arg(long, value_name = "MEMBER")]
        to: Option<NodeId>,
        #[command(flatten)]
        admins: Admins,
    },
    /// Let a group that waits for members go on without them. Unsaved messages that only they have then need `scree salvage`
    Excuse {
        #[arg(required = true)]
        members: Vec<NodeId>,
        /// Only in this stream [default: in all that wait for them]
        #[arg(long, value_name = "NAME", value_parser = stream_name)]
        stream: Option<String>,
        #[command(flatten)]
        admins: Admins,
    },
}

#[derive(clap::Args)]
pub struct Grow {
    /// sender or receiver
    end: NodeId,
    /// For each new member, what `scree keygen` printed on its machine
    #[arg(long, value_delimiter = ',', required = true)]
    keys: Vec<PathBuf>,
    /// Where each new member listens for relays
    #[arg(long, value_delimiter = ',', required = true, value_parser = values::address)]
    addresses: Vec<SocketAddr>,
    /// Where each new member listens for the others. An endpoint that has been alone comes first
    #[arg(long, value_delimiter = ',', required = true, value_parser = values::address)]
    peer_addresses: Vec<SocketAddr>,
}

impl Group {
    pub fn run(self) -> Result<()> {
        match self {
            Group::Handover { to, admins } => {
                let path = to.map_or("/group/handover".to_owned(), |heir| format!("/group/handover/{heir}"));
                outln!("{}", find_leader(&admins)?.admin.order(&path).context("the lead was not handed over")?)
            }
            Group::Excuse { members, stream, mut admins } => {
                admins.select(stream.as_deref());
                excuse(&admins, &members)
            }
        }
    }
}

fn find_leader(admins: &Admins) -> Result<Answer> {
    let first = admins.ask()?.swap_remove(0);
    match group_of(&first)?.leader {
        Some(_) if first.leads() => Ok(first),
        Some(leader) => bail!("{leader} leads, and none of these addresses is its own"),
        None => bail!("no member leads; `scree status` says why"),
    }
}

/// It counts only once all the others have been told.
fn excuse(admins: &Admins, excused: &[NodeId]) -> Result<()> {
    let answers = admins.ask()?;
    let group = group_of(&answers[0])?;
    if let Some(other) = excused.iter().find(|member| !group.waits_for.contains(member)) {
        bail!("the group does not wait for {other}");
    }
    let has_answered = |member: &NodeId| answers.iter().any(|answer| answer.status.summary.node == *member);
    if let Some(running) = excused.iter().find(|member| has_answered(member)) {
        bail!("{running} still runs; mend its disk or its network, or stop it first");
    }
    let others = group.members.iter().map(|member| member.name).filter(|member| !excused.contains(member));
    let untold = others.filter(|member| !has_answered(member)).join(" and ");
    ensure!(untold.is_empty(), "every other member must be told, and none of these addresses answers as {untold}");
    for (answer, member) in answers.iter().unique_by(|it| it.status.summary.node).cartesian_product(excused) {
        let node = answer.status.summary.node;
        let words =
            answer.admin.order(&format!("/group/excuse/{member}")).with_context(|| format!("{node} refuses"))?;
        outln!("{node}: {words}")?;
    }
    let are_all_led = |first: &Answer, _: &_| first.status.summary.streams.values().all(|it| it.leader.is_some());
    await_leader(admins, are_all_led).context("the others have elected no leader")
}

/// Gives the leader an order that only its successor acts on, and waits for that one.
pub fn order_next_leader(admins: &Admins, path: &str, has_effect: impl Fn(&Status) -> bool) -> Result<()> {
    let leader = find_leader(admins)?;
    let term = group_of(&leader)?.term;
    leader.admin.order(path)?;
    await_leader(admins, |first, group| group.term > term && has_effect(&first.status))
        .context("the leader has taken the order, but it has had no effect yet")?;
    outln!("The group has a new leader, which acts on the order.")
}

fn await_leader(admins: &Admins, fits: impl Fn(&Answer, &scree_endpoint::Group) -> bool) -> Result<()> {
    let deadline = Instant::now() + ELECTION_WAIT_MAX;
    loop {
        let first = admins.ask()?.swap_remove(0);
        let group = group_of(&first)?;
        // One that has only just won has yet to load what its predecessor has left.
        let is_in_office = !first.leads() || first.status.state != State::Following;
        if group.leader.is_some() && is_in_office && fits(&first, group) {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "`scree status` says why");
        std::thread::sleep(LOOK_GAP);
    }
}

fn group_of(answer: &Answer) -> Result<&scree_endpoint::Group> {
    let summary = &answer.status.summary;
    summary.group.as_ref().with_context(|| format!("the {} is no group", summary.node))
}

impl Grow {
    pub fn apply(self, roster: &mut Roster) -> Result<()> {
        let Grow { end, keys, addresses, peer_addresses } = self;
        ensure!([NodeId::SENDER, NodeId::RECEIVER].contains(&end), "only the sender or the receiver can grow");
        ensure!(keys.len() == addresses.len(), "give one of --addresses for each of --keys");
        let before = end.seats().filter(|member| roster.members.contains_key(member)).count();
        let after = before + keys.len();
        ensure!(matches!(after, 3 | 5), "the {end} would have {after} members, and an end has 1, 3 or 5");
        for (node, (key, address)) in end.seats().skip(before).zip(keys.iter().zip(addresses)) {
            roster.members.insert(node, Member::new(address, read_node_key(key)?));
        }
        let lacking = end.seats().take(after).filter(|node| roster.members[node].peer_address.is_none()).collect_vec();
        let names = lacking.iter().join(", ");
        ensure!(peer_addresses.len() == lacking.len(), "give one of --peer-addresses for each of {names}");
        for (node, address) in lacking.into_iter().zip(peer_addresses) {
            roster.member(node)?.peer_address = Some(address);
        }
        Ok(())
    }
}

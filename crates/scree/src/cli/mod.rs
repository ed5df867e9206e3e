//! The subcommands, each in the module of its name. `node` has the three daemons, and `readers`, `upkeep` and
//! `verify` the small ones.

/// Like `println!`, but a failure is an error and no panic.
macro_rules! outln {
    ($($words:tt)*) => {
        anyhow::Context::context($crate::cli::whole_lines::print((format!($($words)*) + "\n").as_bytes()), "cannot print")
    };
}

mod access;
mod admin;
mod arrivals;
mod backup;
mod check;
mod drain;
mod fleet;
mod group;
mod init;
mod json_lines;
mod lines;
mod member;
mod node;
mod node_user;
mod offsets;
mod place;
mod plan;
mod port_holder;
mod publish;
mod read;
mod readers;
mod reinstate;
mod reload;
mod salvage;
mod scan;
mod scope;
mod send;
mod status;
mod stream;
mod tls;
mod tunnel;
mod upkeep;
mod values;
mod verify;
mod vouch;
mod whole_lines;

use std::io::Write;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use scree_base::NodeId;
use scree_node::process::say;

/// Carries ordered streams of messages across a mesh of relays that may be hostile.
#[derive(Parser)]
#[command(name = "scree", version)]
pub enum Command {
    /// Propose links for a list of machines, and say what must fall to cut the stream
    Plan(plan::Plan),
    /// Create the keys, charters and configs of a new mesh
    Init(init::Init),
    /// Make a node's secret key, and print the public half
    Keygen(upkeep::Keygen),
    /// Make the key that a node is to change to, and print the public half
    Rekey(upkeep::Rekey),
    /// Change who belongs to the mesh, and sign that
    Member(member::Member),
    /// Add a stream to a mesh, or sign its streams with a new root key
    Stream(stream::Stream),
    /// Have the mesh carry signed changes to every node, and name those that lag
    Publish(publish::Publish),
    /// Hand over the lead of a group, or end its wait for a member
    #[command(subcommand)]
    Group(group::Group),
    /// Close the sender to new messages, and wait until all that it has accepted is saved
    Drain(drain::Drain),
    /// Put a new charter or key in a node's folder, if it fits and is not an old one
    Install(upkeep::Install),
    /// Have a node reload its files, and fail unless it has taken them all
    Reload(reload::Reload),
    /// Check a config or a topology, and count its paths
    Check(check::Check),
    /// Make the TLS certificates that say who may submit, read and look
    #[command(subcommand)]
    Access(access::Access),
    /// Run the endpoint that accepts messages
    Sender(node::Node),
    /// Run the endpoint that outputs messages
    Receiver(node::Node),
    /// Run a relay
    Relay(node::Node),
    /// Overrule a stop at an endpoint's next start, or let it take plain clients again. It keeps its log
    Reinstate(reinstate::Reinstate),
    /// Copy an endpoint's data folder while it runs, or verify such a copy
    Backup(backup::Backup),
    /// Have one end read its whole log now, before the other end's disk is given up
    Scan(scan::Scan),
    /// List accepted messages that the stream went on without, and submit them
    Salvage(salvage::Salvage),
    /// Take the files that the status calls unproven for the stream's own
    Vouch(vouch::Vouch),
    /// Submit messages from standard input, and wait until all are saved
    Send(send::Send),
    /// Print the stream
    Read(read::Read),
    /// Run a program, and kill all that it has started if the read dies. `read --exec` runs it
    #[command(hide = true)]
    Ward(read::Ward),
    /// Take lines back for a read that is killed or stopped. `read` runs it
    #[command(hide = true)]
    Guard(read::Guard),
    /// Say how far a named reader has processed the stream, which lets the endpoints prune it
    Confirm(readers::Confirm),
    /// End the refusal of a named reader that claimed a message that the stream lacks
    ResetReader(readers::ResetReader),
    /// Carry TCP connections between the two sites, over a pair of streams
    Tunnel(tunnel::Tunnel),
    /// List or set the offsets of Kafka's consumer groups, at the receiver
    Offsets(offsets::Offsets),
    /// Say whether the stream is healthy, and if not, why
    Status(status::Status),
    /// Call all nodes, and list each one's last contact, version, serial and links
    Fleet(fleet::Fleet),
    /// Work with the receiver's signed receipts
    #[command(subcommand)]
    Receipt(Proof<verify::VerifyReceipt>),
    /// Work with the evidence behind exclusions
    #[command(subcommand)]
    Evidence(Proof<verify::Verify>),
    /// Print a script that completes these commands in a shell
    Completions { shell: clap_complete::Shell },
}

#[derive(Subcommand)]
pub enum Proof<T: clap::Args> {
    /// Check a file offline, and say what it proves
    Verify(T),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Command::Status(status) => return Ok(status.run()),
            Command::Plan(plan) => plan.run(),
            Command::Init(init) => init.run(),
            Command::Keygen(keygen) => keygen.run(),
            Command::Rekey(rekey) => rekey.run(),
            Command::Member(member) => member.run(),
            Command::Stream(stream) => stream.run(),
            Command::Publish(publish) => publish.run(),
            Command::Fleet(fleet) => fleet.run(),
            Command::Group(group) => group.run(),
            Command::Drain(drain) => drain.run(),
            Command::Install(install) => install.run(),
            Command::Reload(reload) => reload.run(),
            Command::Check(check) => check.run(),
            Command::Access(access) => access.run(),
            Command::Sender(node) => node.run_endpoint(NodeId::SENDER),
            Command::Receiver(node) => node.run_endpoint(NodeId::RECEIVER),
            Command::Relay(node) => node.run_relay(),
            Command::Reinstate(reinstate) => reinstate.run(),
            Command::Backup(backup) => backup.run(),
            Command::Scan(scan) => scan.run(),
            Command::Salvage(salvage) => salvage.run(),
            Command::Vouch(vouch) => vouch.run(),
            Command::Send(send) => run_client(send.run()),
            Command::Read(read) => run_client(read.run()),
            Command::Ward(ward) => return ward.run(),
            Command::Guard(guard) => guard.run(),
            Command::Confirm(confirm) => run_client(confirm.run()),
            Command::ResetReader(reset) => run_client(reset.run()),
            Command::Tunnel(tunnel) => run_client(tunnel.run()),
            Command::Offsets(offsets) => offsets.run(),
            Command::Receipt(Proof::Verify(verify)) => verify.run(),
            Command::Evidence(Proof::Verify(verify)) => verify.evidence(),
            Command::Completions { shell } => print_completions(shell),
        }
        .map(|()| ExitCode::SUCCESS)
    }
}

fn print_completions(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Command::command(), "scree", &mut script);
    anyhow::Context::context(std::io::stdout().write_all(&script), "cannot print")
}

fn run_client(client: impl Future<Output = Result<()>>) -> Result<()> {
    scree_node::process::log_to_stderr();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .on_thread_start(whole_lines::leave_signals_to_printer)
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(client);
    // A read of standard input cannot be cancelled, and must not hold up the exit.
    runtime.shutdown_background();
    scree_node::process::await_log();
    outcome
}

//! `scree access`

use std::path::PathBuf;

use anyhow::{Result, ensure};
use itertools::Itertools;
use scree_endpoint::access::{Right, mint};
use scree_node::expiry::VALID_DAYS;
use scree_stream::MAIN;

use super::scope::stream_name;
use super::values;

#[derive(clap::Subcommand)]
pub enum Access {
    /// Create an authority: ca.crt, which endpoints and clients need, and ca.key, which stays offline
    Init {
        #[arg(long, value_parser = values::new_folder())]
        dir: PathBuf,
    },
    /// Write NAME.crt and NAME.key, for an endpoint or for a client
    Issue(Issue),
}

#[derive(clap::Args)]
pub struct Issue {
    #[arg(value_parser = file_stem)]
    name: String,
    /// The authority's folder, which also gets the new files
    #[arg(long)]
    dir: PathBuf,
    /// For an endpoint: a name or an address by which clients reach it
    #[arg(long, value_delimiter = ',', value_parser = host_pattern)]
    host: Vec<String>,
    /// May submit as this producer. A * at the end stands for any rest
    #[arg(long, value_name = "PRODUCER", value_parser = name_pattern)]
    submit: Vec<String>,
    // This right, `watch` and `admin` gain what they say, and are off so that a certificate has only what it was
    // given. Turn them on for a consumer, a monitor and an operator. Nothing was measured. See journal/control-room.md.
    /// May read the stream
    #[arg(long)]
    read: bool,
    /// May confirm as this named reader
    #[arg(long, value_name = "READER", value_parser = name_pattern)]
    confirm: Vec<String>,
    /// The streams in which it may submit, read and confirm as given
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = stream_name, default_value = MAIN)]
    stream: Vec<String>,
    /// Other streams for --read and --confirm, as for a program that sends commands and reads their results
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = stream_name)]
    read_stream: Vec<String>,
    // Off by default, as `read` is and for its reason.
    /// May see status, metrics, the page and evidence, and change nothing
    #[arg(long)]
    watch: bool,
    // Off by default, as `read` is and for its reason.
    /// May watch, give orders at the admin address, and reset a refused reader
    #[arg(long)]
    admin: bool,
    #[arg(long, default_value_t = VALID_DAYS, value_parser = values::days())]
    days: u32,
}

impl Access {
    pub fn run(self) -> Result<()> {
        match self {
            Access::Init { dir } => mint::found(&dir).map(|()| super::say("signed: ca.crt, a new authority")),
            Access::Issue(issue) => {
                let serial = mint::issue(&issue.dir, &issue.name, &issue.host, &issue.rights(), issue.days)?;
                outln!("serial {serial}")?;
                let grants = issue.rights().into_iter().chain(issue.host.clone()).join(" ");
                // Scripts take all of standard output for the serial.
                super::say(&format!("signed: {} has {grants}, for {} days", issue.name, issue.days));
                Ok(())
            }
        }
    }
}

impl Issue {
    fn rights(&self) -> Vec<String> {
        let submit = self.submit.iter().map(|producer| Right::Submit(producer)).cartesian_product(&self.stream);
        let read = self.confirm.iter().map(|reader| Right::Confirm(reader)).chain(self.read.then_some(Right::Read));
        let read = read.cartesian_product(if self.read_stream.is_empty() { &self.stream } else { &self.read_stream });
        let of_streams = submit.chain(read).map(|(right, stream)| right.uri(Some(&**stream).filter(|&it| it != MAIN)));
        let of_site = self.watch.then_some(Right::Watch).into_iter().chain(self.admin.then_some(Right::Admin));
        of_streams.chain(of_site.map(|right| right.uri(None))).collect()
    }
}

fn file_stem(text: &str) -> Result<String> {
    ensure!(is_tidy(text) && !text.contains('/'), "expected a name for two files, with no `/` or stray white space");
    Ok(text.to_owned())
}

fn host_pattern(text: &str) -> Result<String> {
    let (star, host) = text.trim().strip_prefix("*.").map_or(("", text), |domain| ("*.", domain));
    Ok(format!("{star}{}", values::host(host)?.to_str().trim_end_matches('.')))
}

fn name_pattern(text: &str) -> Result<String> {
    ensure!(is_tidy(text), "the name is empty or has stray white space");
    ensure!(!text.contains(','), "a comma makes no list here: repeat the option for each name");
    ensure!(!text.strip_suffix('*').unwrap_or(text).contains('*'), "a `*` can only be at the end");
    Ok(text.to_owned())
}

fn is_tidy(text: &str) -> bool {
    !text.is_empty() && text.trim() == text && !text.contains(char::is_control)
}

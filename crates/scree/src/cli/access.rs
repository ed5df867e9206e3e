//! `scree access`

use std::path::PathBuf;

use anyhow::Result;
use scree_endpoint::access::{Right, mint};
use scree_node::expiry::VALID_DAYS;

#[derive(clap::Subcommand)]
pub enum Access {
    /// Create an authority: ca.crt, which endpoints and clients need, and ca.key, which stays offline
    Init {
        #[arg(long)]
        dir: PathBuf,
    },
    /// Write NAME.crt and NAME.key, for an endpoint or for a client
    Issue(Issue),
}

#[derive(clap::Args)]
pub struct Issue {
    name: String,
    /// The authority's folder, which also gets the new files
    #[arg(long)]
    dir: PathBuf,
    /// For an endpoint: a name or an address by which clients reach it
    #[arg(long)]
    host: Vec<String>,
    /// May submit as this producer. A * at the end stands for any rest
    #[arg(long, value_name = "PRODUCER")]
    submit: Vec<String>,
    // This right and `admin` gain what they say, and are off so that a certificate has only what it was given. Turn
    // this on for a consumer, and that for an operator or a monitor. Nothing was measured, and they have no journal
    // entry.
    /// May read the stream
    #[arg(long)]
    read: bool,
    /// May confirm as this named reader
    #[arg(long, value_name = "READER")]
    confirm: Vec<String>,
    // Off by default, as `read` is and for its reason.
    /// May use the admin address, and reset a refused reader
    #[arg(long)]
    admin: bool,
    #[arg(long, default_value_t = VALID_DAYS, value_parser = clap::value_parser!(u32).range(..=36_500))]
    days: u32,
}

impl Access {
    pub fn run(self) -> Result<()> {
        match self {
            Access::Init { dir } => mint::found(&dir),
            Access::Issue(issue) => {
                let serial = mint::issue(&issue.dir, &issue.name, &issue.host, &issue.rights(), issue.days)?;
                outln!("serial {serial}")?;
                Ok(())
            }
        }
    }
}

impl Issue {
    fn rights(&self) -> Vec<Right<'_>> {
        let submit = self.submit.iter().map(|producer| Right::Submit(producer));
        let confirm = self.confirm.iter().map(|reader| Right::Confirm(reader));
        submit
            .chain(confirm)
            .chain(self.read.then_some(Right::Read))
            .chain(self.admin.then_some(Right::Admin))
            .collect()
    }
}

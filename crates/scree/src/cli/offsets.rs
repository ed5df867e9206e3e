//! `scree offsets`

use anyhow::Result;
use scree_node::process::printable;

use super::admin::Admins;
use super::scope::stream_name;

#[derive(clap::Args)]
#[command(mut_arg("at", |at| at.default_value("127.0.0.1:7403")))]
pub struct Offsets {
    /// The stream that the groups consume, which that site must receive [default: main]
    #[arg(long, value_name = "NAME", value_parser = stream_name)]
    stream: Option<String>,
    /// Have this group go on from the offset in --to. That also ends its refusal
    #[arg(long, value_name = "GROUP", requires = "to", group = "order")]
    set: Option<String>,
    /// Of the next record to be consumed, which is the position of the last one processed
    #[arg(long, value_name = "OFFSET", requires = "set")]
    to: Option<u64>,
    /// Remove a group that has no members
    #[arg(long, value_name = "GROUP", group = "order")]
    forget: Option<String>,
    // It gains service for new groups after offsets were lost. It is off because a group whose offset has gone would
    // skip or repeat records. Turn it on once each of those is set. See journal/kafka.md.
    /// Let groups that are not listed start as new ones. First set each that has consumed before
    #[arg(long, group = "order")]
    allow_new_groups: bool,
    // It gains a coordinator that serves again. It is off because it gives up every offset. Turn it on only when the
    // member that has the newest is gone for good. See journal/offset-revisions.md.
    /// Drop all offsets, so that a leader need not wait for a member that is gone. Every group is then refused
    #[arg(long, group = "order")]
    start_over: bool,
    #[command(flatten)]
    admins: Admins,
}

impl Offsets {
    pub fn run(mut self) -> Result<()> {
        self.admins.select(self.stream.as_deref());
        let (path, body) = match (self.set.zip(self.to), self.forget) {
            (Some((group, offset)), _) => (format!("/set/{offset}"), Some(group)),
            (_, Some(group)) => ("/forget".to_owned(), Some(group)),
            _ if self.allow_new_groups => ("/allow-new-groups".to_owned(), Some(String::new())),
            _ if self.start_over => ("/start-over".to_owned(), Some(String::new())),
            _ => (String::new(), None),
        };
        let (admin, body) = (self.admins.ask_for_end()?.admin, body.as_deref().map(str::as_bytes));
        let lines: Vec<String> = admin.exchange(&format!("/offsets{path}"), body)?;
        lines.iter().try_for_each(|line| outln!("{}", printable(line)))
    }
}

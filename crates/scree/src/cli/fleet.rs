//! `scree fleet`

use std::time::{Duration, Instant};

use anyhow::Result;
use itertools::Itertools;
use scree_node::census::{Contact, Row};

use super::admin::Admins;

const LOOK_GAP: Duration = Duration::from_secs(1);
const HEADINGS: [&str; 8] = ["NODE", "NAME", "REGION", "PROVIDER", "LAST CONTACT", "VERSION*", "SERIAL*", "LINKS UP*"];
const FOOTNOTE: &str = "* By the node's own word, or that of whoever has its key.";

#[derive(clap::Args)]
pub struct Fleet {
    /// How long to wait for all nodes to answer. With 0, nobody is called, and what they said last is shown
    #[arg(long, value_name = "SECONDS", default_value_t = 15)]
    wait: u64,
    #[command(flatten)]
    admins: Admins,
}

impl Fleet {
    pub fn run(self) -> Result<()> {
        let (admin, start) = (self.admins.ask()?.remove(0).admin, Instant::now());
        // The first is an order, which a viewer may not give.
        let call =
            || admin.exchange("/fleet", Some(&[])).or_else(|error| admin.exchange("/fleet/call", None).or(Err(error)));
        let called_ms: Option<u64> = (self.wait > 0).then(call).transpose()?;
        loop {
            let rows: Vec<Row> = admin.exchange("/fleet", None)?;
            if start.elapsed().as_secs() >= self.wait
                || rows.iter().all(|it| it.contact.last_contact_unix_ms >= called_ms)
            {
                let lines =
                    [HEADINGS.map(String::from)].into_iter().chain(rows.into_iter().map(|it| cells(it, called_ms)));
                return outln!("{}\n\n{FOOTNOTE}", table(&lines.collect_vec()));
            }
            std::thread::sleep(LOOK_GAP);
        }
    }
}

fn cells(Row { node, label, contact }: Row, called_ms: Option<u64>) -> [String; 8] {
    let (label, Contact { last_contact_unix_ms, silent, last_call_unix_ms, own_word }) =
        (label.unwrap_or_default(), contact);
    let age = |ms: u64| format!("{} s ago", scree_node::expiry::unix_s().saturating_sub(ms / 1000));
    let silence = match (last_call_unix_ms >= called_ms, last_contact_unix_ms >= called_ms) {
        (_, true) if !silent => "",
        (false, _) if !silent => ", not called yet",
        _ => ", SILENT",
    };
    let contact = last_contact_unix_ms.map_or("none".to_owned(), age) + silence;
    let words = own_word
        .map(|it| [it.version.iter().join("."), it.serial.to_string(), format!("{} of {}", it.links_up, it.links)]);
    let [version, serial, links] = words.unwrap_or_default();
    [node.to_string(), label.name, label.region, label.provider, contact, version, serial, links]
}

/// Leaves out the columns that have nothing under their heading.
fn table(lines: &[[String; 8]]) -> String {
    let used = (0..HEADINGS.len()).filter(|&column| lines[1..].iter().any(|line| !line[column].is_empty()));
    let width = |column: usize| lines.iter().map(|line| line[column].chars().count()).max().unwrap_or(0);
    let columns = used.map(|column| (column, width(column))).collect_vec();
    let pad = |line: &[String; 8]| columns.iter().map(|&(column, width)| format!("{:width$}", line[column])).join("  ");
    lines.iter().map(|line| scree_node::process::printable(pad(line).trim_end())).join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_silent_only_once_it_has_been_called() {
        let shown = [None, Some(5), Some(10)].map(|last_call_unix_ms| {
            let contact = Contact { last_call_unix_ms, ..Contact::default() };
            cells(Row { node: "r0".parse().unwrap(), label: None, contact }, Some(10))[4].clone()
        });
        assert_eq!(shown, ["none, not called yet", "none, not called yet", "none, SILENT"]);
    }
}

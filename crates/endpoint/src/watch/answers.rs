//! What an operator asks first: can I send, is my redundancy intact, and whom do I call?

use itertools::Itertools;
use scree_node::checkup::{GroupRow, State};
use scree_node::process::printable;
use scree_stream::wire::Condition;
use serde::Serialize;

use super::condition::condition_of;
use super::findings::{Finding, Health};
use super::summary::Summary;

/// Of providers, and of relays.
const NAMES_MAX: usize = 3;
const SLOWING: [&str; 2] = ["behind", "fallback"];
/// These take a spare away, although they put no copy in doubt.
const NARROWING: [&str; 9] = [
    "no_path",
    "no_neighbours",
    "membership_awaited",
    "few_paths",
    "provider_down",
    "region_down",
    "member_cut_off",
    "member_unwell",
    "data_lost",
];

#[derive(Serialize)]
pub struct Answers {
    pub send: Answer,
    pub redundancy: Answer,
    pub call: Answer,
}

#[derive(Serialize)]
pub struct Answer {
    pub is_good: bool,
    pub words: String,
}

impl Summary {
    pub fn answers(&self) -> Answers {
        Answers { send: self.may_send(), redundancy: self.redundancy(), call: self.whom_to_call() }
    }

    fn may_send(&self) -> Answer {
        match (self.reasons(|it| it.health == Health::Critical), self.reasons(|it| SLOWING.contains(&&*it.reason))) {
            (Some(reasons), _) => bad(format!("No: {reasons}.")),
            (None, Some(reasons)) => good(format!("Yes, with longer waits: {reasons}.")),
            // Only the leading sender knows whether it refuses messages.
            (None, None) if self.mesh.is_none() => good("Yes, as far as this status shows.".to_owned()),
            (None, None) => good("Yes.".to_owned()),
        }
    }

    fn redundancy(&self) -> Answer {
        let weakens = |it: &Finding| condition_of(it) != Condition::Sound || NARROWING.contains(&&*it.reason);
        if let Some(reasons) = self.reasons(weakens) {
            return bad(format!("No: {reasons}."));
        }
        if let Some(positions) = Some(self.single_copies().join(" and ")).filter(|it| !it.is_empty()) {
            return bad(format!("No: one disk has the only copy of {positions}, which the sending end has pruned."));
        }
        let paths = self.disjoint_paths.map_or(String::new(), |paths| match paths.count {
            1 => " There is one path, with no spare.".to_owned(),
            count => format!(" At least {count} paths with no relay in common work."),
        });
        good(format!("Yes{}.{paths}", if self.fresh { "" } else { ", as far as this end knows" }))
    }

    fn whom_to_call(&self) -> Answer {
        let Some(mesh) = &self.mesh else { return good("The leading sender's status says.".to_owned()) };
        let describe = |row: &GroupRow| {
            let checks = format!("; {} of {} checks lost or late", row.failed_checks, row.checks);
            let checks = if row.failed_checks > 0 && row.state != State::Down { &checks } else { "" };
            format!("{} ({}{checks})", printable(&row.name), row.relays)
        };
        let providers = mesh.providers.iter().filter(|row| row.state.is_trouble()).map(describe).collect_vec();
        let relays = mesh.troubled.iter().map(|row| format!("{} ({})", self.labels.name(row.relay), row.state.name()));
        match (providers.len(), mesh.relays.troubled()) {
            (0, 0) if self.health == Health::Ok => good("Nobody.".to_owned()),
            (0, 0) => good("No provider: no relay is known to be at fault.".to_owned()),
            (0, count) => bad(format!("Whoever runs {}.", first_of(relays, count))),
            (count, _) => bad(format!("{}.", first_of(providers.into_iter(), count))),
        }
    }

    fn reasons(&self, counts: impl Fn(&Finding) -> bool) -> Option<String> {
        let reasons = self
            .findings
            .iter()
            .filter(|it| counts(it))
            .map(|it| printable(&it.reason).replace('_', " "))
            .unique()
            .join(", ");
        (!reasons.is_empty()).then_some(reasons)
    }
}

fn first_of(names: impl Iterator<Item = String>, count: usize) -> String {
    let more = if count > NAMES_MAX { ", and others" } else { "" };
    format!("{}{more}", names.take(NAMES_MAX).join(", then "))
}

fn good(words: String) -> Answer {
    Answer { is_good: true, words }
}

fn bad(words: String) -> Answer {
    Answer { is_good: false, words }
}

//! Of the gateways under one name, only one may be active, and each under a higher token than the last.

use std::collections::{BTreeMap, HashMap};

use super::{Breach, Verdict};
use crate::record::{Entry, Event, Name};

const LEASE_S: f64 = 1.5;
/// A frozen leader can deliver a grant after its successor's. But no gateway waits this long on a silent call.
const DELAY_S_MAX: f64 = 5.0;

struct Lease {
    gateway: u32,
    granted_s: f64,
    /// When its last confirmation that succeeded was sent.
    renewed_s: Option<f64>,
}

pub fn check(record: &[Entry], verdict: &mut Verdict) {
    let mut leases = BTreeMap::<&Name, Lease>::new();
    let (mut reads, mut confirmations_s, mut confirmed) = (HashMap::new(), HashMap::new(), 0);
    for entry in record {
        match entry.event {
            Event::LeaseAsked { gateway, from } => _ = reads.insert(gateway, (entry.at_s, from)),
            Event::Granted { gateway, ref token, from } => {
                let (asked_s, asked_from) = reads[&gateway];
                let is_anothers = leases.get(token).is_some_and(|lease| lease.gateway != gateway);
                let is_lower = is_superseded(&leases, token, asked_s.max(entry.at_s - DELAY_S_MAX));
                verdict.require(!is_anothers && !is_lower, Breach::TokenFell, entry);
                let runs = |it: &Lease| it.gateway != gateway && it.renewed_s > Some(entry.at_s - LEASE_S);
                verdict.require(!leases.range::<&Name, _>(..token).any(|(_, it)| runs(it)), Breach::TwoActive, entry);
                verdict.require((asked_from..=asked_from.max(confirmed + 1)).contains(&from), Breach::Skipped, entry);
                verdict.count("leases", 1);
                leases.entry(token).or_insert(Lease { gateway, granted_s: entry.at_s, renewed_s: None });
            }
            Event::ConfirmAsked { gateway, position } => {
                confirmations_s.insert(gateway, entry.at_s);
                confirmed = position.max(confirmed);
            }
            Event::Confirmed { gateway, ref token } => {
                let sent_s = confirmations_s[&gateway];
                verdict.require(!is_superseded(&leases, token, sent_s), Breach::Unfenced, entry);
                leases.entry(token).and_modify(|lease| lease.renewed_s = Some(sent_s));
            }
            _ => {}
        }
    }
}

fn is_superseded(leases: &BTreeMap<&Name, Lease>, token: &Name, by_s: f64) -> bool {
    leases.iter().any(|(&other, lease)| other > token && lease.granted_s <= by_s)
}

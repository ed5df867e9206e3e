//! Watches a run: how long messages waited, and whether a promise broke.

use std::collections::BTreeSet;
use std::time::Duration;

use hdrhistogram::Histogram;
use scree_base::{NodeId, PublicKey};
use scree_faults::{Due, Load};
use scree_mesh::Evidence;
use serde::Serialize;

use crate::Traffic;

/// One broken promise tends to bring thousands more.
const VIOLATIONS_MAX: usize = 16;

pub struct Score {
    load: Load,
    load_start: Duration,
    root: PublicKey,
    due: u64,
    /// When each unsaved message was due.
    unsaved: BTreeSet<Duration>,
    saved: u64,
    output: u64,
    output_bytes: u64,
    /// Messages and bytes, between the end of the warm-up and the end of the load.
    saved_in_span: (u64, u64),
    waits_us: Histogram<u64>,
    seconds: Vec<(Second, Histogram<u64>)>,
    first_output_s: Option<f64>,
    /// Since when a message has been due and none output.
    waiting_since_s: Option<f64>,
    longest_gap_s: f64,
    ever_corrupt: BTreeSet<NodeId>,
    exclusions: Vec<Exclusion>,
    violations: Vec<String>,
    history: blake3::Hasher,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Exclusion {
    pub at_s: f64,
    pub relay: NodeId,
    pub verdict: String,
}

/// The messages that were saved in one second of the run.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Second {
    pub saved: u64,
    pub wait_p50_ms: f64,
    pub wait_p99_ms: f64,
    pub wait_max_ms: f64,
}

/// Waits run from due to saved, or to the end for what is unsaved. They and the saved rate leave out the warm-up.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Figures {
    pub messages_due: u64,
    pub messages_unsaved: u64,
    pub saved_per_s: f64,
    pub saved_mbit_s: f64,
    pub wait_p50_ms: f64,
    pub wait_p99_ms: f64,
    pub wait_p999_ms: f64,
    pub wait_max_ms: f64,
    pub honest_rtt_ms: Option<f64>,
    pub longest_gap_s: f64,
    pub first_delivery_s: Option<f64>,
    pub link_payload_per_delivered_byte: f64,
    pub control_share: f64,
    pub frames: u64,
    pub connections: u64,
    pub relays_corrupted: usize,
    pub relays_excluded: usize,
    pub exclusions: usize,
    pub violations: Vec<String>,
    /// A digest of when each message was output. Equal runs have equal digests.
    pub history: String,
}

impl Score {
    pub(crate) fn new(load: &Load, load_start: Duration, root: PublicKey) -> Score {
        Score {
            load: load.clone(),
            load_start,
            root,
            due: 0,
            unsaved: BTreeSet::new(),
            saved: 0,
            output: 0,
            output_bytes: 0,
            saved_in_span: (0, 0),
            waits_us: histogram(3),
            seconds: Vec::new(),
            first_output_s: None,
            waiting_since_s: None,
            longest_gap_s: 0.0,
            ever_corrupt: BTreeSet::new(),
            exclusions: Vec::new(),
            violations: Vec::new(),
            history: blake3::Hasher::new(),
        }
    }

    pub fn unsaved(&self) -> u64 {
        self.due - self.saved
    }

    pub fn exclusions(&self) -> &[Exclusion] {
        &self.exclusions
    }

    pub fn second(&self, second: usize) -> Second {
        self.seconds.get(second).map_or_else(Second::default, |(second, waits)| Second {
            wait_p50_ms: quantile_ms(waits, 0.5),
            wait_p99_ms: quantile_ms(waits, 0.99),
            wait_max_ms: quantile_ms(waits, 1.0),
            ..*second
        })
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.saved == self.due && self.output == self.due
    }

    pub(crate) fn note_due(&mut self, due: Due) {
        self.due += 1;
        self.unsaved.insert(due.at);
        self.waiting_since_s.get_or_insert(due.at.as_secs_f64());
    }

    pub(crate) fn note_output(&mut self, now: Duration, bytes: u32) {
        let now_s = self.seconds(now);
        self.output += 1;
        self.output_bytes += u64::from(bytes);
        self.first_output_s.get_or_insert(now_s);
        self.longest_gap_s = self.longest_gap_s.max(self.gap_s(now_s));
        self.waiting_since_s = (self.output < self.due).then_some(now_s);
        self.history.update(&now_s.to_le_bytes());
    }

    pub(crate) fn note_saved(&mut self, now: Duration, due: Due) {
        let now_s = self.seconds(now);
        let wait_us = (now - self.load_start - due.at).as_micros() as u64;
        self.saved += 1;
        self.unsaved.remove(&due.at);
        if (self.load.warmup_s..self.load.seconds).contains(&now_s) {
            self.saved_in_span = (self.saved_in_span.0 + 1, self.saved_in_span.1 + u64::from(due.bytes));
        }
        if due.at.as_secs_f64() >= self.load.warmup_s {
            self.waits_us += wait_us;
        }
        self.seconds.resize_with(now_s as usize + 1, || (Second::default(), histogram(2)));
        self.seconds[now_s as usize].0.saved += 1;
        self.seconds[now_s as usize].1 += wait_us;
    }

    pub(crate) fn note_corrupt(&mut self, relay: NodeId) {
        self.ever_corrupt.insert(relay);
    }

    /// Checks the evidence as an outsider would: from its file and the root key.
    pub(crate) fn note_exclusion(&mut self, now: Duration, relay: NodeId, file: &[u8]) {
        let verdict = Evidence::from_bytes(file).ok().and_then(|evidence| evidence.verify(&self.root).ok());
        let Some(verdict) = verdict.filter(|verdict| verdict.relay == relay) else {
            return self.note_violation(now, format!("the evidence against {relay} does not convict it"));
        };
        if !self.ever_corrupt.contains(&relay) {
            self.note_violation(now, format!("{relay} was never corrupt, and is excluded: {verdict}"));
        }
        self.exclusions.push(Exclusion { at_s: self.seconds(now), relay, verdict: verdict.to_string() });
    }

    pub(crate) fn note_violation(&mut self, now: Duration, what: String) {
        if self.violations.len() < VIOLATIONS_MAX {
            self.violations.push(format!("{:.3} s: {what}", self.seconds(now)));
        }
    }

    pub(crate) fn figures(&self, now: Duration, traffic: impl Iterator<Item = Traffic>, connections: u64) -> Figures {
        let (bytes, payload_bytes, frames) =
            traffic.fold((0, 0, 0), |sum, node| (sum.0 + node.bytes, sum.1 + node.payload_bytes, sum.2 + node.frames));
        let span_s = self.load.seconds.min(self.seconds(now)) - self.load.warmup_s;
        let mut waits_us = self.waits_us.clone();
        for &at in self.unsaved.range(Duration::from_secs_f64(self.load.warmup_s)..) {
            waits_us += (now - self.load_start - at).as_micros() as u64;
        }
        Figures {
            messages_due: self.due,
            messages_unsaved: self.unsaved(),
            saved_per_s: self.saved_in_span.0 as f64 / span_s,
            saved_mbit_s: self.saved_in_span.1 as f64 * 8e-6 / span_s,
            wait_p50_ms: quantile_ms(&waits_us, 0.5),
            wait_p99_ms: quantile_ms(&waits_us, 0.99),
            wait_p999_ms: quantile_ms(&waits_us, 0.999),
            wait_max_ms: quantile_ms(&waits_us, 1.0),
            honest_rtt_ms: self.load.honest_rtt_ms,
            longest_gap_s: self.longest_gap_s.max(self.gap_s(self.seconds(now))),
            first_delivery_s: self.first_output_s,
            link_payload_per_delivered_byte: payload_bytes as f64 / self.output_bytes.max(1) as f64,
            control_share: 1.0 - payload_bytes as f64 / bytes.max(1) as f64,
            frames,
            connections,
            relays_corrupted: self.ever_corrupt.len(),
            relays_excluded: self.exclusions.iter().map(|exclusion| exclusion.relay).collect::<BTreeSet<_>>().len(),
            exclusions: self.exclusions.len(),
            violations: self.violations.clone(),
            history: self.history.finalize().to_hex()[..16].to_owned(),
        }
    }

    /// The longest part of the present wait for output that lies within one connected span.
    fn gap_s(&self, now_s: f64) -> f64 {
        let since_s = self.waiting_since_s.unwrap_or(now_s);
        self.load.connected.iter().map(|&(from_s, to_s)| now_s.min(to_s) - since_s.max(from_s)).fold(0.0, f64::max)
    }

    fn seconds(&self, now: Duration) -> f64 {
        now.saturating_sub(self.load_start).as_secs_f64()
    }
}

fn histogram(digits: u8) -> Histogram<u64> {
    Histogram::new(digits).expect("up to five digits are supported")
}

fn quantile_ms(waits_us: &Histogram<u64>, quantile: f64) -> f64 {
    waits_us.value_at_quantile(quantile) as f64 / 1e3
}

//! Checks receipts and exclusions with nothing but the root key.

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use scree_base::{NodeId, PublicKey};
use scree_mesh::Evidence;
use serde::{Deserialize, Serialize};

use super::Stage;
use super::adversary::Damage;
use super::violations::Check;
use crate::injector::Client;

/// A longer term is permanent for all practical purposes.
const TERM_MAX: Duration = Duration::from_secs(366 * 24 * 3600);

#[derive(Debug, Deserialize)]
struct Exclusion {
    relay: NodeId,
    since: f64,
    until: f64,
    evidence: String,
}

#[derive(Debug, Serialize)]
pub struct ProofFigures {
    pub relays_corrupted: usize,
    pub exclusions: usize,
    pub relays_excluded: usize,
}

/// Verifies and forgets those that were sampled since the last call. Returns their number.
pub fn verify_receipts(stage: &Stage, root: &PublicKey) -> usize {
    let receipts = std::mem::take(&mut stage.ledger().receipts);
    for (position, bytes) in &receipts {
        match scree_stream::verify_receipt(bytes, root).map(|receipt| receipt.mark.position) {
            Err(error) => stage.flag(Check::ReceiptInvalid, error),
            Ok(end) if end < *position => stage.flag(Check::ReceiptShort, format!("it ends at {end}, not {position}")),
            Ok(_) => {}
        }
    }
    receipts.len()
}

pub fn count_exclusions(sender_admin: &Client) -> Result<usize> {
    Ok(list_exclusions(sender_admin)?.len())
}

pub fn verify_exclusions(
    stage: &Stage,
    sender_admin: &Client,
    root: &PublicKey,
    damage: &Damage,
) -> Result<ProofFigures> {
    let exclusions = list_exclusions(sender_admin)?;
    for exclusion in &exclusions {
        let corrupted = damage.first_corrupt.get(&exclusion.relay).and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        if corrupted.is_none_or(|at| at.as_secs() as f64 > exclusion.since) {
            stage.flag(Check::ExclusionHonest, format!("{exclusion:?}"));
        }
        if exclusion.until - exclusion.since > TERM_MAX.as_secs_f64() {
            stage.flag(Check::ExclusionEndless, format!("{exclusion:?}"));
        }
        if let Err(error) = check_evidence(exclusion, sender_admin, root) {
            stage.flag(Check::EvidenceInvalid, format!("{exclusion:?}: {error:#}"));
        }
    }
    Ok(ProofFigures {
        relays_corrupted: damage.first_corrupt.len(),
        exclusions: exclusions.len(),
        relays_excluded: exclusions.iter().map(|exclusion| exclusion.relay).collect::<BTreeSet<_>>().len(),
    })
}

fn list_exclusions(sender_admin: &Client) -> Result<Vec<Exclusion>> {
    Ok(serde_json::from_slice(&sender_admin.get("/exclusions")?)?)
}

fn check_evidence(exclusion: &Exclusion, sender_admin: &Client, root: &PublicKey) -> Result<()> {
    let verdict = Evidence::from_bytes(&sender_admin.get(&exclusion.evidence)?)?.verify(root)?;
    ensure!(verdict.relay == exclusion.relay, "it convicts {}", verdict.relay);
    Ok(())
}

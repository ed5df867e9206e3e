//! The list of exclusions.

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{NodeId, PublicKey};

use super::Verdict;

/// Long enough to outlast a passing takeover, short enough that a cleaned relay is soon of use again.
const FIRST_TERM_S: u64 = 30;
/// Each further offence doubles the term, up to this.
pub const TERM_S_MAX: u64 = 24 * 3600;

/// Exclusions, ended ones too. The caller keeps the evidence, and bounds the list by building it anew without the
/// oldest.
#[derive(Clone, Debug, Default)]
pub struct Docket {
    exclusions: Vec<Exclusion>,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Exclusion {
    pub relay: NodeId,
    /// The term is this key's. A relay that is given another starts afresh.
    pub key: PublicKey,
    pub since_unix_s: u64,
    pub until_unix_s: u64,
    pub offence_id: [u8; 32],
}

impl Docket {
    /// Starts a term, unless the relay is serving one or this offence has had its term.
    pub fn sentence(&mut self, verdict: &Verdict, now_unix_s: u64) -> Option<Exclusion> {
        let (relay, key, offence_id) = (verdict.relay, verdict.key, verdict.offence_id());
        let earlier = || self.exclusions.iter().filter(|exclusion| (exclusion.relay, exclusion.key) == (relay, key));
        if earlier().any(|exclusion| exclusion.offence_id == offence_id || exclusion.is_running(now_unix_s)) {
            return None;
        }
        let term_s = (FIRST_TERM_S << earlier().count().min(32)).min(TERM_S_MAX);
        let exclusion =
            Exclusion { relay, key, since_unix_s: now_unix_s, until_unix_s: now_unix_s + term_s, offence_id };
        self.exclusions.push(exclusion);
        Some(exclusion)
    }
}

impl FromIterator<Exclusion> for Docket {
    fn from_iter<I: IntoIterator<Item = Exclusion>>(exclusions: I) -> Docket {
        Docket { exclusions: exclusions.into_iter().collect() }
    }
}

impl Exclusion {
    /// Names the evidence.
    pub fn id(&self) -> String {
        blake3::Hash::from(self.offence_id).to_hex()[..24].to_owned()
    }

    pub fn is_running(&self, now_unix_s: u64) -> bool {
        self.remaining_s(now_unix_s) > 0
    }

    /// Never more than the whole term. If the clock has been set back by more than that, the term is over: it began
    /// under a clock that was wrong, and would otherwise last until that date.
    pub fn remaining_s(&self, now_unix_s: u64) -> u64 {
        let left_s = self.until_unix_s.saturating_sub(now_unix_s.max(self.since_unix_s));
        if self.since_unix_s.saturating_sub(now_unix_s) > left_s { 0 } else { left_s }
    }
}

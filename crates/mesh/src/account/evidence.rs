//! Statements that no relay following the protocol could have signed.

use std::collections::BTreeSet;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use scree_base::{Certificate, Incarnation, NodeId, PublicKey, Signed};

use super::{LinkAccount, Record, Statement, Tally};

const MAGIC: &[u8] = b"scree evidence 1\n";

/// Complete in itself: the root key is all that a verifier needs, and the accuser's word plays no part.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    pub accused: Signed<Certificate>,
    pub proof: Proof,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Proof {
    /// A record that is false by itself.
    Record(Box<Signed<Record>>),
    /// Two statements of one incarnation that cannot both be true, the lower serial first.
    Pair(Box<[Statement; 2]>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    pub relay: NodeId,
    /// What is convicted. The relay may have been given another since.
    pub key: PublicKey,
    pub incarnation: Incarnation,
    pub offence: Offence,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub enum Offence {
    Unbalanced { taken: Tally, accounted: Tally },
    PhantomDigest,
    Unvouched { neighbour: NodeId },
    SerialReused { serial: u64 },
    IntakeDenied { earlier: Tally, later: Tally },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadEvidence {
    #[error("this is not an evidence file of a known version, or it is damaged")]
    Malformed,
    #[error("the accused's certificate is not signed by this root key")]
    UnknownAccused,
    #[error("a statement is not signed by the accused")]
    NotTheirs,
    #[error("a record was signed for a mesh with another root key")]
    OtherMesh,
    #[error("an honest relay could have signed this")]
    Innocent,
}

/// Evidence that has been verified.
#[derive(Clone, Debug)]
pub struct Conviction {
    pub evidence: Evidence,
    pub verdict: Verdict,
}

impl Evidence {
    pub fn from_bytes(bytes: &[u8]) -> Result<Evidence, BadEvidence> {
        bytes.strip_prefix(MAGIC).and_then(|rest| scree_base::decode(rest).ok()).ok_or(BadEvidence::Malformed)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [MAGIC, &scree_base::encode(self)].concat()
    }

    pub fn verify(&self, root: &PublicKey) -> Result<Verdict, BadEvidence> {
        let accused = self.accused.clone().verify(root).map_err(|_| BadEvidence::UnknownAccused)?;
        let statements = match &self.proof {
            Proof::Record(record) => &[Statement::Record(*record.clone())][..],
            Proof::Pair(pair) => &pair[..],
        };
        let theirs = |said: &Statement| said.signer().0 == accused.node && said.verify(&accused.keys.signing).is_ok();
        if !accused.node.is_relay() || !statements.iter().all(theirs) {
            return Err(BadEvidence::NotTheirs);
        }
        if statements.iter().any(|said| matches!(said, Statement::Record(record) if record.unverified().root != *root))
        {
            return Err(BadEvidence::OtherMesh);
        }
        let offence = match &self.proof {
            Proof::Record(record) => Offence::in_record(record.unverified(), root),
            Proof::Pair(pair) => Offence::between(&pair[0], &pair[1]),
        };
        let (relay, incarnation) = statements[0].signer();
        Ok(Verdict { relay, key: accused.keys.signing, incarnation, offence: offence.ok_or(BadEvidence::Innocent)? })
    }
}

impl Offence {
    fn in_record(record: &Record, root: &PublicKey) -> Option<Offence> {
        let accounted: Tally = record.outgoings().sum();
        if accounted != record.taken {
            return Some(Offence::Unbalanced { taken: record.taken, accounted });
        }
        if !record.outgoings().all(|tally| tally.covers(Tally::EMPTY)) {
            return Some(Offence::PhantomDigest);
        }
        let mut listed = BTreeSet::new();
        record.links.iter().find_map(|link| {
            let neighbour = link.custody.unverified().downstream;
            (!listed.insert(neighbour) || !is_vouched(record, link, root)).then_some(Offence::Unvouched { neighbour })
        })
    }

    /// Looks at what the statements say, not at their signatures.
    pub fn between(earlier: &Statement, later: &Statement) -> Option<Offence> {
        if earlier.signer() != later.signer() || earlier.serial() > later.serial() {
            return None;
        }
        if earlier.serial() == later.serial() {
            return says_otherwise(earlier, later).then_some(Offence::SerialReused { serial: later.serial() });
        }
        let ((before, _), (after, added)) = (earlier.taken(), later.taken());
        let mut least = [added].into_iter().chain(growth_of_link(earlier, later)).map(|added| before + added);
        least.find(|&least| !after.covers(least)).map(|earlier| Offence::IntakeDenied { earlier, later: after })
    }
}

/// What came over one link between two statements. If its tally began afresh in between, then more came than this.
fn growth_of_link(earlier: &Statement, later: &Statement) -> Option<Tally> {
    let (Statement::Custody(earlier), Statement::Custody(later)) = (earlier, later) else { return None };
    let (earlier, later) = (earlier.unverified(), later.unverified());
    later
        .link
        .since(earlier.link)
        .filter(|_| (earlier.upstream, earlier.upstream_incarnation) == (later.upstream, later.upstream_incarnation))
}

fn is_vouched(record: &Record, link: &LinkAccount, root: &PublicKey) -> bool {
    let Ok(neighbour) = link.certificate.clone().verify(root) else { return false };
    let Ok(custody) = link.custody.clone().verify(&neighbour.keys.signing) else { return false };
    (custody.downstream, custody.upstream, custody.upstream_incarnation)
        == (neighbour.node, record.relay, record.incarnation)
        && custody.link.covers(link.passed)
}

fn says_otherwise(one: &Statement, other: &Statement) -> bool {
    match (one, other) {
        (Statement::Custody(one), Statement::Custody(other)) => one.unverified() != other.unverified(),
        (Statement::Record(one), Statement::Record(other)) => one.unverified() != other.unverified(),
        _ => true,
    }
}

impl Verdict {
    /// The same for all evidence of one offence. Books that stay wrong by the same packets are one offence, however
    /// many records show it.
    pub fn offence_id(&self) -> [u8; 32] {
        let gap = |a: &Tally, b: &Tally| scree_base::encode(&a.digest.wrapping_sub(b.digest));
        let what = match &self.offence {
            Offence::Unbalanced { taken, accounted } => gap(taken, accounted),
            // Each later statement would contradict the earlier one afresh.
            Offence::IntakeDenied { .. } | Offence::SerialReused { .. } => Vec::new(),
            other => scree_base::encode(other),
        };
        blake3::hash(&scree_base::encode(&(self.relay, self.key, self.incarnation, what))).into()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}", self.relay)?;
        write!(f, "Within one run of the relay ({:?}), its key {} signed {}", self.incarnation, self.key, self.offence)
    }
}

impl fmt::Display for Offence {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Offence::Unbalanced { taken, accounted } if taken.count == accounted.count => write!(
                f,
                "a record in which {} packets came in and as many went out, but not the same ones. An honest relay \
                 books out exactly the packets that it took.",
                taken.count
            ),
            Offence::Unbalanced { taken, accounted } => write!(
                f,
                "a record in which it took {} packets, and passed on or discarded {}. An honest relay signs a record \
                 only when it holds nothing, so the two are equal.",
                taken.count, accounted.count
            ),
            Offence::PhantomDigest => f.write_str(
                "a record with an entry that counts no packets and yet has a digest of some. An honest relay changes \
                 both together.",
            ),
            Offence::Unvouched { neighbour } => write!(
                f,
                "a record of packets passed to {neighbour}, without that neighbour's signature for them. An honest \
                 relay books a packet as passed only once it has checked that signature."
            ),
            Offence::SerialReused { serial } => {
                write!(f, "two different statements with the number {serial}. An honest relay uses each number once.")
            }
            Offence::IntakeDenied { earlier, later } => write!(
                f,
                "for {} packets, and later stated a total of {} that leaves some of them out. An honest relay only \
                 ever adds to its total.",
                earlier.count, later.count
            ),
        }
    }
}

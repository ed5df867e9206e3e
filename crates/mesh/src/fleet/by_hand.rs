//! A charter that was installed by hand is in no log. So its holder shows it to each neighbouring endpoint that has an
//! earlier one. The endpoint cannot work out its own from that, but it learns which keys of the ends are withdrawn.

use std::collections::BTreeMap;

use scree_base::{BadSignature, Charter, NodeId, PublicKey, Signed, Verified, decode, encode};

use super::message::{Message, Serials};
use super::tuning::{BATCH_BYTES, SHOWN_BYTES_MAX};

/// Every node has had that charter or a later one.
const FOUNDING_SERIAL: u64 = 1;

/// A key of either end that counts here, and not under a later charter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Withdrawal {
    pub member: NodeId,
    pub serial: u64,
    /// Whose charter that is.
    pub witness: NodeId,
    /// The member keeps another key that counts here too.
    pub ends_rotation: bool,
}

#[derive(Default)]
pub(super) struct ByHand {
    serial: u64,
    end_keys: Vec<(NodeId, PublicKey)>,
    offered: u64,
    /// Empty if the charter is too large to show.
    own_bytes: Vec<u8>,
    /// Each holder's is kept apart, or a later one of a fork could hide a withdrawal.
    shown: BTreeMap<NodeId, Shown>,
}

struct Shown {
    serial: u64,
    end_keys: Vec<(NodeId, PublicKey)>,
}

impl ByHand {
    /// Returns whether it has a new charter to show.
    pub fn adopt(&mut self, charter: &Verified<Charter>, log_serial: u64) -> bool {
        (self.serial, self.end_keys) = (charter.edition.serial, end_keys_in(charter));
        self.shown.retain(|_, shown| shown.serial > self.serial);
        let is_by_hand = !charter.is_derived() && self.serial > log_serial.max(FOUNDING_SERIAL);
        let offered = if is_by_hand { self.serial } else { 0 };
        let has_changed = std::mem::replace(&mut self.offered, offered) != offered;
        if has_changed {
            let bytes = is_by_hand.then(|| encode(charter.signed()));
            self.own_bytes = bytes.filter(|it| it.len() <= SHOWN_BYTES_MAX).unwrap_or_default();
        }
        has_changed && is_by_hand
    }

    pub fn has_offer(&self) -> bool {
        self.offered > 0
    }

    /// What this `speaker` says to `peer`.
    pub fn serials(&self, speaker: NodeId, peer: NodeId) -> Serials {
        Serials { speaker, known: self.known(peer), offered: self.offered }
    }

    /// Whether an endpoint is yet to see the charter that `peer` has `offered`.
    pub fn awaits(&self, peer: NodeId, offered: u64) -> bool {
        offered > self.known(peer)
    }

    /// Whether `peer`, which has said that, is yet to see this node's charter.
    pub fn owes(&self, peer: NodeId, its: &Serials) -> bool {
        !peer.is_relay() && its.known < self.offered && !self.own_bytes.is_empty()
    }

    pub fn pieces(&self) -> Vec<u8> {
        let last = self.own_bytes.len().div_ceil(BATCH_BYTES);
        let piece = |(bytes, number): (&[u8], _)| Message::Charter { piece: bytes.to_vec(), is_last: number == last };
        self.own_bytes.chunks(BATCH_BYTES).zip(1..).flat_map(|it| piece(it).encode()).collect()
    }

    /// At an endpoint. Returns whether it is news.
    pub fn take(&mut self, bytes: &[u8], root: &PublicKey) -> Result<bool, BadSignature> {
        let signed: Signed<Charter> = decode(bytes).map_err(|_| BadSignature)?;
        let Charter { node, edition, .. } = *signed.unverified();
        let is_news = self.awaits(node, edition.serial);
        if is_news {
            let charter = signed.verify(root)?;
            self.shown.insert(node, Shown { serial: edition.serial, end_keys: end_keys_in(&charter) });
        }
        Ok(is_news)
    }

    /// One that ends no rotation, if there is such.
    pub fn withdrawal(&self) -> Option<Withdrawal> {
        let all = self.shown.iter().flat_map(|(&witness, shown)| {
            let stays = |key: &&(NodeId, PublicKey)| shown.end_keys.contains(key);
            self.end_keys.iter().filter(move |key| !stays(key)).map(move |&(member, _)| {
                let ends_rotation = self.end_keys.iter().filter(stays).any(|&(holder, _)| holder == member);
                Withdrawal { member, serial: shown.serial, witness, ends_rotation }
            })
        });
        all.min_by_key(|it| it.ends_rotation)
    }

    fn known(&self, peer: NodeId) -> u64 {
        self.shown.get(&peer).map_or(self.serial, |shown| shown.serial)
    }
}

fn end_keys_in(charter: &Charter) -> Vec<(NodeId, PublicKey)> {
    let accepted = [NodeId::SENDER, NodeId::RECEIVER].into_iter().flat_map(|end| charter.accepted_of_end(end));
    accepted.map(|it| (it.unverified().node, it.unverified().keys.signing)).collect()
}

//! Packets that a neighbour has taken, on their way into the books.

use scree_base::{Charter, Signed};

use super::{Custody, Discard, Ledger, Tally};
use crate::limits::UNCHECKED_PACKETS_MAX;
use crate::wire::{Misbehavior, PacketId};

/// A downstream node's statements are cumulative, so only the latest has to be checked, and only when a record needs
/// it.
///
/// Nothing here is in the [`Ledger`] yet. Each packet enters it once: as passed under a signature that has been
/// checked, or else as discarded. So no downstream node can make a record false.
#[derive(Debug, Default)]
pub struct Passes {
    unsigned: Tally,
    unchecked: Option<(Tally, Signed<Custody>)>,
}

impl Passes {
    pub fn add(&mut self, packet: PacketId) {
        self.unsigned += packet.into();
    }

    /// `custody` is the downstream node's statement for all packets so far.
    pub fn cover(
        &mut self,
        ledger: &mut Ledger,
        charter: &Charter,
        custody: Signed<Custody>,
    ) -> Result<(), Misbehavior> {
        let (mut packets, claim) = (std::mem::take(&mut self.unsigned), custody.unverified());
        if packets == Tally::EMPTY {
            return Ok(());
        }
        let is_continued = |(earlier, custody): &mut (Tally, Signed<Custody>)| {
            let Custody { downstream, incarnation, .. } = *custody.unverified();
            (downstream, incarnation) == (claim.downstream, claim.incarnation) && claim.link.covers(*earlier + packets)
        };
        packets += self.unchecked.take_if(is_continued).map_or(Tally::EMPTY, |(earlier, _)| earlier);
        // The downstream node may have been cleaned since it made that one.
        _ = self.check(ledger, charter);
        self.unchecked = Some((packets, custody));
        if packets.count < UNCHECKED_PACKETS_MAX { Ok(()) } else { self.check(ledger, charter) }
    }

    /// Books every packet, those that have not been signed for as discarded.
    pub fn settle(&mut self, ledger: &mut Ledger, charter: &Charter) {
        ledger.discard(std::mem::take(&mut self.unsigned), Discard::Expired);
        _ = self.check(ledger, charter);
    }

    fn check(&mut self, ledger: &mut Ledger, charter: &Charter) -> Result<(), Misbehavior> {
        let Some((packets, custody)) = self.unchecked.take() else { return Ok(()) };
        let claim = custody.unverified();
        // An honest downstream node counts afresh after a restart, or after a thief has called in this node's name.
        let is_covered = claim.link.covers(packets);
        if is_covered && charter.accepted(claim.downstream).any(|key| ledger.pass_all(packets, &custody, key).is_ok()) {
            return Ok(());
        }
        ledger.discard(packets, Discard::Expired);
        if is_covered { Err(Misbehavior::ForgedCustody) } else { Ok(()) }
    }
}

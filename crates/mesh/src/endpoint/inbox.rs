//! Puts the far end's data back in order and cuts it into items.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::{Buf, Bytes};
use itertools::Itertools;
use rand::Rng;
use rangemap::RangeSet;
use scree_base::{Incarnation, Rope};

use super::arrivals::{ArrivalLog, Arrivals};
use super::seal::{Envelope, Ticket};
use super::shards::Shards;
use crate::erasure::Shard;
use crate::outbox::length;
use crate::parts::{Joiner, PREFIX_BYTES, Prefix};

/// One for the far end, and one for a copy of it that has not been fenced yet.
const ASSEMBLIES_MAX: usize = 2;
/// Less data than this may be the smaller part of its packet, beside the forwarding graph and the envelope.
const UNCOPIED_BYTES_MIN: usize = 8 << 10;

#[derive(Debug)]
pub struct Inbox {
    /// What an incarnation without a buffer has to show. It changes with each admission, so a replay never gets one.
    /// It counts up, so that a group's next leader knows it without asking.
    open_ticket: Ticket,
    /// The last makes way.
    assemblies: VecDeque<Assembly>,
}

#[derive(Debug)]
pub struct Assembly {
    incarnation: Incarnation,
    ticket: Ticket,
    /// The bytes just before `through` that are not yet a whole item.
    partial: Rope,
    /// Of the item that they begin, once that has been taken off.
    prefix: Option<Prefix>,
    joiner: Joiner,
    through: u64,
    ahead: BTreeMap<u64, Bytes>,
    /// What that covers.
    covered: RangeSet<u64>,
    shards: Shards,
    log: ArrivalLog,
}

impl Inbox {
    pub fn new(rng: &mut impl Rng) -> Inbox {
        Inbox { open_ticket: Ticket(rng.random()), assemblies: VecDeque::new() }
    }

    /// A newcomer does not displace the `partner`.
    pub fn admit(
        &mut self,
        (incarnation, ticket): (Incarnation, Option<Ticket>),
        partner: Option<Incarnation>,
    ) -> Option<&mut Assembly> {
        if ticket == Some(self.open_ticket) {
            let ticket = self.open_ticket;
            self.open_ticket = ticket.next();
            self.assemblies.retain(|assembly| assembly.incarnation != incarnation);
            self.assemblies.make_contiguous().sort_by_key(|assembly| Some(assembly.incarnation) != partner);
            let (partial, prefix, joiner, through, ahead, covered, shards, log) = Default::default();
            self.assemblies.push_front(Assembly {
                incarnation,
                ticket,
                partial,
                prefix,
                joiner,
                through,
                ahead,
                covered,
                shards,
                log,
            });
            self.assemblies.truncate(ASSEMBLIES_MAX);
        }
        self.assemblies
            .iter_mut()
            .find(|assembly| assembly.incarnation == incarnation && Some(assembly.ticket) == ticket)
    }

    /// The ticket that this incarnation has or can get, and how far its data is complete.
    pub fn standing(&self, incarnation: Incarnation) -> (Ticket, u64) {
        let assembly = self.assemblies.iter().find(|assembly| assembly.incarnation == incarnation);
        assembly.map_or((self.open_ticket, 0), |assembly| (assembly.ticket, assembly.through))
    }

    /// The packet counts as arrived only if its data has been kept.
    pub fn note_arrival(&mut self, incarnation: Incarnation, serial: u64, envelope: &Envelope) {
        let (pieces, is_parity) = (envelope.block(), envelope.shard.is_some_and(Shard::is_parity));
        if let Some(assembly) =
            self.assemblies.iter_mut().find(|it| it.incarnation == incarnation && (is_parity || it.has(&pieces)))
        {
            assembly.log.insert(serial, if is_parity { pieces } else { Vec::new() });
        }
    }

    pub fn arrivals(&self, incarnation: Incarnation, serial: u64) -> Arrivals {
        let assembly = self.assemblies.iter().find(|assembly| assembly.incarnation == incarnation);
        assembly.map(|assembly| assembly.log.around(serial, |pieces| assembly.has(pieces))).unwrap_or_default()
    }
}

impl Assembly {
    /// Returns whether more of the stream is now there in order.
    pub fn insert(&mut self, envelope: &Envelope, data: Bytes) -> bool {
        let before = self.through;
        if envelope.cumulative_ack > self.through {
            (self.partial, self.prefix, self.joiner) = Default::default();
            self.through = envelope.cumulative_ack;
        }
        match envelope.shard {
            Some(shard) => self.insert_shard(&envelope.block(), shard, data),
            None => self.keep_what_is_new(&envelope.block(), data),
        }
        while let Some(entry) = self.ahead.first_entry().filter(|entry| *entry.key() <= self.through) {
            let (offset, data) = entry.remove_entry();
            let fresh = data.slice(data.len().min((self.through - offset) as usize)..);
            self.through += fresh.len() as u64;
            self.partial.push(fresh);
        }
        self.covered.remove(0..self.through.max(1));
        self.shards.remove_through(self.through);
        scree_base::stamp!("through {}", self.through);
        self.through > before
    }

    pub fn poll_item(&mut self) -> Option<Rope> {
        loop {
            if self.prefix.is_none() {
                self.prefix = Some(Prefix::decode(self.partial.split_to(PREFIX_BYTES)?.join().get_u32_le()));
            }
            let bytes = self.partial.split_to(self.prefix?.length)?;
            let Some(part) = self.prefix.take()?.part else { return Some(bytes) };
            if let Some(item) = self.joiner.push(part, &bytes) {
                return Some(item);
            }
        }
    }

    fn has(&self, pieces: &[Range<u64>]) -> bool {
        let mut ahead = pieces.iter().map(|it| it.start.max(self.through)..it.end).filter(|it| !it.is_empty());
        ahead.all(|piece| self.covered.gaps(&piece).next().is_none())
    }

    fn insert_shard(&mut self, pieces: &[Range<u64>], shard: Shard, data: Bytes) {
        if !shard.is_parity() {
            self.keep_what_is_new(pieces, data.clone());
        } else if self.has(pieces) {
            return;
        }
        for (piece, data) in self.shards.insert(pieces, shard, data) {
            self.keep_what_is_new(&[piece], data);
        }
    }

    /// Each byte is held once, however resends are cut. So the far end's window bounds what is held.
    fn keep_what_is_new(&mut self, pieces: &[Range<u64>], mut data: Bytes) {
        let (packet_bytes, mut parts) = (data.len(), Vec::new());
        for range in pieces {
            let (offset, piece) = (range.start, data.split_to(data.len().min(length(range))));
            let end = offset + piece.len() as u64;
            for gap in self.covered.gaps(&(self.through.clamp(offset, end)..end)).collect_vec() {
                parts.push((gap.start, piece.slice((gap.start - offset) as usize..(gap.end - offset) as usize)));
                self.covered.insert(gap);
            }
        }
        // A part that is not copied keeps its whole packet in memory.
        let new_bytes = parts.iter().map(|(_, part)| part.len()).sum::<usize>();
        let fills_packet = new_bytes == packet_bytes && new_bytes >= UNCOPIED_BYTES_MIN;
        for (offset, part) in parts {
            self.ahead.insert(offset, if fills_packet { part } else { Bytes::copy_from_slice(&part) });
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha20Rng;
    use scree_base::{Flow, Instant, Lane};

    use super::*;
    use crate::erasure::Code;
    use crate::limits::{BLOCK_BYTES_MAX, SHARD_BYTES_MAX};
    use crate::outbox::Outbox;

    /// A packet is opened in place, so its data shares one buffer with its forwarding graph and envelope.
    const HEAD_BYTES: usize = 2000;

    fn envelope(cumulative_ack: u64, pieces: Vec<(u64, u32)>) -> Envelope {
        let (address, status, proof, exclusion, echo) = Default::default();
        Envelope { address, cumulative_ack, pieces, shard: None, status, proof, exclusion, echo }
    }

    /// What an assembly that lacks its first byte holds after these packets.
    fn heap_bytes_after(packets: impl Iterator<Item = Vec<(u64, u32)>>) -> i64 {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let (mut inbox, incarnation) = (Inbox::new(&mut rng), Incarnation::draw(&mut rng));
        let assembly = inbox.admit((incarnation, Some(inbox.standing(incarnation).0)), None).unwrap();
        for pieces in packets {
            let frame = vec![0; HEAD_BYTES + pieces.iter().map(|&(_, length)| length as usize).sum::<usize>()];
            assembly.insert(&envelope(0, pieces), Bytes::from(frame).slice(HEAD_BYTES..));
        }
        -allocation_counter::measure(|| drop(inbox)).bytes_current
    }

    #[test]
    fn resends_that_are_cut_at_other_offsets_are_kept_once() {
        let round = |length: u32| (1..100_000 / length).map(move |number| vec![((number * length).into(), length)]);
        let held = heap_bytes_after((1000..1100).flat_map(round));
        assert!(held < 120_000, "{held} bytes are held for 100,000");
    }

    #[test]
    fn a_new_piece_does_not_keep_the_repeats_beside_it() {
        let held = heap_bytes_after((0..100).map(|number| vec![(1, 50_000), (60_000 + 500 * number, 500)]));
        assert!(held < 120_000, "{held} bytes are held for 100,000");
    }

    #[test]
    fn a_short_piece_does_not_keep_the_head_of_its_packet() {
        let held = heap_bytes_after((1..=1000).map(|number| vec![(100 * number, 100)]));
        assert!(held < 250_000, "{held} bytes are held for 100,000");
    }

    #[test]
    fn the_shards_of_blocks_that_never_become_whole_are_bounded_and_go_with_their_data() {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let (mut inbox, incarnation) = (Inbox::new(&mut rng), Incarnation::draw(&mut rng));
        let assembly = inbox.admit((incarnation, Some(inbox.standing(incarnation).0)), None).unwrap();
        let mut bring = |shard: Option<Shard>, bytes| {
            let halves = |start| vec![(start, 100_000), (start + 100_000, 100_000)];
            let blocks = (0..500).map(|number| Envelope { shard, ..envelope(0, halves(200_000 * number)) });
            let mut insert = |envelope| {
                assembly.insert(&envelope, vec![255; bytes].into());
                assembly.partial = Rope::default();
            };
            allocation_counter::measure(|| blocks.for_each(&mut insert)).bytes_current
        };
        let held = bring(Code { needed: 2, shards: 4 }.shard(3), 100_000);
        assert!((SHARD_BYTES_MAX / 2..SHARD_BYTES_MAX).contains(&(held as usize)), "{held}");
        let left = held + bring(None, 200_000);
        assert!(left < 10_000, "{left}");
    }

    #[test]
    fn data_shards_are_kept_for_one_block_beyond_their_turn() {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let (mut inbox, incarnation) = (Inbox::new(&mut rng), Incarnation::draw(&mut rng));
        let assembly = inbox.admit((incarnation, Some(inbox.standing(incarnation).0)), None).unwrap();
        let shard = Code { needed: 2, shards: 4 }.shard(0);
        let held = allocation_counter::measure(|| {
            for number in 0..500 {
                let envelope = Envelope { shard, ..envelope(0, vec![(50_000 * number, 50_000)]) };
                assembly.insert(&envelope, vec![255; 50_000].into());
                assembly.partial = Rope::default();
            }
        });
        assert!((BLOCK_BYTES_MAX / 2..BLOCK_BYTES_MAX).contains(&(held.bytes_current as usize)), "{held:?}");
    }

    proptest! {
        /// Shards come in any order, twice or never, and resends are cut and coded anew.
        #[test]
        fn coded_items_come_out_once_and_in_order(sizes in prop::collection::vec(1usize..300, 1..10), seed: u64) {
            let mut rng = ChaCha20Rng::seed_from_u64(seed);
            let items: Vec<Bytes> = sizes.iter().map(|&size| (0..size).map(|_| rng.random::<u8>()).collect()).collect();
            let (mut outbox, mut inbox, incarnation) = (Outbox::default(), Inbox::new(&mut rng), Incarnation::draw(&mut rng));
            items.iter().for_each(|item| outbox.push(item.clone().into(), 0));
            let (ticket, mut sent, mut output) = (Some(inbox.standing(incarnation).0), Vec::new(), Vec::new());
            while !outbox.is_empty() {
                let needed = rng.random_range(2..4);
                let pieces = (0..needed).flat_map(|_| outbox.take_unsent(rng.random_range(1..130), 0)).collect_vec();
                let code = Code { needed: pieces.len() as u8, shards: pieces.len() as u8 + rng.random_range(1..4) };
                let (cumulative_ack, mut block) = (outbox.cumulative_ack(), Vec::new());
                let mut send = |index, pieces: &[Range<u64>], data: Vec<u8>| {
                    let places = pieces.iter().map(|piece| (piece.start, length(piece) as u32)).collect();
                    sent.push((Envelope { shard: code.shard(index), ..envelope(cumulative_ack, places) }, Bytes::from(data)));
                };
                for (index, piece) in (0..).zip(&pieces) {
                    let data = block.push_mut(outbox.slice(piece).0).clone();
                    send(index, std::slice::from_ref(piece), data.join().into());
                }
                for index in (code.needed..code.shards).filter(|_| code.needed > 1) {
                    let mut parity = Vec::new();
                    code.encode(block.iter(), index, &mut parity);
                    send(index, &pieces, parity);
                }
                let serial = rng.random_range(sent.len().saturating_sub(8)..sent.len());
                let assembly = inbox.admit((incarnation, ticket), None).unwrap();
                assembly.insert(&sent[serial].0, sent[serial].1.clone());
                output.extend(std::iter::from_fn(|| assembly.poll_item()).map(Rope::join));
                inbox.note_arrival(incarnation, serial as u64, &sent[serial].0);
                for (serial, is_whole) in inbox.arrivals(incarnation, serial as u64).iter(serial as u64) {
                    let envelope = &sent[serial as usize].0;
                    if is_whole || !envelope.shard.is_some_and(Shard::is_parity) {
                        envelope.block().into_iter().for_each(|piece| _ = outbox.handle_ack(piece));
                    }
                }
                if rng.random_ratio(1, 5) {
                    outbox.handle_loss(0..outbox.end());
                }
            }
            prop_assert_eq!(output, items);
        }

        #[test]
        fn items_come_out_once_and_in_order(sizes in prop::collection::vec(1usize..300, 1..40), seed: u64) {
            let mut rng = ChaCha20Rng::seed_from_u64(seed);
            let items: Vec<Bytes> = sizes.iter().map(|&size| (0..size).map(|_| rng.random::<u8>()).collect()).collect();
            let (mut outbox, mut inbox, incarnation) = (Outbox::default(), Inbox::new(&mut rng), Incarnation::draw(&mut rng));
            items.iter().for_each(|item| outbox.push(item.clone().into(), 0));
            let (ticket, mut under_way, mut output) = (Some(inbox.standing(incarnation).0), Vec::new(), Vec::new());
            while !outbox.is_empty() {
                if let Some(range) = outbox.next_unsent(rng.random_range(1..400)) {
                    let mut data = Vec::new();
                    outbox.read(&range, &mut data);
                    outbox.handle_sent(range.clone());
                    under_way.push((outbox.cumulative_ack(), range, Bytes::from(data)));
                }
                let (cumulative_ack, range, data) = under_way[rng.random_range(0..under_way.len())].clone();
                if rng.random() {
                    outbox.handle_loss(range);
                    continue;
                }
                let assembly = inbox.admit((incarnation, ticket), None).unwrap();
                assembly.insert(&envelope(cumulative_ack, vec![(range.start, data.len() as u32)]), data);
                output.extend(std::iter::from_fn(|| assembly.poll_item()).map(Rope::join));
                outbox.handle_ack(range);
            }
            prop_assert_eq!(output, items);
        }
    }

    proptest! {
        /// The run is given up at any point, or the far end loses its buffer. Items may then come twice.
        #[test]
        fn parts_make_only_whole_items_of_their_own_flow(seed: u64) {
            let mut rng = ChaCha20Rng::seed_from_u64(seed);
            let (mut outbox, mut inbox, incarnation) = (Outbox::default(), Inbox::new(&mut rng), Incarnation::draw(&mut rng));
            let mut items = Vec::new();
            for number in (0..3).cycle().take(12) {
                let item: Bytes = (0..rng.random_range(16..30_000)).map(|_| rng.random::<u8>()).collect();
                outbox.push_in(Flow { lane: Lane::Bulk, number, is_paced: number > 0 }, item.clone().into(), 0);
                items.push(item);
            }
            let (mut ticket, mut output) = (inbox.standing(incarnation).0, Vec::new());
            while outbox.unacked_bytes() > 0 {
                outbox.pace(Instant::START, false);
                let range = outbox.take_unsent(rng.random_range(1..20_000), 0).remove(0);
                let (pieces, data) = (vec![(range.start, length(&range) as u32)], outbox.slice(&range).0.join());
                let assembly = inbox.admit((incarnation, Some(ticket)), None).unwrap();
                assembly.insert(&envelope(outbox.cumulative_ack(), pieces), data);
                output.extend(std::iter::from_fn(|| assembly.poll_item()).map(Rope::join));
                match rng.random_range(0..20) {
                    0 => outbox.requeue(),
                    1 => {
                        ticket = ticket.next();
                        outbox.rewind();
                    }
                    _ => _ = outbox.handle_ack(range),
                }
            }
            let indices = output.iter().map(|item| items.iter().position(|it| it == item).unwrap()).unique().collect_vec();
            prop_assert_eq!(indices.len(), items.len());
            prop_assert!((0..3).all(|number| indices.iter().filter(|&index| index % 3 == number).is_sorted()));
        }
    }

    #[test]
    fn newcomers_do_not_displace_the_partner() {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let (mut inbox, partner) = (Inbox::new(&mut rng), Incarnation::draw(&mut rng));
        let ticket = inbox.standing(partner).0;
        for incarnation in
            [partner, Incarnation::draw(&mut rng), Incarnation::draw(&mut rng), Incarnation::draw(&mut rng)]
        {
            assert!(inbox.admit((incarnation, Some(inbox.standing(incarnation).0)), Some(partner)).is_some());
        }
        assert_eq!(inbox.standing(partner).0, ticket);
    }

    #[test]
    fn a_replayed_ticket_displaces_nobody() {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let mut inbox = Inbox::new(&mut rng);
        let incarnations: Vec<_> = (0..5)
            .map(|_| {
                let incarnation = Incarnation::draw(&mut rng);
                let ticket = Some(inbox.standing(incarnation).0);
                assert!(inbox.admit((incarnation, ticket), None).is_some());
                (incarnation, ticket)
            })
            .collect();
        let admitted: Vec<_> = incarnations
            .iter()
            .map(|&(incarnation, ticket)| inbox.admit((incarnation, ticket), None).is_some())
            .collect();
        assert_eq!(admitted, [false, false, false, true, true]);
    }
}

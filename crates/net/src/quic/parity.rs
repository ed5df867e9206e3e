//! Parity below QUIC, which mends most losses before they can hold up the stream for a round trip.
//!
//! QUIC's costs go by the packet, so its packets are large. Each is cut into a group of datagrams, led by one or two
//! checks, and survives the loss of as many. The checks go first, since only the last datagram of a batch may be short.
//! A link that loses much puts extra checks before those. Their places lie beyond the group's, where a node that does not
//! know them ignores them.
//! Nothing here needs authentication, as QUIC refuses whatever is wrongly put together.

use std::net::SocketAddr;

use bytes::BytesMut;

use super::checks::{check, mend};
use crate::Batch;
use crate::quic::sparing::EXTRA_CHECKS_MAX;

pub const HEADER_BYTES: usize = 7;
/// With all headers it fits the 1,280 bytes that every IPv6 path carries, and nearly every other. It is also the size
/// that QUIC falls back on, and such packets share a group.
const PIECE_BYTES: usize = 1200;
/// At 1% loss, one full group in 2,000 loses more than its checks can mend. At 5% it is one in 23.
const GROUP_PIECES_MAX: usize = 14;
pub const GROUP_BYTES_MAX: usize = GROUP_PIECES_MAX * PIECE_BYTES;
/// As many as the kernel takes in one batch, of 64 KiB at most.
pub const BATCH_GROUPS_MAX: usize = 3;
const USUAL_CHECKS_MAX: usize = 2;
/// Up to this many pieces do as well with one check.
const SMALL_GROUP_PIECES: usize = 3;
/// Bulk goes without checks in groups of fewer pieces, where they would add more than a sixth.
const BULK_GROUP_PIECES_MIN: usize = 12;
/// A packet of bulk up to this size makes such a group.
pub const BARE_BYTES_MAX: usize = (BULK_GROUP_PIECES_MIN - 1) * PIECE_BYTES;
/// Set in the place of each datagram of such a group.
pub(super) const BARE: u8 = 0x80;
/// QUIC has none shorter. Each packet costs time, so a few bytes must not be cut into dozens.
const PACKET_BYTES_MIN: u16 = 21;
/// The datagrams of a group arrive close together, so few groups are ever open. Whoever has most makes way.
const OPEN_GROUPS_MAX: usize = 32;

/// What all datagrams of a group say about it.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Label {
    number: u16,
    bytes: u16,
    packet_bytes: u16,
    is_bare: bool,
}

#[derive(Default)]
pub struct Protector {
    groups: u16,
    buffer: Vec<u8>,
}

#[derive(Default)]
pub struct Mender {
    /// Oldest first.
    open: Vec<Group>,
}

struct Group {
    from: SocketAddr,
    label: Label,
    next_place: usize,
    /// It shows that the link loses or reorders datagrams.
    has_gap: bool,
    checks: [Option<Vec<u8>>; USUAL_CHECKS_MAX + EXTRA_CHECKS_MAX],
    missing: Vec<usize>,
    /// Gone once it is whole, which may be before the last datagram has come.
    data: Option<BytesMut>,
}

/// What the source of a batch may cost.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// Nobody pays for its time, so its extra checks are ignored, and nothing is kept from one batch to the next.
    Stranger,
    /// Its extra checks are ignored. Mending with those is dear, and may fail, and be tried again.
    Overdrawn,
    Paying,
}

/// A packet for QUIC.
pub struct Arrival {
    pub from: SocketAddr,
    pub packet: BytesMut,
    pub shows_loss: bool,
}

struct Member<'a> {
    label: Label,
    place: usize,
    body: &'a [u8],
}

enum Role {
    Check(usize),
    Piece(usize),
}

impl Protector {
    pub fn protect(&mut self, packets: Batch, is_bulk: bool) -> Batch<'_> {
        self.protect_with(packets, is_bulk, 0)
    }

    /// A full group gets so many extra checks, and a smaller one its share.
    pub fn protect_with(&mut self, packets: Batch, is_bulk: bool, extra_checks: usize) -> Batch<'_> {
        let stride = HEADER_BYTES + PIECE_BYTES.min(packets.bytes.len());
        self.buffer.clear();
        for data in packets.bytes.chunks(GROUP_BYTES_MAX / packets.stride * packets.stride) {
            self.groups = self.groups.wrapping_add(1);
            let is_bare = is_bulk && data.len() <= BARE_BYTES_MAX;
            let label =
                Label { number: self.groups, bytes: data.len() as u16, packet_bytes: packets.stride as u16, is_bare };
            let extra = (extra_checks * (label.pieces() + 2)).div_ceil(GROUP_PIECES_MAX + 2);
            for place in (label.places()..label.places() + extra).chain(0..label.places()) {
                self.buffer.resize(self.buffer.len().next_multiple_of(stride), 0);
                self.buffer.extend(label.header(place as u8));
                match label.role(place) {
                    Role::Check(number) => self.buffer.extend(check(number, data, label.width())),
                    Role::Piece(index) => self.buffer.extend(&data[index * label.width()..][..label.body_bytes(place)]),
                }
            }
        }
        Batch { bytes: &self.buffer, stride }
    }
}

impl Mender {
    pub fn take(&mut self, from: SocketAddr, batch: Batch, source: Source, arrivals: &mut Vec<Arrival>) {
        let members = batch.datagrams().filter_map(Member::parse);
        let members: Vec<_> = members.filter(|it| source == Source::Paying || it.place < it.label.places()).collect();
        for run in members.chunk_by(|a, b| a.label == b.label) {
            let open = self.open.iter().position(|group| (group.from, group.label) == (from, run[0].label));
            let mut group = open.map_or_else(|| Group::new(from, run[0].label), |index| self.open.remove(index));
            let shortfall = group.shortfall();
            run.iter().for_each(|member| group.add(member));
            if group.shortfall() < shortfall {
                group.deliver(arrivals);
            }
            let awaits_more = group.data.is_some() || group.next_place < group.label.places();
            if awaits_more && (open.is_some() || source != Source::Stranger) {
                self.make_way();
                self.open.push(group);
            }
        }
    }

    fn make_way(&mut self) {
        let share = |group: &Group| self.open.iter().filter(|other| other.from == group.from).count();
        if self.open.len() == OPEN_GROUPS_MAX {
            let weakest = (0..OPEN_GROUPS_MAX).rev().max_by_key(|&index| share(&self.open[index]));
            self.open.remove(weakest.expect("it is full"));
        }
    }
}

impl Group {
    fn new(from: SocketAddr, label: Label) -> Group {
        let (missing, data) = ((0..label.pieces()).collect(), BytesMut::zeroed(label.pieces() * label.width()));
        Group { from, label, next_place: 0, has_gap: false, checks: Default::default(), missing, data: Some(data) }
    }

    fn add(&mut self, &Member { label, place, body }: &Member) {
        if place < label.places() {
            self.has_gap |= std::mem::replace(&mut self.next_place, place + 1) != place;
        }
        let Some(data) = &mut self.data else { return };
        let body = &body[..body.len().min(label.width())];
        match label.role(place) {
            Role::Check(number) => self.checks[number] = Some(body.to_vec()),
            Role::Piece(index) => {
                data[index * label.width()..][..body.len()].copy_from_slice(body);
                self.missing.retain(|&missing| missing != index);
            }
        }
    }

    /// The pieces and checks that have not come. A repeat leaves it as it was.
    fn shortfall(&self) -> usize {
        self.missing.len() + self.checks.iter().filter(|check| check.is_none()).count()
    }

    fn deliver(&mut self, arrivals: &mut Vec<Arrival>) {
        let whole = self.data.take_if(|data| mend(data, self.label.width(), &self.missing, &self.checks));
        let Some(mut data) = whole else { return };
        data.truncate(self.label.bytes.into());
        let arrival = |packet| Arrival { from: self.from, packet, shows_loss: self.has_gap };
        if self.label.bytes <= self.label.packet_bytes {
            return arrivals.push(arrival(data));
        }
        // They are copied, so that one which has to wait does not keep the others.
        arrivals.extend(data.chunks(self.label.packet_bytes.into()).map(|packet| arrival(packet.into())));
    }
}

impl Label {
    fn width(self) -> usize {
        PIECE_BYTES.min(self.bytes.into())
    }

    fn pieces(self) -> usize {
        usize::from(self.bytes).div_ceil(PIECE_BYTES)
    }

    fn checks(self) -> usize {
        if self.is_bare { 0 } else { 1 + usize::from(self.pieces() > SMALL_GROUP_PIECES) }
    }

    fn places(self) -> usize {
        self.checks() + self.pieces()
    }

    fn role(self, place: usize) -> Role {
        match place.checked_sub(self.checks()) {
            None => Role::Check(place),
            Some(index) if index < self.pieces() => Role::Piece(index),
            Some(_) => Role::Check(place - self.pieces()),
        }
    }

    fn body_bytes(self, place: usize) -> usize {
        match self.role(place) {
            Role::Check(_) => self.width(),
            Role::Piece(index) => self.width().min(usize::from(self.bytes) - index * PIECE_BYTES),
        }
    }

    fn header(self, place: u8) -> [u8; HEADER_BYTES] {
        let [[a, b], [c, d], [e, f]] = [self.number, self.bytes, self.packet_bytes].map(u16::to_le_bytes);
        [a, b, c, d, e, f, if self.is_bare { place | BARE } else { place }]
    }
}

impl Member<'_> {
    fn parse(datagram: &[u8]) -> Option<Member<'_>> {
        let (&[a, b, c, d, e, f, place], body) = datagram.split_first_chunk()?;
        let [number, bytes, packet_bytes] = [[a, b], [c, d], [e, f]].map(u16::from_le_bytes);
        let (label, place) =
            (Label { number, bytes, packet_bytes, is_bare: place & BARE != 0 }, usize::from(place & !BARE));
        let fits = (1..=GROUP_BYTES_MAX).contains(&bytes.into())
            && packet_bytes >= bytes.min(PACKET_BYTES_MIN)
            && usize::from(bytes) <= usize::from(packet_bytes) * GROUP_PIECES_MAX * BATCH_GROUPS_MAX;
        // Were a short body filled up, a stranger could have a whole group mended for the price of its headers.
        let is_whole = fits && place < label.places() + EXTRA_CHECKS_MAX && body.len() >= label.body_bytes(place);
        is_whole.then_some(Member { label, place, body })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn address(port: u16) -> SocketAddr {
        (std::net::Ipv4Addr::LOCALHOST, port).into()
    }

    /// What QUIC is given if the datagrams numbered in `lost` are, and the rest comes in batches of `together`.
    fn arrivals(sent: Batch, lost: &[usize], together: usize) -> Vec<Arrival> {
        arrivals_of(Protector::default().protect(sent, false), lost, together)
    }

    fn arrivals_of(protected: Batch, lost: &[usize], together: usize) -> Vec<Arrival> {
        let (mut mender, mut arrivals) = (Mender::default(), Vec::new());
        let kept = protected.datagrams().enumerate().filter(|(number, _)| !lost.contains(number));
        for part in kept.map(|(_, datagram)| datagram).collect::<Vec<_>>().chunks(together) {
            mender.take(
                address(1),
                Batch { bytes: &part.concat(), stride: protected.stride },
                Source::Paying,
                &mut arrivals,
            );
        }
        arrivals
    }

    #[test]
    fn a_small_group_of_bulk_goes_without_parity() {
        let (bytes, mut protector, mut arrivals) = ([7; 2000], Protector::default(), Vec::new());
        let sent = Batch { bytes: &bytes, stride: 1000 };
        let protected_bytes = protector.protect(sent, false).bytes.len();
        let bare = protector.protect(sent, true);
        assert!(bare.bytes.len() < bytes.len() + 100 && protected_bytes > bytes.len() + 1000);
        Mender::default().take(address(1), bare, Source::Paying, &mut arrivals);
        assert!(arrivals.iter().map(|arrival| &arrival.packet[..]).eq(sent.datagrams()));
    }

    fn assert_survives(bytes: usize, stride: usize, lost: &[usize]) {
        let bytes: Vec<u8> = (0..bytes).map(|_| rand::random()).collect();
        let sent = Batch { bytes: &bytes, stride };
        for together in [1, 3, 99] {
            assert!(arrivals(sent, lost, together).iter().map(|arrival| &arrival.packet[..]).eq(sent.datagrams()));
        }
    }

    #[test]
    fn a_group_survives_the_loss_of_as_many_as_it_has_checks() {
        for pieces in 1..=GROUP_PIECES_MAX {
            let pairs = (0..pieces + 2).flat_map(|a| (a..pieces + 2).map(move |b| [a, b]));
            for lost in pairs.filter(|[a, b]| a == b || pieces > SMALL_GROUP_PIECES) {
                assert_survives(pieces * PIECE_BYTES - 7, GROUP_BYTES_MAX, &lost);
            }
        }
    }

    /// Each that is lost stalls the link, and with any queue cuts its window.
    #[test]
    fn parity_mends_nine_full_groups_in_ten_where_a_tenth_is_lost() {
        let lost = groups_lost(GROUP_BYTES_MAX, 2, 0.1);
        assert!(lost <= 100, "{lost} groups of 1,000 were lost");
    }

    #[test]
    fn all_extra_checks_mend_groups_of_any_size_where_a_fifth_is_lost() {
        for bytes in [300, 2000, 6000, GROUP_BYTES_MAX - 1] {
            assert!(groups_lost(bytes, EXTRA_CHECKS_MAX, 0.2) < 30, "{bytes}");
        }
    }

    /// Of 1,000. The others must come back as they were sent, and once.
    fn groups_lost(bytes: usize, extra_checks: usize, loss: f64) -> usize {
        let (mut protector, mut rng) = (Protector::default(), StdRng::seed_from_u64(1));
        let bytes: Vec<u8> = (0..bytes).map(|_| rng.random()).collect();
        let sent = protector.protect_with(Batch { bytes: &bytes, stride: bytes.len() }, false, extra_checks);
        let is_lost = |_: &u32| {
            let lost = Vec::from_iter((0..2 * GROUP_PIECES_MAX).filter(|_| rng.random_bool(loss)));
            let arrivals = arrivals_of(sent, &lost, 1);
            assert!(arrivals.len() <= 1 && arrivals.iter().all(|arrival| arrival.packet == bytes));
            arrivals.is_empty()
        };
        (0..1000).filter(is_lost).count()
    }

    #[test]
    fn packets_of_any_size_come_back_as_they_were_cut() {
        for stride in [500, PIECE_BYTES, 9000, GROUP_BYTES_MAX - 1, GROUP_BYTES_MAX] {
            (0..40).for_each(|lost| assert_survives(2 * GROUP_BYTES_MAX + 100, stride, &[lost]));
        }
    }

    #[test]
    fn a_gap_shows_however_the_group_is_cut_and_nothing_else_does() {
        for (lost, together) in [(&[][..], 1), (&[], 4), (&[3], 1), (&[3], 99)] {
            let arrivals = arrivals(Batch { bytes: &[7; 12_000], stride: 12_000 }, lost, together);
            assert_eq!(arrivals[0].shows_loss, !lost.is_empty());
        }
    }

    #[test]
    fn bare_headers_buy_no_mending_and_no_packet() {
        let label = Label { number: 0, bytes: GROUP_BYTES_MAX as u16, packet_bytes: 400, is_bare: false };
        let headers: Vec<u8> = (0..GROUP_PIECES_MAX as u8).flat_map(|place| label.header(place)).collect();
        let mut arrivals = Vec::new();
        Mender::default().take(
            address(1),
            Batch { bytes: &headers, stride: HEADER_BYTES },
            Source::Stranger,
            &mut arrivals,
        );
        assert_eq!(arrivals.len(), 0);
    }

    #[test]
    fn only_a_source_that_pays_has_its_extra_checks_used() {
        let mut protector = Protector::default();
        let sent = protector.protect_with(Batch { bytes: &[7; 12_000], stride: 12_000 }, false, EXTRA_CHECKS_MAX);
        let mended = |source, lost_pieces: usize| {
            let (bytes, mut arrivals) = (&sent.bytes[..sent.bytes.len() - lost_pieces * sent.stride], Vec::new());
            Mender::default().take(address(1), Batch { bytes, ..sent }, source, &mut arrivals);
            arrivals.len()
        };
        let sources = [Source::Stranger, Source::Overdrawn, Source::Paying];
        assert_eq!(sources.map(|source| [2, 3].map(|lost| mended(source, lost))), [[1, 0], [1, 0], [1, 1]]);
    }

    /// The group is made one that its check does mend, so that any further attempt shows.
    #[test]
    fn a_repeat_does_not_have_the_equations_solved_again() {
        let label = Label { number: 0, bytes: 3600, packet_bytes: 3600, is_bare: false };
        let (mut mender, mut arrivals) = (Mender::default(), Vec::new());
        let bytes = [&label.header(0)[..], &[1; PIECE_BYTES]].concat();
        mender.take(address(1), Batch { bytes: &bytes, stride: bytes.len() }, Source::Paying, &mut arrivals);
        mender.open[0].missing.truncate(1);
        mender.take(address(1), Batch { bytes: &bytes, stride: bytes.len() }, Source::Paying, &mut arrivals);
        assert!(arrivals.is_empty());
    }

    #[test]
    fn a_short_datagram_is_not_cut_into_dozens_of_packets() {
        let counts = [1, 21].map(|stride| arrivals(Batch { bytes: &[7; 42], stride }, &[], 1).len());
        assert!(counts[0] == 0 && counts[1] >= 2, "{counts:?}");
    }

    #[test]
    fn junk_is_harmless_and_crowds_out_nobody_else() {
        let (mut mender, label) =
            (Mender::default(), Label { number: 0, bytes: 6000, packet_bytes: 6000, is_bare: false });
        let first = [&label.header(0)[..], &[1; PIECE_BYTES]].concat();
        mender.take(address(1), Batch { bytes: &first, stride: first.len() }, Source::Paying, &mut Vec::new());
        let size = || *[0, 5, 1200, 1201, 6000, u16::MAX].choose(&mut rand::rng()).unwrap();
        let mut most_open = 0;
        for _ in 0..100_000 {
            let label = Label { number: rand::random_range(0..9), bytes: size(), packet_bytes: size(), is_bare: false };
            let mut bytes = label.header(rand::random_range(0..9)).to_vec();
            bytes.resize(usize::from(size()).min(3000), 1);
            mender.take(address(2), Batch { bytes: &bytes, stride: size().into() }, Source::Paying, &mut Vec::new());
            most_open = most_open.max(mender.open.len());
        }
        assert_eq!((most_open, mender.open[0].from), (OPEN_GROUPS_MAX, address(1)));
    }
}

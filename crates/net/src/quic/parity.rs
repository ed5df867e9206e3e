//! Cuts QUIC's packets into datagrams, and adds parity that mends a loss before it can hold up the link.
//!
//! QUIC's costs go by the packet, so its packets are large. Each becomes a *group*: pieces of one size, and then checks.
//! A group survives the loss of as many datagrams as it has checks.
//! Nothing here needs authentication, as QUIC refuses whatever is wrongly put together.
//!
//! ```text
//! | group u16 | packet's bytes u16 | pieces u8 | checks u8 | place u8 | mended u8 | rung u7, patient u1 | piece or check |
//! ```

use std::collections::BTreeMap;
use std::net::SocketAddr;

use bytes::BytesMut;
use scree_base::reed_solomon::{append_check, rebuild};

use super::latecomers::{GroupId, Latecomers};
use super::mtu::DATAGRAM_BYTES_MIN;
use crate::Batch;

pub const HEADER_BYTES: usize = 9;
pub(super) const BYTES_PLACE: usize = 2;
pub(super) const PIECES_PLACE: usize = 4;
/// Follows the piece in a [quiet](super::quiet) datagram. Every release ignores what is there.
pub(super) const QUIET_MARK: [u8; 1] = [0];
/// With a check, it still goes to the kernel as one batch of under 64 KiB.
pub const GROUP_BYTES_MAX: usize = 59_800;
const PIECES_MAX: usize = u64::BITS as usize;
/// Enough for a full group on a link that loses a quarter.
pub(super) const CHECKS_MAX: usize = 32;
/// The datagrams of a group arrive close together, so few groups are ever open. Whoever has most makes way.
const OPEN_GROUPS_MAX: usize = 27;
/// First go those whose numbers are further than this from that of its latest true packet. They are stale, or forged by
/// somebody who cannot see the link.
const NEAR_GROUPS: u16 = 512;
/// All that parity can make a node hold.
pub(crate) const PARITY_BYTES_MAX: usize = 1_890_000;

const _: () = assert!(OPEN_GROUPS_MAX * GROUP_BYTES_MAX < PARITY_BYTES_MAX);
const _: () = assert!(GROUP_BYTES_MAX <= PIECES_MAX * (DATAGRAM_BYTES_MIN - HEADER_BYTES - 1));

/// How a packet is to be sent. By default every path carries it, and it has no check.
#[derive(Clone, Copy)]
pub struct Cut {
    pub datagram_bytes_max: usize,
    pub checks: usize,
    pub feedback: Feedback,
    /// The far end need not wake for it.
    pub is_quiet: bool,
}

/// What a connection's reader has seen since it last sent a packet. QUIC's acknowledgements show neither.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Feedback {
    /// Pieces that the checks have made up for.
    pub mended: u8,
    /// Of the largest datagram, on [the ladder of sizes](super::mtu).
    pub rung: u8,
    /// The packet that this comes with [need not be acknowledged soon](super::acks).
    pub is_patient: bool,
}

/// What all datagrams of a group say about it.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Label {
    number: u16,
    bytes: u16,
    pieces: u8,
    checks: u8,
    feedback: Feedback,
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
    /// Strangers have none.
    latecomers: BTreeMap<SocketAddr, Box<Latecomers>>,
    /// The number of the latest group from there that has named a session.
    true_numbers: BTreeMap<SocketAddr, u16>,
}

struct Group {
    from: SocketAddr,
    is_strangers: bool,
    label: Label,
    /// One bit for each place that has come.
    places: u128,
    /// Of the first to come, as many as there are pieces: their places, and their bodies end to end.
    order: [u8; PIECES_MAX],
    /// Gone once it is whole, which may be before the last datagram has come.
    data: Option<BytesMut>,
}

/// What the source of a batch may cost.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// As the next, and from one batch to the next only a first packet is kept, while there is room to spare.
    Stranger,
    /// It gets no Reed-Solomon decoding, which is dear.
    Overdrawn,
    Paying,
}

/// A packet for QUIC.
pub struct Arrival {
    pub packet: BytesMut,
    /// Of its group.
    pub number: u16,
    pub feedback: Feedback,
    /// Pieces that count as [lost](super::latecomers).
    pub mended: usize,
    pub datagram_bytes: usize,
}

struct Member<'a> {
    label: Label,
    place: usize,
    body: &'a [u8],
}

impl Default for Cut {
    fn default() -> Cut {
        Cut { datagram_bytes_max: DATAGRAM_BYTES_MIN, checks: 0, feedback: Feedback::default(), is_quiet: false }
    }
}

/// What one datagram has room for. Pieces have an even size.
pub(super) fn piece_bytes_max(datagram_bytes_max: usize) -> usize {
    (datagram_bytes_max - HEADER_BYTES) & !1
}

pub(super) fn group_bytes_max(datagram_bytes_max: usize) -> usize {
    GROUP_BYTES_MAX.min(PIECES_MAX * piece_bytes_max(datagram_bytes_max))
}

impl Protector {
    /// Leaves `packet` filled up to whole pieces.
    pub fn protect(&mut self, packet: &mut Vec<u8>, cut: Cut) -> Batch<'_> {
        let label = self.label(packet.len(), cut);
        let width = label.width();
        let has_mark = cut.is_quiet && HEADER_BYTES + width + QUIET_MARK.len() <= cut.datagram_bytes_max;
        let mark: &[u8] = if has_mark { &QUIET_MARK } else { &[] };
        packet.resize(label.pieces() * width, 0);
        self.buffer.clear();
        for place in 0..label.places() {
            self.buffer.extend_from_slice(&label.header(place as u8));
            match place.checked_sub(label.pieces()) {
                None => self.buffer.extend_from_slice(&packet[place * width..][..width]),
                Some(number) => append_check(packet.chunks(width), number, &mut self.buffer),
            }
            self.buffer.extend_from_slice(mark);
        }
        Batch { bytes: &self.buffer, stride: HEADER_BYTES + width + mark.len() }
    }

    /// A short packet as one datagram of just this size.
    pub(super) fn pad(&mut self, packet: &[u8], datagram_bytes: usize) -> Batch<'_> {
        let header = self.label(packet.len(), Cut::default()).header(0);
        self.buffer.clear();
        self.buffer.extend(header.iter().chain(packet));
        self.buffer.resize(datagram_bytes, 0);
        Batch { bytes: &self.buffer, stride: datagram_bytes }
    }

    fn label(&mut self, bytes: usize, Cut { datagram_bytes_max, checks, feedback, .. }: Cut) -> Label {
        self.groups = self.groups.wrapping_add(1);
        let pieces = bytes.div_ceil(piece_bytes_max(datagram_bytes_max));
        Label { number: self.groups, bytes: bytes as u16, pieces: pieces as u8, checks: checks as u8, feedback }
    }
}

impl Mender {
    /// Whether the batch could call for Reed-Solomon decoding. All else takes no longer than to copy it.
    pub(super) fn is_dear(batch: Batch) -> bool {
        batch.datagrams().any(
            |datagram| matches!(*datagram, [_, _, _, _, pieces, checks, ..] if !is_sum(pieces.into(), checks.into())),
        )
    }

    pub fn take(&mut self, from: SocketAddr, batch: Batch, source: Source, mut deliver: impl FnMut(Arrival)) {
        let mut members = batch.datagrams().filter_map(Member::parse).peekable();
        let mut latecomers = (source != Source::Stranger).then(|| self.latecomers.entry(from).or_default());
        while let Some(&Member { label, body, .. }) = members.peek() {
            let open = self.open.iter().rposition(|group| group.label == label && group.from == from);
            let mut group = open.map_or_else(|| Group::new(from, label, source), |index| self.open.remove(index));
            while let Some(member) = members.next_if(|member| member.label == label) {
                if let Some(latecomers) = latecomers.as_mut().filter(|_| member.place < label.pieces()) {
                    latecomers.note_piece(label.id(), member.place);
                }
                group.add(member);
            }
            if let Some(packet) = group.take_packet(source) {
                let missing = group.missing_pieces();
                let mended = match &mut latecomers {
                    Some(latecomers) => latecomers.note_whole(label.id(), missing),
                    None => Some(missing.count_ones() as usize),
                };
                // A repeat tells of no loss in either direction. Only QUIC can be sure that it is one.
                let feedback = Feedback { mended: mended.map_or(0, |_| label.feedback.mended), ..label.feedback };
                let (mended, datagram_bytes) = (mended.unwrap_or(0), HEADER_BYTES + body.len());
                deliver(Arrival { packet, number: label.number, feedback, mended, datagram_bytes });
            }
            let may_be_first = usize::from(label.bytes) <= DATAGRAM_BYTES_MIN && group.data.is_some();
            if group.awaits_more() && (!group.is_strangers || may_be_first) {
                self.open.push(group);
                make_way(&mut self.open, &self.true_numbers);
            }
        }
    }

    /// For an address that has become a stranger.
    pub(super) fn forget(&mut self, address: SocketAddr) {
        self.latecomers.remove(&address);
        self.true_numbers.remove(&address);
    }

    pub(super) fn note_true(&mut self, from: SocketAddr, arrival: &Arrival) {
        self.true_numbers.insert(from, arrival.number);
    }
}

/// For the newest group.
fn make_way(open: &mut Vec<Group>, true_numbers: &BTreeMap<SocketAddr, u16>) {
    let Some((_, others)) = open.split_last().filter(|(_, others)| others.len() == OPEN_GROUPS_MAX) else {
        return;
    };
    let rank = |group: &Group| {
        let share = others.iter().filter(|other| other.from == group.from).count();
        let is_far = |&number| (group.label.number.wrapping_sub(number) as i16).unsigned_abs() > NEAR_GROUPS;
        (group.is_strangers, share, true_numbers.get(&group.from).is_some_and(is_far))
    };
    let weakest = (0..OPEN_GROUPS_MAX).rev().max_by_key(|&index| rank(&others[index]));
    open.remove(weakest.expect("it is full"));
}

impl Group {
    fn new(from: SocketAddr, label: Label, source: Source) -> Group {
        let data = BytesMut::with_capacity(label.pieces() * label.width());
        Group {
            from,
            is_strangers: source == Source::Stranger,
            label,
            places: 0,
            order: [0; PIECES_MAX],
            data: Some(data),
        }
    }

    fn add(&mut self, Member { label, place, body }: Member) {
        let (is_new, count) = (self.places & 1 << place == 0, self.places.count_ones() as usize);
        self.places |= 1 << place;
        if let Some(data) = self.data.as_mut().filter(|_| is_new && count < label.pieces()) {
            self.order[count] = place as u8;
            data.extend_from_slice(&body[..label.width()]);
        }
    }

    fn take_packet(&mut self, source: Source) -> Option<BytesMut> {
        let label = self.label;
        if (self.places.count_ones() as usize) < label.pieces() {
            return None;
        }
        let order = &self.order[..label.pieces()];
        let mended = order.iter().filter(|&&place| place >= label.pieces).count();
        let data = self.data.take_if(|_| mended == 0 || source == Source::Paying || !label.is_dear())?;
        let mut packet = if mended == 0 && order.is_sorted() { data } else { arrange(order, &data) };
        packet.truncate(label.bytes.into());
        Some(packet)
    }

    /// A bit for each.
    fn missing_pieces(&self) -> u64 {
        (!self.places & ((1 << self.label.pieces()) - 1)) as u64
    }

    /// A check that came after its group was forgotten would open another.
    fn awaits_more(&self) -> bool {
        self.data.is_some() || self.places >> (self.label.places() - 1) == 0
    }
}

impl Label {
    fn id(self) -> GroupId {
        (self.number, self.bytes)
    }

    fn pieces(self) -> usize {
        self.pieces.into()
    }

    fn places(self) -> usize {
        self.pieces() + usize::from(self.checks)
    }

    fn width(self) -> usize {
        usize::from(self.bytes).div_ceil(self.pieces()).next_multiple_of(2)
    }

    fn is_dear(self) -> bool {
        !is_sum(self.pieces(), self.checks.into())
    }

    fn header(self, place: u8) -> [u8; HEADER_BYTES] {
        let [[a, b], [c, d]] = [self.number, self.bytes].map(u16::to_le_bytes);
        let Feedback { mended, rung, is_patient } = self.feedback;
        [a, b, c, d, self.pieces, self.checks, place, mended, rung << 1 | u8::from(is_patient)]
    }
}

impl Member<'_> {
    fn parse(datagram: &[u8]) -> Option<Member<'_>> {
        let (&[a, b, c, d, pieces, checks, place, mended, rung], body) = datagram.split_first_chunk()?;
        let [number, bytes] = [[a, b], [c, d]].map(u16::from_le_bytes);
        let feedback = Feedback { mended, rung: rung >> 1, is_patient: rung & 1 == 1 };
        let (label, place) = (Label { number, bytes, pieces, checks, feedback }, place.into());
        let fits = (1..=GROUP_BYTES_MAX).contains(&bytes.into())
            && (1..=PIECES_MAX).contains(&label.pieces())
            && usize::from(checks) <= CHECKS_MAX;
        // Were a short body filled up, a stranger could have a whole group mended for the price of its headers.
        let is_whole = fits && place < label.places() && body.len() >= label.width();
        is_whole.then_some(Member { label, place, body })
    }
}

/// The pieces of a group in their order, from as many of its datagrams.
fn arrange(places: &[u8], bodies: &[u8]) -> BytesMut {
    let (count, width) = (places.len(), bodies.len() / places.len());
    let members = places.iter().map(|&place| usize::from(place)).zip(bodies.chunks(width));
    let (mut pieces, mut checks): (Vec<_>, Vec<_>) = members.partition(|&(place, _)| place < count);
    checks.iter_mut().for_each(|(place, _)| *place -= count);
    let missing = Vec::from_iter((0..count).filter(|&place| !places.contains(&(place as u8))));
    let rebuilt = rebuild(&missing, &pieces, &checks);
    pieces.extend(missing.into_iter().zip(rebuilt.chunks(width)));
    pieces.sort_unstable_by_key(|&(place, _)| place);
    let mut packet = BytesMut::with_capacity(bodies.len());
    pieces.into_iter().for_each(|(_, piece)| packet.extend_from_slice(piece));
    packet
}

/// Whether each check is the pieces' plain sum, with which mending takes no longer than copying.
fn is_sum(pieces: usize, checks: usize) -> bool {
    pieces == 1 || checks <= 1
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::{IndexedRandom, SliceRandom};
    use rand::{Rng, SeedableRng};

    use super::*;

    fn address(port: u16) -> SocketAddr {
        (std::net::Ipv4Addr::LOCALHOST, port).into()
    }

    fn datagrams(packet: &[u8], cut: Cut) -> Vec<Vec<u8>> {
        Protector::default().protect(&mut packet.to_vec(), cut).datagrams().map(<[u8]>::to_vec).collect()
    }

    /// They come in batches of `together`.
    fn arrivals(datagrams: &[Vec<u8>], together: usize, source: Source) -> Vec<Arrival> {
        let (mut mender, mut arrivals) = (Mender::default(), Vec::new());
        for part in datagrams.chunks(together) {
            let batch = Batch { bytes: &part.concat(), stride: part[0].len() };
            mender.take(address(1), batch, source, |arrival| arrivals.push(arrival));
        }
        arrivals
    }

    fn label(bytes: u16, pieces: u8, checks: u8) -> Label {
        Label { number: 0, bytes, pieces, checks, feedback: Feedback::default() }
    }

    #[test]
    fn a_group_of_any_shape_survives_any_order_and_the_loss_of_as_many_as_it_has_checks() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let bytes = [1, 1222, 1223, rng.random_range(1..5000), rng.random_range(1..50_000), GROUP_BYTES_MAX];
            let mut packet = vec![0; *bytes.choose(&mut rng).unwrap()];
            rng.fill(&mut packet[..]);
            let datagram_bytes_max = *[DATAGRAM_BYTES_MIN, 1452, 8848, 59_952].choose(&mut rng).unwrap();
            let (checks, feedback) = (
                *[0, 1, 2, 5, CHECKS_MAX].choose(&mut rng).unwrap(),
                Feedback { mended: 3, rung: 2, is_patient: true },
            );
            let mut sent = datagrams(&packet, Cut { datagram_bytes_max, checks, feedback, is_quiet: false });
            assert!(sent.iter().all(|datagram| datagram.len() <= datagram_bytes_max));
            sent.shuffle(&mut rng);
            let together = *[1, 3, 99].choose(&mut rng).unwrap();
            let got = arrivals(&sent[checks..], together, Source::Paying);
            assert!(got.len() == 1 && got[0].packet == packet && got[0].feedback == feedback);
            assert!(arrivals(&sent[checks + 1..], together, Source::Paying).is_empty());
        }
    }

    #[test]
    fn a_packet_comes_once_and_tells_what_was_mended_however_its_group_is_batched() {
        for (bytes, checks, together) in [(100, 3, 1), (12_000, 1, 1), (12_000, 1, 99), (12_000, 4, 1), (12_000, 4, 4)]
        {
            let sent = datagrams(&vec![7; bytes], Cut { checks, ..Cut::default() });
            for lost in [0, 1] {
                let arrivals = arrivals(&sent[lost..], together, Source::Paying);
                assert!(arrivals.iter().map(|arrival| arrival.mended).eq([lost]));
            }
        }
    }

    #[test]
    fn a_group_that_comes_twice_tells_of_no_loss_and_gives_its_feedback_once() {
        let cut = Cut { checks: 1, feedback: Feedback { mended: 3, ..Feedback::default() }, ..Cut::default() };
        let doubled = Vec::from_iter(datagrams(&[7; 100], cut).into_iter().flat_map(|it| [it.clone(), it]));
        let arrivals = arrivals(&doubled, 1, Source::Paying);
        assert_eq!(Vec::from_iter(arrivals.iter().map(|it| (it.mended, it.feedback.mended))), [(0, 3), (0, 0)]);
    }

    #[test]
    fn bare_headers_and_repeats_buy_no_mending_and_no_packet() {
        let headers = Vec::from_iter((0..50).map(|place| label(GROUP_BYTES_MAX as u16, 49, 1).header(place).to_vec()));
        assert!(arrivals(&headers, 99, Source::Paying).is_empty());
        let check = datagrams(&[7; 3000], Cut { checks: 2, ..Cut::default() }).pop().unwrap();
        assert!(arrivals(&vec![check; 9], 1, Source::Paying).is_empty());
    }

    #[test]
    fn only_a_source_that_pays_gets_reed_solomon() {
        let mended = |source, checks, lost: usize| {
            arrivals(&datagrams(&[7; 12_000], Cut { checks, ..Cut::default() })[lost..], 99, source).len()
        };
        let outcomes = [Source::Stranger, Source::Overdrawn, Source::Paying]
            .map(|source| [mended(source, 1, 1), mended(source, 2, 0), mended(source, 2, 1)]);
        assert_eq!(outcomes, [[1, 1, 0], [1, 1, 0], [1, 1, 1]]);
    }

    /// The groups have all the checks that they may. Half of them are mended, and the others lack one datagram.
    #[test]
    fn a_neighbour_cannot_make_parity_take_more_memory_than_its_bound() {
        let (mut mender, mut protector, mut packets) = (Mender::default(), Protector::default(), 0);
        let mut group = |short_by: usize| {
            let batch = protector.protect(&mut vec![7; GROUP_BYTES_MAX], Cut { checks: CHECKS_MAX, ..Cut::default() });
            (batch.bytes[(CHECKS_MAX + short_by) * batch.stride..].to_vec(), batch.stride)
        };
        let groups = Vec::from_iter((0..4 * OPEN_GROUPS_MAX).map(|number| group(number % 2)));
        let heap = allocation_counter::measure(|| {
            for &(ref bytes, stride) in &groups {
                mender.take(address(1), Batch { bytes, stride }, Source::Paying, |_| packets += 1);
            }
        });
        assert_eq!((packets, mender.open.len()), (2 * OPEN_GROUPS_MAX, OPEN_GROUPS_MAX));
        assert!(heap.bytes_max as usize <= PARITY_BYTES_MAX, "{heap:?}");
    }

    #[test]
    fn junk_is_harmless_and_crowds_out_nobody_else() {
        let (mut mender, mut rng) = (Mender::default(), StdRng::seed_from_u64(1));
        let first = &datagrams(&[1; 6000], Cut::default())[0];
        mender.take(address(1), Batch { bytes: first, stride: first.len() }, Source::Paying, drop);
        let mut most_open = 0;
        for _ in 0..100_000 {
            let [bytes, length, stride] =
                [(); 3].map(|()| *[0, 5, 1200, 1201, 6000, u16::MAX].choose(&mut rng).unwrap());
            let [pieces, checks, place] = [(); 3].map(|()| *[0, 1, 2, 5, 32, 64, 95, 255].choose(&mut rng).unwrap());
            let mut bytes = label(bytes, pieces, checks).header(place).to_vec();
            bytes.resize(usize::from(length).min(3000), 1);
            mender.take(address(2), Batch { bytes: &bytes, stride: stride.into() }, Source::Paying, drop);
            most_open = most_open.max(mender.open.len());
        }
        assert_eq!((most_open, mender.open[0].from), (OPEN_GROUPS_MAX, address(1)));
    }
}

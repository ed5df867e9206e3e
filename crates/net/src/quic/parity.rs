//! Parity below QUIC, which mends most losses before they can hold up the stream for a round trip.
//!
//! Datagrams that leave together form a group, with the two checks of RAID 6: P is their sum in GF(256), and Q their sum
//! weighted by powers of two. Any two of a group may be lost. The checks go first, since only the last datagram of a batch
//! may be short. They need no authentication, as QUIC refuses whatever is wrongly mended.

use std::collections::VecDeque;
use std::net::SocketAddr;

use bytes::BytesMut;

use crate::Batch;

pub const HEADER_BYTES: usize = 6;
/// At 1% loss, one such group in 800 loses more than its checks can mend.
pub const GROUP_DATAGRAMS_MAX: usize = 20;
/// Up to this many datagrams do as well with P alone.
const SMALL_GROUP_DATAGRAMS: usize = 5;
/// The parts of a group arrive close together, so few are ever open. The oldest makes way.
const OPEN_GROUPS_MAX: usize = 8;
/// An Ethernet packet's worth, which with the last bound limits what strangers can make us hold.
const DATAGRAM_BYTES_MAX: usize = 1500;

/// What all datagrams of a group say about it.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Label {
    number: u16,
    data: u8,
    last_bytes: u16,
}

#[derive(Default)]
pub struct Protector {
    groups: u16,
    buffer: Vec<u8>,
}

#[derive(Default)]
pub struct Mender {
    open: VecDeque<Group>,
}

struct Group {
    from: SocketAddr,
    label: Label,
    next_place: usize,
    /// The checks, then the data. Empty once nothing is missing.
    members: Vec<Option<Vec<u8>>>,
}

/// A datagram for QUIC.
pub struct Arrival {
    pub from: SocketAddr,
    pub datagram: BytesMut,
    /// It shows that the link has lost or reordered another.
    pub early: bool,
}

struct Member<'a> {
    label: Label,
    place: usize,
    body: &'a [u8],
}

impl Protector {
    pub fn protect(&mut self, batch: Batch) -> Batch<'_> {
        let (width, data) = (batch.stride.min(batch.bytes.len()), batch.datagrams().len());
        let last_bytes = (batch.bytes.len() - (data - 1) * width) as u16;
        self.groups = self.groups.wrapping_add(1);
        let label = Label { number: self.groups, data: data as u8, last_bytes };
        let checks = checks(batch.datagrams(), width);
        self.buffer.clear();
        for (place, body) in checks[..label.checks()].iter().map(Vec::as_slice).chain(batch.datagrams()).enumerate() {
            self.buffer.extend(label.header(place as u8));
            self.buffer.extend_from_slice(body);
        }
        Batch { bytes: &self.buffer, stride: HEADER_BYTES + width }
    }
}

impl Mender {
    pub fn take(&mut self, from: SocketAddr, batch: Batch, arrivals: &mut Vec<Arrival>) {
        let members: Vec<Member> = batch.datagrams().filter_map(Member::parse).collect();
        for run in members.chunk_by(|a, b| a.label == b.label) {
            let label = run[0].label;
            let data = || run.iter().filter(|member| member.place >= label.checks());
            let mut early = run.windows(2).any(|pair| pair[0].place + 1 != pair[1].place);
            if data().count() < label.data.into() {
                let group = self.group(from, &run[0]);
                early |= group.next_place != run[0].place;
                let mended = group.gather(run).into_iter();
                arrivals.extend(mended.map(|body| Arrival { from, datagram: body[..].into(), early }));
            }
            // One allocation for all, which QUIC decrypts in place.
            let mut joined = BytesMut::with_capacity(data().map(|member| member.body.len()).sum());
            for member in data() {
                joined.extend_from_slice(member.body);
                arrivals.push(Arrival { from, datagram: joined.split(), early });
            }
        }
    }

    fn group(&mut self, from: SocketAddr, &Member { label, place, .. }: &Member) -> &mut Group {
        let known = self.open.iter().position(|group| (group.from, group.label) == (from, label));
        if known.is_none() {
            self.open.truncate(OPEN_GROUPS_MAX - 1);
            self.open.push_front(Group { from, label, next_place: place, members: vec![None; label.members()] });
        }
        &mut self.open[known.unwrap_or(0)]
    }
}

impl Group {
    /// Returns the data that this lets us mend. Some of it may yet arrive, and QUIC ignores it then.
    fn gather(&mut self, run: &[Member]) -> Vec<Vec<u8>> {
        for member in run {
            self.next_place = member.place + 1;
            let Some(place) = self.members.get_mut(member.place) else { continue };
            *place = Some(member.body.to_vec());
        }
        self.mend().inspect(|_| self.members.clear()).unwrap_or_default()
    }

    /// `None` while too much is missing.
    fn mend(&self) -> Option<Vec<Vec<u8>>> {
        let (sent, data) = self.members.split_at_checked(self.label.checks())?;
        let missing: Vec<usize> = (0..data.len()).filter(|&index| data[index].is_none()).collect();
        if missing.len() > sent.iter().flatten().count() {
            return None;
        }
        let width = sent.iter().flatten().next().map_or(0, Vec::len);
        let of_present = checks(data.iter().map(|body| body.as_deref().unwrap_or_default()), width);
        // What is left of each check is that of the missing datagrams alone.
        let rest = |check: usize| Some(sum(sent.get(check)?.as_ref()?, &of_present[check]));
        let weight = |index: usize| power(2, data.len() - 1 - index);
        let mut mended = match (&missing[..], rest(0), rest(1)) {
            (&[_], Some(p), _) => vec![p],
            (&[only], None, Some(q)) => vec![scaled(&q, inverse(weight(only)))],
            (&[a, b], Some(p), Some(q)) => {
                let first = scaled(&sum(&q, &scaled(&p, weight(b))), inverse(weight(a) ^ weight(b)));
                vec![first.clone(), sum(&p, &first)]
            }
            _ => Vec::new(),
        };
        if missing.last() == Some(&(data.len() - 1)) {
            mended.last_mut()?.truncate(self.label.last_bytes.into());
        }
        Some(mended)
    }
}

impl Label {
    fn checks(self) -> usize {
        if usize::from(self.data) <= SMALL_GROUP_DATAGRAMS { 1 } else { 2 }
    }

    fn members(self) -> usize {
        self.checks() + usize::from(self.data)
    }

    fn header(self, place: u8) -> [u8; HEADER_BYTES] {
        let (number, last) = (self.number.to_le_bytes(), self.last_bytes.to_le_bytes());
        [number[0], number[1], self.data, last[0], last[1], place]
    }
}

impl Member<'_> {
    fn parse(datagram: &[u8]) -> Option<Member<'_>> {
        let (&[number_0, number_1, data, last_0, last_1, place], body) = datagram.split_first_chunk()?;
        let [number, last_bytes] = [[number_0, number_1], [last_0, last_1]].map(u16::from_le_bytes);
        let (label, place) = (Label { number, data, last_bytes }, usize::from(place));
        let fits = (1..=GROUP_DATAGRAMS_MAX).contains(&data.into()) && body.len() <= DATAGRAM_BYTES_MAX;
        (fits && place < label.members()).then_some(Member { label, place, body })
    }
}

/// P and Q. A short datagram counts as filled up with zeros.
fn checks<'a>(data: impl Iterator<Item = &'a [u8]>, width: usize) -> [Vec<u8>; 2] {
    let (mut p, mut q) = (vec![0; width], vec![0; width]);
    for body in data {
        for ((p, q), byte) in p.iter_mut().zip(&mut q).zip(body) {
            (*p, *q) = (*p ^ byte, doubled(*q) ^ byte);
        }
        q.iter_mut().skip(body.len()).for_each(|q| *q = doubled(*q));
    }
    [p, q]
}

fn sum(a: &[u8], b: &[u8]) -> Vec<u8> {
    a.iter().zip(b).map(|(a, b)| a ^ b).collect()
}

fn scaled(bytes: &[u8], factor: u8) -> Vec<u8> {
    bytes.iter().map(|&byte| product(byte, factor)).collect()
}

fn doubled(value: u8) -> u8 {
    value << 1 ^ if value < 0x80 { 0 } else { 0x1d }
}

fn product(a: u8, b: u8) -> u8 {
    (0..8).rev().fold(0, |total, bit| doubled(total) ^ if b >> bit & 1 == 0 { 0 } else { a })
}

fn power(base: u8, exponent: usize) -> u8 {
    (0..exponent).fold(1, |total, _| product(total, base))
}

fn inverse(value: u8) -> u8 {
    power(value, 254)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::seq::IndexedRandom;

    use super::*;

    const FROM: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

    /// What QUIC is given if the places in `lost` are, and the rest comes in batches of `together`.
    fn arrivals(sent: Batch, lost: [usize; 2], together: usize) -> Vec<Arrival> {
        let (mut protector, mut mender, mut arrivals) = (Protector::default(), Mender::default(), Vec::new());
        let group = protector.protect(sent);
        let kept: Vec<&[u8]> =
            group.datagrams().enumerate().filter(|(place, _)| !lost.contains(place)).map(|(_, kept)| kept).collect();
        for part in kept.chunks(together) {
            mender.take(FROM, Batch { bytes: &part.concat(), stride: group.stride }, &mut arrivals);
        }
        arrivals
    }

    #[test]
    fn a_group_survives_the_loss_of_as_many_as_it_has_checks() {
        for data in 1..=GROUP_DATAGRAMS_MAX {
            let bytes: Vec<u8> = (0..data * 40 - 7).map(|_| rand::random()).collect();
            let sent = Batch { bytes: &bytes, stride: 40 };
            let pairs = (0..data + 2).flat_map(|a| (a..data + 2).map(move |b| [a, b]));
            for lost in pairs.filter(|[a, b]| a == b || data > SMALL_GROUP_DATAGRAMS) {
                for together in [1, 3, 99] {
                    let given = arrivals(sent, lost, together).into_iter().map(|arrival| arrival.datagram.to_vec());
                    assert_eq!(given.collect::<BTreeSet<_>>(), sent.datagrams().map(<[u8]>::to_vec).collect());
                }
            }
        }
    }

    #[test]
    fn a_gap_shows_however_the_group_is_cut_and_nothing_else_does() {
        for (lost, together) in [(None, 1), (None, 4), (Some(3), 1), (Some(3), 99)] {
            let arrivals = arrivals(Batch { bytes: &[7; 400], stride: 40 }, [lost.unwrap_or(99); 2], together);
            assert_eq!(arrivals.iter().any(|arrival| arrival.early), lost.is_some());
        }
    }

    #[test]
    fn junk_is_harmless() {
        let mut mender = Mender::default();
        for _ in 0..100_000 {
            let mut bytes = Label { number: rand::random_range(0..10), data: 6, last_bytes: 5 }
                .header(rand::random_range(0..9))
                .to_vec();
            bytes.resize(*[0, 5, 6, 7, 30, 2000].choose(&mut rand::rng()).unwrap(), 1);
            mender.take(FROM, Batch { bytes: &bytes, stride: rand::random_range(0..40) }, &mut Vec::new());
            assert!(mender.open.len() <= OPEN_GROUPS_MAX);
        }
    }
}

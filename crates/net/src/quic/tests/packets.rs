//! Just enough of QUIC for a neighbour to choose every byte of its packets.

use std::ops::Range;

use scree_base::{NodeId, encode};

use super::rustls::Side;
use super::rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
use super::rustls::quic::{DirectionalKeys, Keys, Version};
use super::{Cookie, Identity, Preambles};

pub const OWN_ID: &[u8] = b"corrupt!";
pub const PING: u8 = 1;
pub const INITIAL: u8 = 0xc0;
pub const HANDSHAKE: u8 = 0xe0;

/// A packet with a long header.
pub struct Long {
    pub kind: u8,
    pub destination: Vec<u8>,
    pub source: Vec<u8>,
    bytes: Vec<u8>,
    number_at: usize,
}

impl Long {
    pub fn cut(rest: &mut &[u8]) -> Long {
        let whole = *rest;
        let kind = take(rest, 5)[0] & 0xf0 | 0x40;
        let [destination, source] = [(); 2].map(|()| counted(rest).to_vec());
        if kind == INITIAL {
            counted(rest);
        }
        let sealed_bytes = counted(rest).len();
        let bytes = whole[..whole.len() - rest.len()].to_vec();
        Long { kind, destination, source, number_at: bytes.len() - sealed_bytes, bytes }
    }

    pub fn open(&mut self, keys: &DirectionalKeys) -> Vec<u8> {
        let number = unmask(&mut self.bytes, self.number_at, keys).unwrap();
        let (header, payload) = self.bytes.split_at_mut(number.end);
        let number = big_endian(&header[number]);
        keys.packet.decrypt_in_place(number, header, payload).unwrap().to_vec()
    }
}

pub fn initial_keys(first_id: &[u8], side: Side) -> Keys {
    TLS13_AES_128_GCM_SHA256.tls13().unwrap().quic_suite().unwrap().keys(first_id, side, Version::V1)
}

pub fn long_header(first: u8, (to, from): (&[u8], &[u8])) -> Vec<u8> {
    [&[first, 0, 0, 0, 1, to.len() as u8], to, &[from.len() as u8], from].concat()
}

/// It takes the place of TCP's preamble.
pub fn first_id(identity: &Identity, callee: NodeId) -> Vec<u8> {
    let pass = Preambles::new(identity.clone()).pass(callee).unwrap().map(|half| [half[0], half[1], half[2]]);
    encode(&(identity.charter.node, pass, Cookie::draw(), [0u8; 2]))
}

/// Of exactly 1,200 bytes: QUIC takes no less, and the parity no more from a stranger.
pub fn first_packet(first_id: &[u8], mut frames: Vec<u8>, keys: &DirectionalKeys) -> Vec<u8> {
    frames.resize(1200 - initial((first_id, OWN_ID), &[], 0, &[], keys).len(), 0);
    initial((first_id, OWN_ID), &[], 0, &frames, keys)
}

pub fn initial(ids: (&[u8], &[u8]), token: &[u8], number: u32, frames: &[u8], keys: &DirectionalKeys) -> Vec<u8> {
    let header = [&long_header(INITIAL | 3, ids), &[token.len() as u8][..], token, &sealed_length(frames)].concat();
    seal(header, number, frames, keys)
}

pub fn handshake(ids: (&[u8], &[u8]), number: u32, frames: &[u8], keys: &DirectionalKeys) -> Vec<u8> {
    seal([long_header(HANDSHAKE | 3, ids), sealed_length(frames).into()].concat(), number, frames, keys)
}

pub fn short(id: &[u8], number: u32, frames: &[u8], keys: &DirectionalKeys) -> Vec<u8> {
    seal([&[0x43], id].concat(), number, frames, keys)
}

fn sealed_length(frames: &[u8]) -> [u8; 4] {
    varint(4 + frames.len() as u32 + 16)
}

/// A piece of the caller's one stream.
pub fn stream(offset: u32, data: &[u8]) -> Vec<u8> {
    [&[0x0e, 2], &varint(offset)[..], &varint(data.len() as u32), data].concat()
}

pub fn parameters(all: &[(u8, &[u8])]) -> Vec<u8> {
    all.iter().flat_map(|&(id, value)| [&[id, value.len() as u8], value].concat()).collect()
}

pub fn varint(value: u32) -> [u8; 4] {
    (value | 0x8000_0000).to_be_bytes()
}

/// Returns where the packet's number is.
fn unmask(packet: &mut [u8], number_at: usize, keys: &DirectionalKeys) -> Option<Range<usize>> {
    let sample = packet.get(number_at + 4..number_at + 20)?.to_vec();
    let (header, number) = packet.split_at_mut(number_at);
    keys.header.decrypt_in_place(&sample, &mut header[0], &mut number[..4]).ok()?;
    Some(number_at..number_at + 1 + usize::from(header[0] & 3))
}

fn big_endian(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte))
}

fn seal(header: Vec<u8>, number: u32, frames: &[u8], keys: &DirectionalKeys) -> Vec<u8> {
    let (mut header, mut number_bytes, mut payload) = (header, number.to_be_bytes(), frames.to_vec());
    let tag =
        keys.packet.encrypt_in_place(number.into(), &[&header[..], &number_bytes].concat(), &mut payload).unwrap();
    payload.extend(tag.as_ref());
    keys.header.encrypt_in_place(&payload[..16], &mut header[0], &mut number_bytes).unwrap();
    [&header[..], &number_bytes, &payload].concat()
}

pub fn crypto(offset: u32, data: &[u8]) -> Vec<u8> {
    [&[6], &varint(offset)[..], &varint(data.len() as u32), data].concat()
}

pub fn crypto_data(mut frames: &[u8]) -> Vec<u8> {
    let (rest, mut data) = (&mut frames, Vec::new());
    while !rest.is_empty() {
        match take_varint(rest) {
            0 | 1 => {}
            // An acknowledgement of our one packet.
            2 => (0..4).for_each(|_| _ = take_varint(rest)),
            6 => {
                take_varint(rest);
                data.extend(counted(rest));
            }
            other => panic!("frame {other} in the handshake"),
        }
    }
    data
}

fn take<'a>(rest: &mut &'a [u8], bytes: usize) -> &'a [u8] {
    rest.split_off(..bytes).unwrap()
}

fn take_varint(rest: &mut &[u8]) -> usize {
    let bytes = take(rest, 1 << (rest[0] >> 6));
    bytes[1..].iter().fold(usize::from(bytes[0] & 0x3f), |value, &byte| value << 8 | usize::from(byte))
}

fn counted<'a>(rest: &mut &'a [u8]) -> &'a [u8] {
    let bytes = take_varint(rest);
    take(rest, bytes)
}

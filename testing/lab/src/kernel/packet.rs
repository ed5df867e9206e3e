//! What a TUN device with segmentation offload reads and writes: a train of one flow's packets, under one set of headers.

use std::net::Ipv4Addr;
use std::ops::Range;

use bytes::Bytes;

/// A `virtio_net_hdr` comes before the IP header.
const VIRTIO_BYTES: usize = 10;
pub const TRAIN_BYTES_MAX: usize = VIRTIO_BYTES + u16::MAX as usize;
/// Nodes set no IP options.
const IP_HEADER_BYTES: usize = 20;
const UDP_HEADER_BYTES: usize = 8;
const PLAIN_IPV4: u8 = 0x45;
const TCP: u8 = 6;
const UDP: u8 = 17;
const FIN_AND_PUSH: u8 = 0b1001;

// Where the fields are, from the start of the train.
const GSO_TYPE: usize = 1;
const GSO_HEADER_BYTES: usize = 2;
const GSO_SIZE: usize = 4;
const IP: usize = VIRTIO_BYTES;
const IP_LENGTH: usize = IP + 2;
const IP_PROTOCOL: usize = IP + 9;
const IP_CHECKSUM: usize = IP + 10;
const IP_DESTINATION: usize = IP + 16;
const TRANSPORT: usize = IP + IP_HEADER_BYTES;
const UDP_LENGTH: usize = TRANSPORT + 4;
const TCP_SEQUENCE: usize = TRANSPORT + 4;
const TCP_HEADER_WORDS: usize = TRANSPORT + 12;
const TCP_FLAGS: usize = TRANSPORT + 13;

#[derive(Clone)]
pub struct Train {
    bytes: Bytes,
    header_bytes: usize,
    /// The payload of each packet but the last.
    segment_bytes: usize,
}

impl Train {
    /// `None` unless it is IPv4.
    pub fn parse(bytes: Bytes) -> Option<Train> {
        if bytes.len() < TRANSPORT || bytes[IP] != PLAIN_IPV4 {
            return None;
        }
        let size = usize::from(u16::from_ne_bytes(field(&bytes, GSO_SIZE)));
        let (transport_bytes, segment_bytes) = match bytes[IP_PROTOCOL] {
            TCP if size > 0 => (4 * usize::from(bytes[TCP_HEADER_WORDS] >> 4), size),
            UDP if size > 0 => (UDP_HEADER_BYTES, size),
            _ => (0, TRAIN_BYTES_MAX),
        };
        Some(Train { bytes, header_bytes: TRANSPORT + transport_bytes, segment_bytes })
    }

    pub fn destination(&self) -> Ipv4Addr {
        field(&self.bytes, IP_DESTINATION).into()
    }

    pub fn packets(&self) -> usize {
        (self.bytes.len() - self.header_bytes).div_ceil(self.segment_bytes).max(1)
    }

    /// The payload of a UDP datagram that is as large as this packet, which is how a link counts.
    pub fn datagram_bytes(&self, packet: usize) -> usize {
        (self.header_bytes + self.payload(packet..packet + 1).len()).saturating_sub(TRANSPORT + UDP_HEADER_BYTES)
    }

    pub fn payload(&self, packets: Range<usize>) -> &[u8] {
        let payload = &self.bytes[self.header_bytes..];
        &payload[packets.start * self.segment_bytes..payload.len().min(packets.end * self.segment_bytes)]
    }

    /// Those of a train that has only these packets. The kernel checks no TCP or UDP checksum that is left to a device.
    pub fn headers(&self, packets: Range<usize>) -> Vec<u8> {
        let mut headers = self.bytes[..self.header_bytes].to_vec();
        if packets.len() == self.packets() {
            return headers;
        }
        let mut set = |at: usize, value: &[u8]| headers[at..][..value.len()].copy_from_slice(value);
        let bytes = self.header_bytes + self.payload(packets.clone()).len();
        set(GSO_HEADER_BYTES, &((self.header_bytes - IP) as u16).to_ne_bytes());
        if packets.len() == 1 {
            set(GSO_TYPE, &[0]);
        }
        if self.bytes[IP_PROTOCOL] == UDP {
            set(UDP_LENGTH, &((bytes - TRANSPORT) as u16).to_be_bytes());
        } else {
            let first = u32::from_be_bytes(field(&self.bytes, TCP_SEQUENCE));
            set(TCP_SEQUENCE, &first.wrapping_add((packets.start * self.segment_bytes) as u32).to_be_bytes());
            if packets.end < self.packets() {
                set(TCP_FLAGS, &[self.bytes[TCP_FLAGS] & !FIN_AND_PUSH]);
            }
        }
        set(IP_LENGTH, &((bytes - IP) as u16).to_be_bytes());
        set(IP_CHECKSUM, &[0; 2]);
        let checksum = internet_checksum::checksum(&headers[IP..TRANSPORT]);
        headers[IP_CHECKSUM..][..2].copy_from_slice(&checksum);
        headers
    }
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the kernel writes whole headers")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_of_a_tcp_train_has_its_own_length_and_number_and_only_the_last_ends_the_stream() {
        let mut bytes = vec![0; TRANSPORT + 20 + 250];
        (bytes[IP], bytes[IP_PROTOCOL], bytes[TCP_HEADER_WORDS], bytes[TCP_FLAGS]) = (PLAIN_IPV4, TCP, 5 << 4, 1);
        bytes[GSO_SIZE..][..2].copy_from_slice(&100u16.to_ne_bytes());
        bytes[TCP_SEQUENCE..][..4].fill(0xff);
        let train = Train::parse(bytes.into()).unwrap();
        let read = |packets| {
            let headers = train.headers(packets);
            assert_eq!(internet_checksum::checksum(&headers[IP..TRANSPORT]), [0; 2]);
            let length = u16::from_be_bytes(field(&headers, IP_LENGTH));
            (length, u32::from_be_bytes(field(&headers, TCP_SEQUENCE)), headers[TCP_FLAGS])
        };
        assert_eq!([0..2, 2..3].map(read), [(240, u32::MAX, 0), (90, 199, 1)]);
    }
}

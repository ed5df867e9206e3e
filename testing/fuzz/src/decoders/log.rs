//! A data folder. A mutation would never get a checksum right, so the input says what to write, and that is given one.

use std::io;
use std::sync::Arc;

use arbitrary::Arbitrary;
use scree_base::{NodeId, encode};
use scree_log::{Cursor, Disk, Log, RECORD_BYTES_MAX, Register, SimDisk};
use scree_stream::{Endpoint, Mark, Receiver, Sender, Settings};

use super::CAST;
use super::stream::{STREAM, first_batch};
use crate::script::steps;

pub const HEAP_BYTES_MAX: usize = 2 * RECORD_BYTES_MAX;
pub const SEGMENT_BYTES: u64 = 4 << 10;
const REGISTERS: [&str; 3] = ["checkpoint", "term", "retention"];

#[derive(Arbitrary)]
enum Write<'a> {
    /// A whole entry at the end of a segment. Without a body it holds the stream's first batch.
    Entry {
        segment: bool,
        first: Number,
        count: u8,
        synced_through: Number,
        body: Option<&'a [u8]>,
    },
    Noise {
        segment: bool,
        bytes: &'a [u8],
    },
    Seal {
        segment: bool,
        first: Number,
        last: Number,
        bytes: Option<Number>,
    },
    /// Without a value it holds the checkpoint of a new stream.
    Register {
        which: u8,
        value: Option<&'a [u8]>,
    },
    FlipBit {
        file: u8,
        bit: u16,
    },
    Truncate {
        file: u8,
        bytes: u8,
    },
}

#[derive(Clone, Copy, Arbitrary)]
pub enum Number {
    Small(u8),
    NearMax(u8),
}

/// Whatever the folder holds, each end opens it or refuses it, and the log yields just what it says it holds.
pub fn folder(input: &[u8]) {
    let (&opener, input) = input.split_first().unwrap_or((&0, &[]));
    let disk = SimDisk::default();
    for write in steps::<Write>(input) {
        // Some name a file that is not there.
        write.apply(&disk).ok();
    }
    let (disk, settings) = (Arc::new(disk), Settings { segment_bytes: SEGMENT_BYTES, ..Settings::default() });
    let (charter, key) = (|end| CAST.charter(end), |end| CAST.key(end).clone());
    let anchor = Arc::new(SimDisk::default());
    match opener % 4 {
        0 => {
            _ = Sender::open(disk, anchor, charter(NodeId::SENDER), key(NodeId::SENDER), settings, [0; 32]).map(report)
        }
        1 => {
            _ = Receiver::open(disk, anchor, charter(NodeId::RECEIVER), key(NodeId::RECEIVER), settings, [0; 32])
                .map(report)
        }
        _ => _ = Log::open(disk, SEGMENT_BYTES, [0; 32]).map(|log| read_all(&log)),
    }
}

/// Each kind of opener on a founded folder with one batch in it. The bytes spell a `Register` and an `Entry`.
pub fn folder_seeds() -> Vec<Vec<u8>> {
    let (register, entry) = ([0, 0, 0, 0x90, 0, 0], [0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 0, 0]);
    (0..3).map(|opener| [&[opener], &register[..], &entry].concat()).collect()
}

/// Making a report of whatever was found must not panic either.
fn report<S>((endpoint, _): (impl Endpoint, S)) {
    endpoint.report();
}

fn read_all(log: &Log) {
    let mut cursor = Cursor::new(log, 1);
    while let Some(held) = log.held().at_or_after(cursor.position()) {
        let position = held.first.max(cursor.position());
        cursor.seek(position);
        match cursor.read().expect("the disk works") {
            Some(record) => assert!(record.span.contains(position)),
            None => assert!(log.held().around(position).is_none()),
        }
    }
}

impl Write<'_> {
    fn apply(self, disk: &SimDisk) -> io::Result<()> {
        let open_name = |segment: bool| format!("{:016x}.open", u64::from(segment));
        let name_of = |file: u8| disk.list()?.into_iter().nth(file.into()).ok_or(io::Error::other("no such file"));
        match self {
            Write::Entry { segment, first, count, synced_through, body } => {
                let body = body.map_or_else(first_batch, <[u8]>::to_vec);
                let entry = entry(segment.into(), first.get(), count, synced_through.get(), &body);
                append(disk, &open_name(segment), &entry)
            }
            Write::Noise { segment, bytes } => append(disk, &open_name(segment), bytes),
            Write::Seal { segment, first, last, bytes } => {
                let bytes = bytes.map_or(disk.open(&open_name(segment))?.size()?, Number::get);
                let name = format!("{:020}-{:020}-{bytes}-{:016x}.log", first.get(), last.get(), u64::from(segment));
                disk.rename(&open_name(segment), &name)
            }
            Write::Register { which, value } => {
                let value = value.map_or_else(|| encode(&(STREAM, Mark::origin(STREAM), 0u32)), <[u8]>::to_vec);
                Register::open(Arc::new(disk.clone()), REGISTERS[usize::from(which) % REGISTERS.len()])?.0.store(&value)
            }
            Write::FlipBit { file, bit } => name_of(file).map(|name| disk.flip_bit(&name, bit.into())),
            Write::Truncate { file, bytes } => disk.open(&name_of(file)?)?.truncate(bytes.into()),
        }
    }
}

impl Number {
    pub fn get(self) -> u64 {
        match self {
            Number::Small(number) => number.into(),
            Number::NearMax(gap) => u64::MAX - u64::from(gap),
        }
    }
}

/// The log's own encoder would refuse most of these. The top bit of `count` says that the body begins with a tag.
fn entry(salt: u64, first: u64, count: u8, synced_through: u64, body: &[u8]) -> Vec<u8> {
    let (length, count) = (body.len() as u32 | u32::from(count >> 7) << 31, count & 0x7f);
    let header = encode(&(b"\xa7Scr", first, u32::from(count), synced_through, length, crc32fast::hash(body)));
    let checksum = crc32fast::hash(&[&salt.to_le_bytes(), &header[..]].concat());
    [&header[..], &checksum.to_le_bytes(), body].concat()
}

fn append(disk: &SimDisk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let file = disk.create(name)?;
    file.write_at(file.size()?, bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_takes_these_entries_for_its_own() {
        let (disk, (first, synced_through)) = (SimDisk::default(), (Number::Small(1), Number::Small(0)));
        Write::Entry { segment: true, first, count: 2, synced_through, body: None }.apply(&disk).unwrap();
        let log = Log::open(Arc::new(disk), SEGMENT_BYTES, [0; 32]).unwrap();
        assert_eq!(Cursor::new(&log, 2).read().unwrap().unwrap().body, first_batch());
    }
}

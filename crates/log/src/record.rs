//! What a segment file is made of, and how to find it again among damage.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::{Buf, BufMut, Bytes};

use crate::{File, Span, salvage};

/// No record's body is longer, so a reader's buffer is bounded whatever a file claims.
pub const RECORD_BYTES_MAX: usize = 2 << 20;
pub(crate) const HEADER_BYTES: usize = 36;
const MAGIC: [u8; 4] = *b"\xa7Scr";
/// Set in the length if the body begins with a tag.
const IS_TAGGED: u32 = 1 << 31;
const TAG_BYTES: usize = size_of::<Tag>();
/// Large enough to make the system call cheap, small enough for a thousand readers.
const READ_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub span: Span,
    pub body: Bytes,
}

/// A number that an appender's caller keeps with a record, under the same checksum. Readers do not see it.
pub type Tag = u64;

/// A record as it lies in a file.
pub(crate) struct Entry {
    /// Its span is empty if the entry is only there to carry `synced_through`.
    pub record: Record,
    pub tag: Option<Tag>,
    /// What this file had synced before the entry was written. It tells damage from a torn tail.
    pub synced_through: u64,
    pub offset: u64,
    /// With the header.
    pub bytes: Bytes,
}

impl Entry {
    pub fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}

pub(crate) fn encode(out: &mut Vec<u8>, salt: u64, span: Span, body: &[u8], synced_through: u64) {
    encode_tagged(out, salt, span, None, body, synced_through);
}

/// The header's checksum starts from the file's random `salt`, so a client cannot plant a header in a payload.
pub(crate) fn encode_tagged(
    out: &mut Vec<u8>,
    salt: u64,
    span: Span,
    tag: Option<Tag>,
    body: &[u8],
    synced_through: u64,
) {
    assert!(body.len() <= RECORD_BYTES_MAX);
    let (start, flag, tag) = (out.len(), tag.map_or(0, |_| IS_TAGGED), tag.map(Tag::to_le_bytes));
    let (tag, mut checksum) = (tag.as_slice().as_flattened(), crc32fast::Hasher::new());
    checksum.update(tag);
    checksum.update(body);
    out.put_slice(&MAGIC);
    out.put_u64_le(span.first);
    out.put_u32_le(u32::try_from(span.last + 1 - span.first).expect("a record covers under 2^32 positions"));
    out.put_u64_le(synced_through);
    out.put_u32_le((tag.len() + body.len()) as u32 | flag);
    out.put_u32_le(checksum.finalize());
    out.put_u32_le(salted_checksum(salt, &out[start..]));
    out.put_slice(tag);
    out.put_slice(body);
}

/// The start of the next sector.
pub(crate) fn trailer_after(end: u64, sector_bytes: usize) -> u64 {
    (end + 1).next_multiple_of(sector_bytes as u64)
}

/// The last place for a trailer within a file's first `bytes`.
pub(crate) fn last_slot(file: &dyn File, bytes: u64) -> u64 {
    let sector_bytes = file.sector_bytes() as u64;
    bytes.saturating_sub(HEADER_BYTES as u64) / sector_bytes * sector_bytes
}

/// Whether an entry starts there.
pub(crate) fn starts_at(file: &dyn File, offset: u64) -> io::Result<bool> {
    let mut magic = [0; MAGIC.len()];
    file.read_at(offset, &mut magic).map(|_| magic == MAGIC)
}

fn salted_checksum(salt: u64, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&salt.to_le_bytes());
    hasher.update(bytes);
    hasher.finalize()
}

struct Header {
    span: Span,
    synced_through: u64,
    tag_bytes: usize,
    /// With the tag.
    body_bytes: usize,
    body_checksum: u32,
}

impl Header {
    fn decode(salt: u64, bytes: &[u8]) -> Option<Header> {
        let (covered, mut checksum) = bytes[..HEADER_BYTES].split_at(HEADER_BYTES - 4);
        let mut fields = covered.strip_prefix(&MAGIC)?;
        let (first, count) = (fields.get_u64_le(), fields.get_u32_le());
        let (synced_through, length) = (fields.get_u64_le(), fields.get_u32_le());
        let header = Header {
            span: Span::new(first, first.checked_add(count.into())?.checked_sub(1)?),
            synced_through,
            tag_bytes: if length & IS_TAGGED == 0 { 0 } else { TAG_BYTES },
            body_bytes: (length & !IS_TAGGED) as usize,
            body_checksum: fields.get_u32_le(),
        };
        let fits = header.body_bytes.checked_sub(header.tag_bytes).is_some_and(|bytes| bytes <= RECORD_BYTES_MAX);
        let plausible = first > 0 && header.synced_through < first && fits;
        (plausible && checksum.get_u32_le() == salted_checksum(salt, covered)).then_some(header)
    }
}

/// Yields the intact entries of one file in order, and steps over all else.
pub(crate) struct Scanner {
    file: Box<dyn File>,
    salt: u64,
    /// Where `buffer` starts.
    offset: u64,
    buffer: Bytes,
    /// The end of the last sector that could not be read, or 0.
    pub bad_until: u64,
    /// The end of the last record whose body was bad. An entry without a body in there is older than that record.
    damaged_until: u64,
    /// Where the next entry begins, unless there is damage.
    expected: u64,
    fallback: Option<Fallback>,
    /// The fallback's, once that is in use.
    unmended_until: Option<UnmendedUntil>,
}

/// A fallback raises it to the end of any damage that read errors have kept it from mending.
pub(crate) type UnmendedUntil = Arc<AtomicU64>;
type Fallback = Box<dyn FnOnce(UnmendedUntil) -> io::Result<Option<Box<dyn File>>> + Send + Sync>;

impl Scanner {
    pub fn new(file: Box<dyn File>, salt: u64) -> Scanner {
        Scanner {
            file,
            salt,
            offset: 0,
            buffer: Bytes::new(),
            bad_until: 0,
            damaged_until: 0,
            expected: 0,
            fallback: None,
            unmended_until: None,
        }
    }

    pub fn at(self, offset: u64) -> Scanner {
        Scanner { offset, expected: offset, ..self }
    }

    /// The first time that it would step over something, it goes on in the file that `open` gives, if there is one.
    pub fn or_else(
        self,
        open: impl FnOnce(UnmendedUntil) -> io::Result<Option<Box<dyn File>>> + Send + Sync + 'static,
    ) -> Scanner {
        Scanner { fallback: Some(Box::new(open)), ..self }
    }

    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// The end of the last part in which a read error may have cost an entry, or 0.
    pub fn blind_until(&self) -> u64 {
        self.bad_until.max(self.unmended_until.as_ref().map_or(0, |until| until.load(Relaxed)))
    }

    /// Looks at nothing from offset `end` on, since a writer may be busy there.
    pub fn next(&mut self, end: u64) -> io::Result<Option<Entry>> {
        let mut entry = self.next_intact(end)?;
        if entry.as_ref().map_or(end, |entry| entry.offset) > self.expected
            && let Some(open) = self.fallback.take()
            && let Some(file) = open(self.unmended_until.insert(Arc::default()).clone())?
        {
            *self = Scanner {
                unmended_until: self.unmended_until.take(),
                ..Scanner::new(file, self.salt).at(self.expected)
            };
            entry = self.next_intact(end)?;
        }
        self.expected = entry.as_ref().map_or(self.expected, Entry::end);
        Ok(entry)
    }

    fn next_intact(&mut self, end: u64) -> io::Result<Option<Entry>> {
        while self.buffer_at_least(HEADER_BYTES, end)? {
            match Header::decode(self.salt, &self.buffer) {
                Some(header) if self.buffer_at_least(HEADER_BYTES + header.body_bytes, end)? => {
                    if let Some(entry) = self.take_entry(header) {
                        return Ok(Some(entry));
                    }
                }
                _ => self.skip_to_magic(),
            }
        }
        Ok(None)
    }

    fn take_entry(&mut self, header: Header) -> Option<Entry> {
        let offset = self.offset;
        let bytes = self.buffer.slice(..HEADER_BYTES + header.body_bytes);
        let body = bytes.slice(HEADER_BYTES..);
        let intact = crc32fast::hash(&body) == header.body_checksum;
        if intact && !body.is_empty() {
            self.take(HEADER_BYTES + body.len());
        } else {
            // It may be left from an earlier write, and a record may begin inside it.
            self.skip_to_magic();
        }
        if !intact {
            self.damaged_until = self.damaged_until.max(offset + (HEADER_BYTES + body.len()) as u64);
        }
        let is_stale = body.is_empty() && offset < self.damaged_until;
        (intact && !is_stale).then_some(Entry {
            tag: body[..header.tag_bytes].try_into().ok().map(Tag::from_le_bytes),
            record: Record { span: header.span, body: body.slice(header.tag_bytes..) },
            synced_through: header.synced_through,
            offset,
            bytes,
        })
    }

    fn skip_to_magic(&mut self) {
        let found = memchr::memchr(MAGIC[0], &self.buffer[1..]);
        self.take(found.map_or(self.buffer.len(), |index| index + 1));
    }

    fn take(&mut self, bytes: usize) -> Bytes {
        self.offset += bytes as u64;
        self.buffer.split_to(bytes)
    }

    fn buffer_at_least(&mut self, bytes: usize, end: u64) -> io::Result<bool> {
        let left = end.saturating_sub(self.offset);
        if self.buffer.len() < bytes && bytes as u64 <= left {
            let mut buffer = vec![0; left.min(bytes.max(READ_BYTES) as u64) as usize];
            let (known, unknown) = buffer.split_at_mut(self.buffer.len());
            known.copy_from_slice(&self.buffer);
            let read = salvage::read(&*self.file, self.offset + known.len() as u64, unknown)?;
            self.bad_until = read.bad_until.unwrap_or(self.bad_until);
            let filled = known.len() + read.bytes;
            buffer.truncate(filled);
            self.buffer = buffer.into();
        }
        Ok(self.buffer.len() >= bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, SimDisk};

    const SPAN: Span = Span { first: 5, last: 6 };

    fn entry(salt: u64, span: Span, body: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::new();
        encode(&mut bytes, salt, span, body, 4);
        bytes
    }

    /// A failed sync has lost the write that covered the front of `stale`.
    fn is_found_inside(salt: u64, stale: &[u8], offset: usize) -> bool {
        let file = SimDisk::default().create("file").unwrap();
        file.write_at(0, stale).and_then(|()| file.write_at(offset as u64, &entry(salt, SPAN, b"record"))).unwrap();
        let (end, mut scanner) = (file.size().unwrap(), Scanner::new(file, salt));
        std::iter::from_fn(|| scanner.next(end).unwrap()).any(|entry| entry.record.span == SPAN)
    }

    #[test]
    fn a_record_that_begins_in_the_last_byte_of_an_old_trailer_is_found() {
        let trailer = |salt| entry(salt, Span::new(5, 4), &[]);
        let salt = (0..).find(|&salt| trailer(salt).ends_with(&MAGIC[..1])).unwrap();
        assert!(is_found_inside(salt, &trailer(salt), HEADER_BYTES - 1));
    }

    /// The disk has lost the write of one sector. Recovery would take the trailer for the end of the last write.
    #[test]
    fn an_old_trailer_in_the_body_of_a_damaged_record_is_passed_over() {
        let file = SimDisk::default().create("file").unwrap();
        file.write_at(0, &entry(1, SPAN, &[7; 200])).unwrap();
        file.write_at(100, &entry(1, Span::new(5, 4), &[])).unwrap();
        let end = file.size().unwrap();
        assert!(Scanner::new(file, 1).next(end).unwrap().is_none());
    }

    #[test]
    fn a_record_in_the_body_of_one_that_was_given_up_is_found() {
        assert!(is_found_inside(1, &entry(1, Span::new(5, 9), &[7; 200]), HEADER_BYTES));
    }
}

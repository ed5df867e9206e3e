//! Group commit: many records, one write, one sync.

use std::io;

use crate::record::{self, Record};
use crate::segment::SegmentId;
use crate::spare::Blank;
use crate::{Log, Span};

/// Writes runs of records. A log can have several, such as one at its head and one in a hole.
pub struct Appender {
    log: Log,
    uses_spares: bool,
    tail: Option<Tail>,
    buffer: Vec<u8>,
}

/// The segment being written.
struct Tail {
    blank: Blank,
    first: u64,
    next: u64,
    offset: u64,
}

impl Appender {
    /// For writes that somebody is waiting on. It gets the pre-written files.
    pub fn urgent(log: &Log) -> Appender {
        Appender { log: log.clone(), uses_spares: true, tail: None, buffer: Vec::new() }
    }

    pub fn background(log: &Log) -> Appender {
        Appender { log: log.clone(), uses_spares: false, tail: None, buffer: Vec::new() }
    }

    /// Returns once the records, which must follow one another, are synced.
    ///
    /// After an error they may yet turn up at the next start. Either append them again, with any more behind them,
    /// or call [`Appender::finish`].
    pub fn append(&mut self, records: &[Record]) -> io::Result<()> {
        let (Some(first), Some(last)) = (records.first(), records.last()) else { return Ok(()) };
        assert!(records.windows(2).all(|pair| pair[0].span.last + 1 == pair[1].span.first));
        let span = Span::new(first.span.first, last.span.last);
        self.find_room(span.first)?;
        let tail = self.tail.as_mut().expect("room was found");
        tail.write(&mut self.buffer, records)?;
        tail.blank.file.sync()?;
        (tail.next, tail.offset) = (span.last + 1, tail.offset + self.buffer.len() as u64);
        self.log.index().extend(tail.id(), span, tail.offset);
        tail.vouch(&mut self.buffer);
        Ok(())
    }

    /// Leaves the current segment to be sealed.
    pub fn finish(&mut self) {
        if let Some(tail) = self.tail.take() {
            self.log.note_finished(tail.id());
        }
    }

    fn find_room(&mut self, first: u64) -> io::Result<()> {
        let spares = self.log.spares();
        let usable = self.tail.as_ref().filter(|tail| tail.next == first && tail.offset < spares.segment_bytes);
        let wants_spare = self.uses_spares && usable.is_none_or(|tail| tail.blank.zeroed_bytes == 0);
        let blank = match wants_spare.then(|| spares.take()).flatten() {
            Some(spare) => spare,
            None if usable.is_some() => return Ok(()),
            None => spares.create()?,
        };
        self.finish();
        self.tail = Some(Tail { blank, first, next: first, offset: 0 });
        Ok(())
    }
}

impl Tail {
    fn id(&self) -> SegmentId {
        SegmentId { first: self.first, salt: self.blank.salt }
    }

    fn write(&self, buffer: &mut Vec<u8>, records: &[Record]) -> io::Result<()> {
        let synced_through = if self.next > self.first { self.next - 1 } else { 0 };
        buffer.clear();
        for record in records {
            record::encode(buffer, self.blank.salt, record.span, &record.body, synced_through);
        }
        self.blank.file.write_at(self.offset, buffer)
    }

    /// Adds an entry which shows that all before it was synced, or damage to the last records would pass for a torn
    /// tail. Nobody waits for it, and the next append says the same, so it may fail.
    fn vouch(&mut self, buffer: &mut Vec<u8>) {
        let empty = Record { span: Span::new(self.next, self.next - 1), body: Default::default() };
        if self.write(buffer, &[empty]).is_ok() {
            self.offset += buffer.len() as u64;
        }
    }
}

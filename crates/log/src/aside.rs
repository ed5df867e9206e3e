//! Listing, reading and dropping what cuts have set aside.

use std::io;
use std::sync::atomic::Ordering;

use crate::parity::files::lacked_in;
use crate::parity::mended::Mended;
use crate::record::{self, Scanner, UnmendedUntil};
use crate::segment::{Segment, SegmentId, salt_of_unsealed_name};
use crate::{Cut, Disk, Log, Offcut, Record, Span, Spans, Tag, is_damage, or_if_gone, replace, salvage};

/// A file with records, as its name describes it. It need not be part of any log.
pub struct LooseFile {
    name: String,
    salt: u64,
    sealed: Option<Segment>,
    /// The name of a file that was still being written does not say.
    pub span: Option<Span>,
}

pub struct LooseRecords {
    /// In order.
    pub intact: Vec<Record>,
    /// What the file must have had, by its name or else by what its entries say was synced.
    pub due: Span,
    /// Something unreadable follows the last record of a file that was being written. It is torn, or has rotted.
    pub has_scraps: bool,
}

impl LooseFile {
    pub fn from_name(name: &str) -> Option<LooseFile> {
        let segment = Segment::from_sealed_name(name).or_else(|| Some(Offcut::from_name(name)?.segment));
        let salt = segment.as_ref().map(|it| it.id.salt).or_else(|| salt_of_unsealed_name(name))?;
        Some(LooseFile { name: name.to_owned(), salt, span: segment.as_ref().map(|it| it.span()), sealed: segment })
    }

    pub fn parity_name(&self) -> Option<String> {
        self.sealed.as_ref().map(Segment::parity_name)
    }

    /// Its parity mends it, if that is on the disk too.
    pub fn read(&self, disk: &dyn Disk) -> io::Result<LooseRecords> {
        let file = disk.open_to_read(&self.name)?;
        let mended = self.sealed.as_ref().map(|it| Mended::open_loose(disk, it, &self.name, UnmendedUntil::default()));
        let source = match mended.transpose()?.flatten() {
            Some(mended) => Box::new(mended),
            None => disk.open_to_read(&self.name)?,
        };
        let (end, mut scanner) = (source.size()?, Scanner::new(source, self.salt));
        let (mut intact, mut known, mut offset, mut gaps) = (Vec::new(), Spans::default(), 0, Vec::new());
        while let Some(entry) = scanner.next(end)? {
            gaps.push(std::mem::replace(&mut offset, entry.end())..entry.offset);
            known.insert(Span::new(entry.synced_through.max(1), entry.synced_through));
            if is_within(&entry.record, self.span) {
                known.insert(entry.record.span);
                gaps.clear();
                intact.push(entry.record);
            }
        }
        let mut has_scraps = false;
        for gap in gaps.into_iter().chain(std::iter::once(offset..end)).filter(|_| self.span.is_none()) {
            has_scraps |= !salvage::is_blank(&*file, gap)?;
        }
        Ok(LooseRecords { intact, due: self.span.or(known.hull()).unwrap_or(Span::new(1, 0)), has_scraps })
    }
}

fn is_within(record: &Record, span: Option<Span>) -> bool {
    !record.span.is_empty() && span.is_none_or(|span| span.contains(record.span.last))
}

/// Keeps records that no segment has, as a cut would. They follow on from each other, and no client knew `salt`.
pub fn keep_aside(disk: &dyn Disk, records: &[Record], salt: u64, cut: Cut) -> io::Result<()> {
    let Some((first, last)) = records.first().zip(records.last()) else { return Ok(()) };
    let mut bytes = Vec::new();
    records.iter().for_each(|it| record::encode(&mut bytes, salt, it.span, &it.body, 0));
    let segment = Segment::new(SegmentId::new(first.span.first, salt), last.span.last, bytes.len() as u64);
    replace(disk, &Offcut { cut, segment }.name(), |file| file.write_at(0, &bytes)).map(drop)
}

impl Log {
    /// The last positions first. The folder is listed only while it may have any, since an operator may remove them.
    pub fn offcuts(&self) -> io::Result<Vec<Offcut>> {
        if !self.may_have_offcuts().swap(false, Ordering::AcqRel) {
            return Ok(Vec::new());
        }
        let names = self.disk().list_unsealed().inspect_err(|_| self.note_offcut())?;
        let mut offcuts: Vec<Offcut> = names.iter().filter_map(|name| Offcut::from_name(name)).collect();
        offcuts.sort_by_key(|offcut| std::cmp::Reverse(offcut.segment.last));
        self.may_have_offcuts().fetch_or(!offcuts.is_empty(), Ordering::AcqRel);
        Ok(offcuts)
    }

    /// Shows its intact records in order. Says whether the device has read all of it.
    pub fn read_offcut(&self, offcut: &Offcut, mut visit: impl FnMut(Record) -> io::Result<()>) -> io::Result<bool> {
        self.read_tagged_offcut(offcut, |record, _| visit(record))
    }

    /// The same, with their tags.
    pub fn read_tagged_offcut(
        &self,
        offcut: &Offcut,
        mut visit: impl FnMut(Record, Option<Tag>) -> io::Result<()>,
    ) -> io::Result<bool> {
        let (log, owned) = (self.clone(), offcut.clone());
        let mut scanner = match self.disk().open_to_read(&offcut.name()) {
            Err(error) if is_damage(&error) || error.kind() == io::ErrorKind::NotFound => return Ok(false),
            file => Scanner::new(file?, offcut.segment.id.salt),
        }
        .or_else(move |unmended_until| {
            let mended = Mended::open_loose(log.disk(), &owned.segment, &owned.name(), unmended_until)?;
            Ok(mended.map(|mended| Box::new(mended) as _))
        });
        while let Some(entry) = scanner.next(offcut.segment.bytes)? {
            if is_within(&entry.record, Some(offcut.span())) {
                visit(entry.record, entry.tag)?;
            }
        }
        Ok(scanner.blind_until() == 0)
    }

    /// The positions that the device does not give of it, even with its parity.
    pub fn lacked_in_offcut(&self, offcut: &Offcut) -> io::Result<Spans> {
        let (name, segment) = (offcut.name(), &offcut.segment);
        let read = || match Mended::open_loose(self.disk(), segment, &name, UnmendedUntil::default())? {
            Some(mended) => lacked_in(Box::new(mended), segment),
            None => lacked_in(self.disk().open_uncached(&name)?, segment),
        };
        or_if_gone(read(), Spans::default())
    }

    /// See [`keep_aside`].
    pub fn keep_aside(&self, records: &[Record], salt: u64, cut: Cut) -> io::Result<()> {
        keep_aside(self.disk(), records, salt, cut).inspect(|()| self.note_offcut())
    }

    /// Notes what has since become known of it.
    pub fn judge_offcut(&self, offcut: &Offcut, cut: Cut) -> io::Result<()> {
        let judged = match cut {
            Cut::Void => self.disk().remove(&offcut.name()),
            _ => self.disk().rename(&offcut.name(), &Offcut { cut, ..offcut.clone() }.name()),
        };
        or_if_gone(judged, ())?;
        if cut == Cut::Void {
            self.remove_parity_of_offcut(&offcut.segment);
        }
        Ok(())
    }
}

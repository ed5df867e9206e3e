//! Listing, reading and dropping what cuts have set aside.

use std::io;
use std::sync::atomic::Ordering;

use crate::record::Scanner;
use crate::{Cut, Log, Offcut, Record, Tag, is_damage, or_if_gone};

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
        let mut scanner = match self.disk().open_to_read(&offcut.name()) {
            Err(error) if is_damage(&error) || error.kind() == io::ErrorKind::NotFound => return Ok(false),
            file => Scanner::new(file?, offcut.segment.id.salt),
        };
        while let Some(entry) = scanner.next(offcut.segment.bytes)? {
            if !entry.record.span.is_empty() && offcut.span().contains(entry.record.span.last) {
                visit(entry.record, entry.tag)?;
            }
        }
        Ok(scanner.bad_until == 0)
    }

    /// Notes what has since become known of it.
    pub fn judge_offcut(&self, offcut: &Offcut, cut: Cut) -> io::Result<()> {
        let judged = match cut {
            Cut::Void => self.disk().remove(&offcut.name()),
            _ => self.disk().rename(&offcut.name(), &Offcut { cut, ..offcut.clone() }.name()),
        };
        or_if_gone(judged, ())
    }
}

//! A member's anchor. It has the label of the last commit marker, and so shows that the data folder has gone back.

use std::io;
use std::sync::Arc;

use scree_group::Label;
use scree_log::{Disk, Slate};

use super::anchor::of_anchor;
use crate::Role;

pub struct MemberAnchor {
    slate: Slate<Label>,
    /// What the start has found, until another is written.
    pub last: Option<Label>,
}

impl MemberAnchor {
    /// One that is damaged counts as new.
    pub fn open(end: Role, disk: Arc<dyn Disk>) -> io::Result<MemberAnchor> {
        let mut slate = Slate::new(disk, if end == Role::Sender { "sent" } else { "received" }, of_anchor);
        let last = match slate.read() {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => None,
            found => found.map_err(of_anchor)?,
        };
        Ok(MemberAnchor { slate, last })
    }

    pub fn keep_beside(&mut self, label: Label, other: &mut dyn FnMut()) -> io::Result<()> {
        self.last = Some(label);
        self.slate.write_beside(label, || {
            other();
            Ok(())
        })
    }

    pub fn put_back_if_removed(&mut self) -> io::Result<()> {
        self.last.map_or(Ok(()), |label| self.slate.put_back_if_removed(label))
    }

    pub fn mend(&mut self) -> io::Result<()> {
        self.last.map_or(Ok(()), |label| self.slate.mend(label))
    }
}

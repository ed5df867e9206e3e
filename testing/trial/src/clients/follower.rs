//! A reader that carries on across the receiver's restarts.

use scree_stream::{Horizon, Message, ReadError, Reader, Store};

use super::{Checker, Violation, require};

pub struct Follower {
    position: u64,
    allow_behind: bool,
    /// Positions up to here may have been pruned. The follower skips those that are.
    pub expendable: u64,
    /// It comes again after an error of the disk, as it is told to.
    pub bears_read_errors: bool,
    /// The same while the only copy is not in place.
    pub bears_losses: bool,
    reader: Option<Reader>,
}

impl Follower {
    pub fn new(position: u64, allow_behind: bool) -> Follower {
        Follower { position, allow_behind, expendable: 0, bears_read_errors: false, bears_losses: false, reader: None }
    }

    /// The next to be read.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// Call when the receiver's process ends.
    pub fn hang_up(&mut self) {
        self.reader = None;
    }

    /// Reads about `bytes_max`, if it can.
    pub fn read(
        &mut self,
        store: &Store,
        horizon: &Horizon,
        bytes_max: usize,
        checker: &mut Checker,
    ) -> Result<(), Violation> {
        checker.check_horizon(horizon)?;
        self.read_on(store, horizon, bytes_max, checker)
    }

    /// The same from a receiver that may have fallen behind.
    pub(crate) fn read_on(
        &mut self,
        store: &Store,
        horizon: &Horizon,
        bytes_max: usize,
        checker: &mut Checker,
    ) -> Result<(), Violation> {
        let reader = self.reader.get_or_insert_with(|| store.reader(self.position, self.allow_behind));
        match reader.read(horizon, bytes_max) {
            Ok(messages) => messages.iter().try_for_each(|message| self.take(message, checker)),
            Err(ReadError::Pruned { first_kept, .. }) if first_kept <= self.expendable + 1 => {
                (self.position, self.reader) = (first_kept, None);
                Ok(())
            }
            // The operator judges the stops, and the overrule that the others need.
            Err(ReadError::Stopped(_) | ReadError::NeedsMark(_) | ReadError::Unproven { .. }) => Ok(()),
            Err(ReadError::Unreadable { .. } | ReadError::Disk(_)) if self.bears_read_errors => Ok(()),
            Err(ReadError::Lost { .. } | ReadError::Unvouched { .. }) if self.bears_losses => Ok(()),
            Err(error) => Err(Violation { check: "unreadable", detail: error.to_string() }),
        }
    }

    fn take(&mut self, message: &Message, checker: &mut Checker) -> Result<(), Violation> {
        require!(message.position == self.position, "gap", "{} came for {}", message.position, self.position);
        self.position += 1;
        checker.check_message(message)
    }
}

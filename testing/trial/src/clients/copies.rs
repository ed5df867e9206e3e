//! No removal, rename or truncation takes the last intact copy of an accepted message, unless retention allows it.

use std::collections::BTreeMap;

use scree_log::{Record, SimDisk};
use scree_stream::{Message, unpack};

use super::{Checker, Violation, require};

/// Call it after each step with all data folders, and the senders' anchors. `sender_disk` is the one under which
/// acceptances still count, and positions up to `expendable` may be pruned.
pub fn check_copies<'a>(
    folders: impl Iterator<Item = &'a SimDisk> + Clone,
    anchors: impl Iterator<Item = &'a SimDisk>,
    checker: &Checker,
    sender_disk: Option<u32>,
    expendable: u64,
) -> Result<(), Violation> {
    let destroyed = folders.clone().flat_map(SimDisk::take_destroyed).flat_map(messages_in);
    let owed = destroyed.filter(|message| checker.is_owed(message, sender_disk, expendable));
    let mut gone: BTreeMap<_, _> = owed.map(|message| ((message.producer, message.seq), message.position)).collect();
    let in_rings = anchors.flat_map(SimDisk::records_in_ring).flat_map(messages_in);
    let unsaved = in_rings.filter(|message| message.position > checker.saved_position());
    let mut held = folders.flat_map(SimDisk::records).flat_map(messages_in).chain(unsaved);
    while !gone.is_empty()
        && let Some(message) = held.next()
    {
        gone.remove(&(message.producer, message.seq));
    }
    require!(gone.is_empty(), "last copy destroyed", "these messages, with their positions: {gone:?}");
    Ok(())
}

fn messages_in(record: Record) -> Vec<Message> {
    let mut messages = Vec::new();
    unpack(&record.body, record.span.first, &mut messages).expect("an intact record is a batch");
    messages
}

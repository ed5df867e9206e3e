//! A message as a line, and how long that line holds.

use std::io::Write;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use scree_api::v1::Message;

use super::Read;
use crate::cli::json_lines;
use crate::cli::place::Place;

/// All that the usual ways of splitting text into lines take for the end of one.
const LINE_BREAKS: [char; 10] = ['\n', '\r', '\x0b', '\x0c', '\x1c', '\x1d', '\x1e', '\u{85}', '\u{2028}', '\u{2029}'];

impl Read {
    /// Whether a line is the bare payload, which has no room to say that it is stale.
    pub(super) fn is_plain(&self) -> bool {
        !(self.json || self.long || self.marks)
    }

    /// When the message goes stale, if ever.
    pub(super) fn expiry(&self, message: &Message) -> Option<SystemTime> {
        let deadline = message.attributes.as_ref().and_then(|it| time_of(it.deadline_unix_us?));
        let too_old = self.max_age.and_then(|age| time_of(message.accepted_unix_us?)?.checked_add(age));
        deadline.into_iter().chain(too_old).min()
    }

    /// Adds nothing if it fails.
    pub(super) fn add_line(
        &self,
        lines: &mut Vec<u8>,
        message: &Message,
        token: Option<&str>,
        is_stale: bool,
    ) -> Result<()> {
        let Message { position, producer, seq, payload, .. } = message;
        if self.json {
            write!(lines, "{}", json_lines::of_message(message, &place_of(message, token), is_stale))?;
        } else if self.is_plain() {
            let words = "has a line break, and would pass for two messages; `--long` prints it escaped";
            ensure!(!has_line_break(payload), "the message at position {position} {words}");
            lines.extend_from_slice(payload);
        } else {
            let bare = Place { position: *position, mark: None, token: None };
            let place = if self.marks { place_of(message, token) } else { bare };
            write!(lines, "{place}\t{}\t{seq}\t{}", producer.escape_debug(), payload.escape_ascii())?;
            lines.extend_from_slice(if is_stale { b"\tstale" } else { b"" });
        }
        lines.push(b'\n');
        Ok(())
    }
}

pub fn place_of(message: &Message, token: Option<&str>) -> Place {
    Place { position: message.position, mark: message.mark(), token: token.map(str::to_owned) }
}

pub fn time_of(unix_us: u64) -> Option<SystemTime> {
    SystemTime::UNIX_EPOCH.checked_add(Duration::from_micros(unix_us))
}

/// A last carriage return makes one break with the newline that follows it.
fn has_line_break(payload: &[u8]) -> bool {
    let line = payload.strip_suffix(b"\r").unwrap_or(payload);
    // Without a branch for each byte, since nearly all payloads are plain.
    let is_plain = line.iter().fold(true, |is_plain, byte| is_plain & (b' '..=b'~').contains(byte));
    !is_plain && line.utf8_chunks().any(|chunk| chunk.valid().contains(LINE_BREAKS))
}

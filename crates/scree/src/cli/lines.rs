//! Standard input as lines. A line ends with LF or CRLF, has no byte order mark, and has no CR within it.

use std::io::{self, ErrorKind};

use anyhow::{Result, ensure};
use rustix::event::{PollFd, PollFlags, poll};
use scree_api::PAYLOAD_BYTES_MAX;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader, Stdin};

/// Each read of standard input crosses to another thread, so one should be able to fill a request.
const BUFFER_BYTES: usize = 1 << 20;
const UTF8_BOM: &[u8] = b"\xef\xbb\xbf";
const UTF16_BOMS: [&[u8]; 2] = [b"\xff\xfe", b"\xfe\xff"];
const RAW_BYTES_MAX: usize = UTF8_BOM.len() + PAYLOAD_BYTES_MAX + b"\r\n".len();

pub struct Lines {
    input: BufReader<Stdin>,
    number: u64,
    /// Of all lines so far.
    pub bytes: u64,
}

pub struct Line {
    pub bytes: Vec<u8>,
    /// Only the last line can lack its newline.
    pub is_whole: bool,
}

impl Lines {
    pub fn of_stdin() -> Lines {
        Lines { input: BufReader::with_capacity(BUFFER_BYTES, tokio::io::stdin()), number: 0, bytes: 0 }
    }

    pub async fn next(&mut self) -> Result<Option<Line>> {
        self.number += 1;
        let mut bytes = Vec::new();
        while let Err(error) =
            (&mut self.input).take((RAW_BYTES_MAX - bytes.len()) as u64).read_until(b'\n', &mut bytes).await
        {
            // Another program may have made the input non-blocking, as Node.js does.
            ensure!(error.kind() == ErrorKind::WouldBlock, error);
            tokio::task::spawn_blocking(|| poll(&mut [PollFd::new(&io::stdin(), PollFlags::IN)], None)).await?.ok();
        }
        self.bytes += bytes.len() as u64;
        let is_wide = self.number == 1 && has_wide_lines(&[&bytes, self.input.buffer()].concat());
        // On any line, since `cat` keeps the mark of each file.
        if bytes.starts_with(UTF8_BOM) {
            bytes.drain(..UTF8_BOM.len());
        }
        if bytes.is_empty() {
            return Ok(None);
        }
        let is_whole = bytes.pop_if(|last| *last == b'\n').is_some();
        bytes.pop_if(|last| is_whole && *last == b'\r');
        ensure!(
            !is_wide && !self.is_utf16(&bytes),
            "it is in UTF-16 or UTF-32: save it as UTF-8, or pass it through `iconv -f UTF-16` or `-f UTF-32`"
        );
        ensure!(
            !bytes.trim_ascii_end().contains(&b'\r'),
            "it has CR in place of newlines: save it with LF or CRLF, or pass it through `tr '\\r' '\\n'`; \
             `send --files` takes a message that has CR in it"
        );
        ensure!(bytes.len() <= PAYLOAD_BYTES_MAX, "a line may have at most {PAYLOAD_BYTES_MAX} bytes");
        Ok(Some(Line { bytes, is_whole }))
    }

    /// Those of the lines so far, and those that wait in the buffer.
    pub fn read_bytes(&self) -> u64 {
        self.bytes + self.input.buffer().len() as u64
    }

    /// Whether the next line has come already.
    pub fn has_next(&self) -> bool {
        self.input.buffer().contains(&b'\n')
    }

    /// For an error about the line that was asked for last.
    pub fn place(&self) -> String {
        format!("line {} of the input", self.number)
    }

    /// Such text is refused and not decoded, since the same bytes could be binary, which must never be altered.
    /// PowerShell's `>>` appends it with no mark, but with CRLF.
    fn is_utf16(&self, line: &[u8]) -> bool {
        let after_mark = UTF16_BOMS.iter().find_map(|mark| line.strip_prefix(*mark));
        let text = after_mark.unwrap_or(line);
        let is_wide_ascii = text.rchunks_exact(2).all(|unit| matches!(unit, [b' '..=b'~' | b'\t' | b'\r', 0]));
        (self.number == 1 && after_mark.is_some()) || text.ends_with(b"\r\0") || (is_wide_ascii && text.len() >= 4)
    }
}

/// Whether the start of the input is text in UTF-16 or UTF-32 that no single line shows to be so.
fn has_wide_lines(start: &[u8]) -> bool {
    let is_utf16 = |unit: fn([u8; 2]) -> u16| {
        is_text(char::decode_utf16(start.as_chunks().0.iter().copied().map(unit)).map(Result::ok))
    };
    let is_utf32 = |unit: fn([u8; 4]) -> u32| {
        // It is so unlike anything else that a few characters need no end of the line.
        let end = (start.len() >= 8 && start.len().is_multiple_of(4)).then_some(Some('\n'));
        is_text(
            start.as_chunks().0.iter().copied().map(unit).map(char::from_u32).filter(|&it| it != Some('\r')).chain(end),
        )
    };
    [u16::from_le_bytes, u16::from_be_bytes].into_iter().any(is_utf16)
        || [u32::from_le_bytes, u32::from_be_bytes].into_iter().any(is_utf32)
}

/// Whether there are whole lines, and all of those are text.
fn is_text(decoded: impl Iterator<Item = Option<char>>) -> bool {
    let decoded = Vec::from_iter(decoded);
    let is_plain = |it: &Option<char>| it.is_some_and(|it| matches!(it, '\t' | '\n') || !it.is_control());
    decoded.iter().rposition(|&it| it == Some('\n')).is_some_and(|last| decoded[..last].iter().all(is_plain))
}

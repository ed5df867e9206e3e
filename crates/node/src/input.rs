//! Reads the files that people hand to Scree. A file may be a link, a command may be given a pipe, and text may come from any editor.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::fs::{Mode, OFlags};
use serde::de::DeserializeOwned;

use crate::errand::Errands;

/// What a file is called in errors, and the size beyond which it must be some other file.
#[derive(Clone, Copy)]
pub struct Kind {
    name: &'static str,
    mib_max: u64,
}

pub const KEY: Kind = Kind { name: "the key ", mib_max: 1 };
pub const CONFIG: Kind = Kind { name: "the config ", mib_max: 16 };
pub const CERTIFICATE: Kind = Kind { name: "the certificate ", mib_max: 16 };
/// A receipt or evidence.
pub const PROOF: Kind = Kind { name: "", mib_max: 16 };
// These grow with the mesh. An endpoint's charter has 51 MB at 200,000 relays.
pub const CHARTER: Kind = Kind { name: "the charter ", mib_max: 512 };
pub const ROSTER: Kind = Kind { name: "the roster ", mib_max: 512 };
pub const MEMBERSHIP: Kind = Kind { name: "the membership log ", mib_max: 512 };
pub const INVENTORY: Kind = Kind { name: "the inventory ", mib_max: 512 };
pub const LABELS: Kind = Kind { name: "", mib_max: 512 };
pub const TOPOLOGY: Kind = Kind { name: "the topology ", mib_max: 512 };

/// For the error about a signed file that does not parse.
pub const BINARY: &str = "such a file is binary, and is spoilt if it is edited or copied as text";

static TAKES_PIPES: AtomicBool = AtomicBool::new(true);

/// From now on this process reads only regular files. It is for a node, whose reload would wait for a pipe's writer for
/// good, and for the check of one.
pub fn refuse_pipes() {
    TAKES_PIPES.store(false, Relaxed);
}

/// For files on a mount of their own, which may hang. A node then goes on without them, and leaves a thread waiting.
pub(crate) fn in_time<T: Send + 'static>(path: &Path, read: fn(&Path) -> Result<T>) -> Result<T> {
    let own = path.to_owned();
    if TAKES_PIPES.load(Relaxed) { read(path) } else { Errands::at(path.display().to_string()).run(move || read(&own)) }
}

fn open_file(path: &Path) -> Result<File> {
    if TAKES_PIPES.load(Relaxed) {
        return Ok(File::open(path)?);
    }
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOCTTY | OFlags::NONBLOCK;
    let file = File::from(rustix::fs::open(path, flags, Mode::empty()).map_err(io::Error::from)?);
    let kind = file.metadata()?.file_type();
    // The first read of a folder fails with better words.
    ensure!(kind.is_file() || kind.is_dir(), "it is not a regular file");
    Ok(file)
}

impl Kind {
    pub const fn bytes_max(self) -> u64 {
        self.mib_max << 20
    }

    pub fn read(self, path: &Path) -> Result<Vec<u8>> {
        let read = || {
            let (file, bytes_max, mut bytes) = (open_file(path)?, self.bytes_max(), Vec::new());
            // A pipe or a device states no length.
            let fits = file.metadata()?.len() <= bytes_max
                && file.take(bytes_max + 1).read_to_end(&mut bytes)? as u64 <= bytes_max;
            ensure!(fits, "it is larger than {} MiB", self.mib_max);
            ensure!(!bytes.is_empty(), "it is empty");
            Ok(bytes)
        };
        read().with_context(|| self.failure(path))
    }

    /// For a file that is not to be held in memory. What is beyond the largest size is left out.
    pub fn open(self, path: &Path) -> Result<impl BufRead + use<>> {
        let open = || {
            let mut file = BufReader::new(open_file(path)?.take(self.bytes_max()));
            ensure!(!file.fill_buf()?.is_empty(), "it is empty");
            Ok(file)
        };
        open().with_context(|| self.failure(path))
    }

    /// UTF-8, or what a byte order mark names. The mark is no part of the text.
    pub fn read_text(self, path: &Path) -> Result<String> {
        let text = self.read_text_lossy(path)?;
        if let Some(index) = text.lines().position(|line| line.contains([char::REPLACEMENT_CHARACTER, '\0'])) {
            bail!("{}: line {} is not text in UTF-8", self.failure(path), index + 1);
        }
        Ok(text)
    }

    pub fn read_json<T: DeserializeOwned>(self, path: &Path) -> Result<T> {
        serde_json::from_str(&self.read_text(path)?).map_err(|error| {
            let hint =
                if error.is_syntax() { ". It must be plain JSON, with straight quotes and no comments" } else { "" };
            anyhow!("{}{} is broken: {error}{hint}", self.name, path.display())
        })
    }

    /// For a format that ignores the text around its data.
    pub fn read_text_lossy(self, path: &Path) -> Result<String> {
        Ok(encoding_rs::UTF_8.decode(&self.read(path)?).0.into_owned())
    }

    fn failure(self, path: &Path) -> String {
        format!("cannot read {}{}", self.name, path.display())
    }
}

/// Refuses a path that would make a folder where nobody looks for it.
pub fn check_path(path: &Path) -> Result<()> {
    let text = path.to_string_lossy();
    ensure!(!text.is_empty(), "a path is empty");
    ensure!(text.trim() == text && !text.contains(char::is_control), "the path {text:?} has stray white space");
    ensure!(
        !text.starts_with(['~', '$', '%']) && !text.contains("${"),
        "neither `~` nor a variable is expanded in the path {text:?}: write it out"
    );
    Ok(())
}

/// PostgreSQL's rule: a secret is for its owner alone, but root may let a group read it. That is how Kubernetes and
/// systemd hand one to a service.
pub fn ensure_private(path: &Path) -> Result<()> {
    let file = path.metadata().with_context(|| KEY.failure(path))?;
    ensure!(
        is_private(file.uid(), file.mode()),
        "other users have access to the secret key {}, whose mode is {:03o}: run `chmod 600` on it. \
         One that belongs to root, as in a secret mount, may have 440 or 640",
        path.display(),
        file.mode() & 0o777
    );
    Ok(())
}

fn is_private(owner: u32, mode: u32) -> bool {
    mode & if owner == 0 { 0o037 } else { 0o077 } == 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_root_shares_a_secret_and_only_with_a_group_that_cannot_change_it() {
        let allowed = |owner| [0o400, 0o600, 0o440, 0o640, 0o660, 0o444, 0o604].map(|mode| is_private(owner, mode));
        assert_eq!(allowed(0), [true, true, true, true, false, false, false]);
        assert_eq!(allowed(1000), [true, true, false, false, false, false, false]);
    }
}

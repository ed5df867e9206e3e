//! The config that a node runs on. A start that no operator has asked for falls back on it, since the file may be half edited.

use std::env;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

use anyhow::Result;

use crate::Config;

/// Takes it to the next program in this process.
pub(crate) const VARIABLE: &str = "SCREE_RUNNING_CONFIG";
/// The kernel starts no program with a variable of 128 KiB.
const TEXT_BYTES_MAX: usize = 120 << 10;

/// With its paths as they were in the file.
static RUNNING: Mutex<Option<Config>> = Mutex::new(None);

/// For a node that starts.
pub fn load(path: &Path) -> Result<Config> {
    let error = match take(path) {
        Ok(config) => return Ok(config),
        Err(error) => error,
    };
    let Some(mut written) = env::var(VARIABLE).ok().and_then(|text| Config::parse(&text).ok()) else {
        return Err(error);
    };
    tracing::warn!("goes on with the config that it had: {error:#}");
    written.add_revocations_in(path);
    *running() = Some(written.clone());
    written.placed_at(path)
}

/// Reads its file again. If that is broken, all stays as it was, but for whatever more it can be seen to revoke.
pub(crate) fn reload(config: &mut Config) -> Result<()> {
    let path = config.path.clone();
    take(&path).map(|taken| *config = taken).inspect_err(|_| {
        config.add_revocations_in(&path);
        let tls = config.endpoint.as_ref().and_then(|endpoint| endpoint.tls.as_ref());
        if let Some((written, tls)) = running().as_mut().and_then(|it| it.endpoint.as_mut()?.tls.as_mut()).zip(tls) {
            written.revoked = tls.revoked.clone();
        }
    })
}

/// For [`VARIABLE`].
pub(crate) fn text() -> String {
    let text = running().as_ref().and_then(|config| toml::to_string(config).ok());
    text.filter(|text| text.len() <= TEXT_BYTES_MAX).unwrap_or_default()
}

fn take(path: &Path) -> Result<Config> {
    let written = Config::read(path)?;
    written.clone().placed_at(path).inspect(|_| *running() = Some(written))
}

fn running() -> MutexGuard<'static, Option<Config>> {
    RUNNING.lock().expect("nothing panics under this lock")
}

//! Takes a node's changed files into use on SIGHUP: all of them, or none.

use std::time::Duration;
use std::{io, thread};

use anyhow::Result;
use scree_base::{Charter, Verified};
use scree_net::Identity;

use crate::expiry::{DAY_S, Expiry};
use crate::{Config, charter_file, process};

/// A charter that is due for renewal earns one line in the log a day.
const EXPIRY_CHECK_GAP: Duration = Duration::from_secs(DAY_S);

/// Hands each new identity to `apply`, on a thread of its own. That may still refuse, as long as it has changed
/// nothing.
pub fn on_hangup(
    config: &Config,
    charter: Verified<Charter>,
    apply: impl FnMut(&Config, Identity) -> Result<()> + Send + 'static,
) -> io::Result<()> {
    let reloader = Reloader { started_with: config.clone(), charter, apply };
    thread::Builder::new().name("reload".into()).spawn(|| reloader.run()).map(drop)
}

struct Reloader<F> {
    started_with: Config,
    charter: Verified<Charter>,
    apply: F,
}

impl<F: FnMut(&Config, Identity) -> Result<()>> Reloader<F> {
    fn run(mut self) {
        loop {
            let expiry = Expiry::of_charter(&self.charter);
            if expiry.is_near() {
                tracing::warn!("{expiry}; the node goes on, but wants one from `scree member renew`");
            }
            if process::wait_for_hangup(EXPIRY_CHECK_GAP)
                && let Err(error) = self.reload()
            {
                tracing::error!(serial = self.charter.edition.serial, "reloaded nothing: {error:#}");
            }
        }
    }

    fn reload(&mut self) -> Result<()> {
        let config = Config::load(&self.started_with.path)?;
        let identity = config.identity()?;
        charter_file::check_succession(&self.charter, &identity.charter)?;
        let (charter, key) = (identity.charter.clone(), identity.key.public().signing);
        (self.apply)(&config, identity)?;
        self.charter = charter;
        tracing::info!(serial = self.charter.edition.serial, %key, "reloaded");
        let ignored = config.changes_needing_restart(&self.started_with);
        if !ignored.is_empty() {
            tracing::warn!("it takes a restart to change {}", ignored.join(", "));
        }
        Ok(())
    }
}

//! Before it starts, an endpoint that has missed or lost a change asks its neighbours for it, and serves nobody.

use std::time::Duration;

use anyhow::Result;
use scree_base::Instant;
use scree_mesh::fleet::Gossip;
use scree_net::{Clock, Identity};

use crate::courier::Courier;
use crate::{Config, Standing, issue_notes, key_file, published};

/// Then it exits, so that its supervisor reports the cause and tries again.
const PATIENCE: Duration = Duration::from_secs(8);

/// Like [`Config::identity`].
pub fn identity(config: &Config) -> Result<Identity> {
    let (standing, key) = (config.standing()?, key_file::read_secret(&config.key)?);
    issue_notes::check_not_redeployed(config, &standing)?;
    let is_enough = |standing: &Standing| config.identity_under(standing, key.clone());
    is_enough(&standing).or_else(|error| {
        // On a machine that has never run, nothing can have been lost.
        if config.node.is_relay() || !issue_notes::has_had_change(config, &standing) {
            return Err(error);
        }
        tracing::warn!("asking the neighbours for a later membership log, since {error:#}");
        match fetch(config, standing.clone(), |standing| is_enough(standing).is_ok()) {
            Ok(true) => config.identity(),
            Ok(false) | Err(_) => Err(error),
        }
    })
}

/// Returns whether it has found one that is enough. It stores that.
fn fetch(config: &Config, mut standing: Standing, is_enough: impl Fn(&Standing) -> bool) -> Result<bool> {
    let (mut courier, clock) = (Courier::alone(config.listen()?, config.listen)?, Clock::start());
    let mut gossip = Gossip::new(Instant::START, &standing.charter, Vec::new(), standing.log.clone());
    let (deadline, mut serial) = (Instant::START + PATIENCE, standing.log.serial());
    while clock.now() < deadline {
        let (now, addresses) = (clock.now(), config.addresses(&standing.charter));
        courier.receive(now, &mut gossip, &addresses);
        if std::mem::replace(&mut serial, gossip.log().serial()) < serial {
            standing = standing.with_log(gossip.log().clone())?;
            if is_enough(&standing) {
                return Ok(published::store(config, &standing.charter, &standing.log).iter().any(Result::is_ok));
            }
            gossip.reload(&standing.charter, Vec::new());
            continue;
        }
        gossip.handle_timeout(now);
        courier.transmit(now, &mut gossip, &addresses);
        courier.wait(gossip.poll_timeout().map_or(deadline, |at| at.min(deadline)) - clock.now());
    }
    Ok(false)
}

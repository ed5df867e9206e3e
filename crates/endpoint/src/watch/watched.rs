//! What the site asks of each stream's watch.

use futures_util::future::{BoxFuture, FutureExt};

use tokio::sync::watch;

use super::metrics::Families;
use super::{Status, Watch};
use crate::driver::Role;
use crate::leadership::Lead;

#[derive(Clone, Copy)]
pub enum Look {
    /// A command that only looks for the leader shows its answer to nobody.
    Unshown,
    Shown,
    /// See [`Watch::fresh_status`].
    Fresh,
}

/// Whether clients are to come here.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Claim {
    Leads,
    LastResort,
    Follows,
}

/// A [`Watch`] of either role.
pub trait Watched: Send + Sync {
    fn look(&self, look: Look) -> BoxFuture<'_, Status>;
    fn add_metrics(&self, status: &Status, families: &mut Families);
    fn hears_far_end(&self) -> bool;
    /// Of `main`, about a stream that the config does not name: whether another member may serve it.
    fn may_be_elsewhere(&self, stream: &str) -> bool;
    /// Neither this nor the next two take a lock that the stream holds.
    fn claim(&self) -> Claim;
    fn is_serving(&self) -> bool;
    /// Tells of each change from now on.
    fn subscribe(&self) -> watch::Receiver<Lead>;
}

impl<R: Role> Watched for Watch<R> {
    fn look(&self, look: Look) -> BoxFuture<'_, Status> {
        let shown = async move {
            let status = self.status();
            self.shown_stop.note(&status.report).await;
            status
        };
        match look {
            Look::Unshown => async move { self.status() }.boxed(),
            Look::Shown => shown.boxed(),
            Look::Fresh => self.fresh_status().boxed(),
        }
    }

    fn add_metrics(&self, status: &Status, families: &mut Families) {
        let samples = self.samples();
        families.add(status, samples.survey.as_deref(), &samples.waits, self.exclusions.count());
    }

    fn hears_far_end(&self) -> bool {
        Watch::hears_far_end(self)
    }

    fn may_be_elsewhere(&self, stream: &str) -> bool {
        let is_known = || self.profiles_of_others().any(|(_, it)| it.streams.contains(stream));
        self.peers.is_some() && (!self.leads() || self.papers.known.names().contains(stream) || is_known())
    }

    /// An end that is retired, or a lone one that has been restored beside its group, never catches up, and must draw no clients.
    fn claim(&self) -> Claim {
        let (is_group, lead) = (self.papers.charter().is_group(self.node), *self.lead.borrow());
        match lead.term {
            Some(0) if is_group && !lead.is_running => Claim::Follows,
            Some(0) if !is_group && !lead.is_admitted => Claim::LastResort,
            Some(_) if self.peers.as_ref().is_some_and(|it| !it.vetting().is_group_admitted) => Claim::LastResort,
            Some(_) => Claim::Leads,
            None => Claim::Follows,
        }
    }

    fn is_serving(&self) -> bool {
        self.is_live() && self.lead.borrow().is_running
    }

    fn subscribe(&self) -> watch::Receiver<Lead> {
        let mut lead = self.lead.clone();
        lead.mark_unchanged();
        lead
    }
}

//! What the site asks of each stream's watch.

use futures_util::future::{BoxFuture, FutureExt};

use super::metrics::Families;
use super::{Status, Watch};
use crate::driver::Role;

#[derive(Clone, Copy)]
pub enum Look {
    /// A command that only looks for the leader shows its answer to nobody.
    Unshown,
    Shown,
    /// See [`Watch::fresh_status`].
    Fresh,
}

/// A [`Watch`] of either role.
pub trait Watched: Send + Sync {
    fn look(&self, look: Look) -> BoxFuture<'_, Status>;
    fn add_metrics(&self, status: &Status, families: &mut Families);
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
}

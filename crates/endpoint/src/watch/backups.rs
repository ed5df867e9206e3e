//! Tells a backup once this member is in touch with its group, without which its folder may be of any age.

use std::os::unix::net;
use std::sync::Arc;

use scree_group::Standing;
use scree_node::in_touch::WAIT_MAX;
use tokio::io::AsyncWriteExt;
use tokio::net::UnixListener;
use tokio::time::{sleep, timeout};

use super::{SAMPLE_GAP, Watch};
use crate::driver::Role;
use crate::leadership::member_at;

impl<R: Role> Watch<R> {
    /// One at a time, so that callers cannot use up its descriptors.
    pub(super) async fn answer_backups(self: Arc<Self>, listener: net::UnixListener) {
        let Ok(listener) = UnixListener::from_std(listener) else { return };
        loop {
            let Ok((mut backup, _)) = listener.accept().await else {
                sleep(SAMPLE_GAP).await;
                continue;
            };
            let answer = async {
                while !self.is_in_touch() {
                    sleep(SAMPLE_GAP).await;
                }
                backup.write_all(&[1]).await
            };
            timeout(WAIT_MAX, answer).await.ok();
        }
    }

    fn is_in_touch(&self) -> bool {
        let Some(report) = self.group_report() else { return true };
        let is_current = |(seat, it): (usize, &scree_group::MemberReport)| {
            member_at(self.node, seat) == self.node && it.standing == Standing::Current
        };
        report.leader.is_some() && report.members.iter().enumerate().any(is_current)
    }
}

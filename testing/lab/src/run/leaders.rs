//! Which member of each end leads, as far as their health checks tell. A lone end is never asked, and always leads.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use scree_base::NodeId;
use scree_faults::ENDS;
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tonic::transport::Endpoint;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;

const CHECK_GAP: Duration = Duration::from_millis(10);
/// A member that takes longer to answer is called anew, and its claim lapses meanwhile.
const SILENCE_MAX: Duration = Duration::from_millis(500);

pub struct Leaders {
    /// Of every member.
    apis: BTreeMap<NodeId, SocketAddr>,
    /// The sender's, then the receiver's.
    views: [watch::Sender<View>; 2],
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Failover {
    pub at_s: f64,
    pub leader: NodeId,
}

#[derive(Default)]
struct View {
    /// The member that leads, or that last did.
    leader: Option<NodeId>,
    /// Of the members whose latest answer was `SERVING`.
    claims: BTreeMap<NodeId, Claim>,
}

struct Claim {
    first: Instant,
    last: Instant,
}

impl Leaders {
    pub fn new(apis: BTreeMap<NodeId, SocketAddr>) -> Leaders {
        let view = |end| View { leader: (apis.len() == ENDS.len()).then_some(end), ..View::default() };
        Leaders { views: ENDS.map(view).map(watch::Sender::new), apis }
    }

    /// Whether each end has had a leader.
    pub fn are_found(&self) -> bool {
        self.views.iter().all(|view| view.borrow().leader.is_some())
    }

    pub fn of(&self, end: NodeId) -> NodeId {
        self.views[end.index()].borrow().leader.unwrap_or(end)
    }

    /// Calls the leader's API, and gives up once another member leads: a paused one does not end its calls.
    pub async fn call<F: Future>(&self, end: NodeId, call: impl FnOnce(SocketAddr) -> F) -> Result<F::Output> {
        let (mut view, leader) = (self.views[end.index()].subscribe(), self.of(end));
        let displaced = async { view.wait_for(|view| view.leader.is_some_and(|other| other != leader)).await.is_ok() };
        tokio::select! {
            outcome = call(self.apis[&leader]) => Ok(outcome),
            _ = displaced => bail!("{leader} leads no longer"),
        }
    }

    /// Never ends. Each member needs a task of its own, so that one that hangs delays no other.
    pub async fn keep_asking(&self, member: NodeId, on_failover: impl Fn(NodeId)) -> Result<()> {
        let endpoint = Endpoint::from_shared(format!("http://{}", self.apis[&member]))?;
        loop {
            let mut client = HealthClient::new(endpoint.connect_lazy());
            while let Ok(answer) = timeout(SILENCE_MAX, client.check(HealthCheckRequest::default())).await {
                let is_serving = answer.is_ok_and(|answer| answer.get_ref().status() == ServingStatus::Serving);
                self.views[member.end().index()].send_if_modified(|view| {
                    let before = view.leader;
                    view.hear(Instant::now(), member, is_serving);
                    if let Some((_, leader)) = before.zip(view.leader).filter(|(old, new)| old != new) {
                        on_failover(leader);
                    }
                    view.leader != before
                });
                sleep(CHECK_GAP).await;
            }
        }
    }
}

impl View {
    /// The newest claim wins, so that clients leave an old leader at once, and do not go back when it wakes.
    fn hear(&mut self, now: Instant, member: NodeId, is_serving: bool) {
        if is_serving {
            self.claims.entry(member).or_insert(Claim { first: now, last: now }).last = now;
        } else {
            self.claims.remove(&member);
        }
        let live = self.claims.iter().filter(|(_, claim)| now - claim.last < SILENCE_MAX);
        self.leader = live.max_by_key(|(_, claim)| claim.first).map(|(&member, _)| member).or(self.leader);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_wakes_is_believed_only_once_its_successor_is_silent() {
        let (mut view, start) = (View::default(), Instant::now());
        let member = |seat| NodeId::SENDER.member(seat).unwrap();
        for (at_ms, seat, is_serving, leader) in
            [(0, 0, true, 0), (200, 1, true, 1), (300, 0, true, 1), (800, 0, true, 0), (900, 0, false, 0)]
        {
            view.hear(start + Duration::from_millis(at_ms), member(seat), is_serving);
            assert_eq!(view.leader, Some(member(leader)), "at {at_ms} ms");
        }
    }
}

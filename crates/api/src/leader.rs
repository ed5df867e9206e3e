//! Follows the leader of a group, by what each member says of itself.
//!
//! Each is heard on a connection of its own, so that no claim waits behind data. The leader is spared that one while it
//! has the client's calls and nobody else claims to lead, since it has room for only so many.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;
use tonic::{Response, Status};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;

use crate::reply::{Screened, root_cause, screened};
use crate::silence;

/// `grpc.health.v1` says `SERVING` for this name while a member leads, even if it cannot serve yet. An end that the
/// far end has not admitted since its start says `UNKNOWN`. It may be retired, so any other goes first.
pub const LEADER_SERVICE: &str = "scree.v1.Leader";
/// In the headers of those answers: how new the membership is that the endpoint works under. Of two that lead, the one
/// with the lower serial has been retired, and was cut off from that news.
pub const SERIAL_HEADER: &str = "scree-membership-serial";

/// An election is over long before this. A call then fails, so that its client can say what is in the way.
const LEADER_WAIT_MAX: Duration = Duration::from_secs(3);
/// A last resort waits so long for the others to answer, of which one may be a dead machine.
const FIRST_ANSWER_WAIT_MAX: Duration = Duration::from_secs(1);
/// A member that has restarted may be handed the lead as soon as it has caught up.
const REDIAL_GAP: Duration = Duration::from_millis(100);
/// A gRPC proxy answers pings, and does not notice that a member has lost power and booted again. A new call reaches it.
const CALL_RENEWAL_GAP: Duration = Duration::from_secs(5);
const UNHEARD: &str = "it does not answer";

/// The calls to the members end when this is dropped.
#[derive(Debug)]
pub struct Leadership {
    claims: Arc<watch::Sender<Vec<Claim>>>,
    _watchers: JoinSet<()>,
}

#[derive(Debug)]
struct Claim {
    address: String,
    /// It outlasts a lost connection, so that a leader which wakes from a pause does not pass for the newest.
    leads_since: Option<Instant>,
    is_last_resort: bool,
    /// As of its last claim to lead. See [`SERIAL_HEADER`], which 0.6.0 does not send.
    serial: Option<u64>,
    /// Why the member cannot be heard.
    failure: Option<String>,
    /// The client's connections to it for calls.
    uses: usize,
    /// How often the last of those has ended. What it had said is void then, so it is asked anew.
    lapses: u64,
}

/// Counts one of those while it lasts.
struct Use {
    claims: Arc<watch::Sender<Vec<Claim>>>,
    member: usize,
}

impl Leadership {
    /// Takes each member's address, and what opens a channel to it.
    pub fn watch(members: Vec<(String, impl Fn() -> Channel + Send + 'static)>) -> Leadership {
        let (addresses, openers): (Vec<_>, Vec<_>) = members.into_iter().unzip();
        let unheard = |address| Claim {
            address,
            leads_since: None,
            is_last_resort: false,
            serial: None,
            failure: Some(UNHEARD.to_owned()),
            uses: 0,
            lapses: 0,
        };
        let claims = Arc::new(watch::Sender::new(addresses.into_iter().map(unheard).collect()));
        let watchers =
            openers.into_iter().enumerate().map(|(index, open)| listen_while_needed(open, claims.clone(), index));
        Leadership { _watchers: watchers.collect(), claims }
    }

    /// Its index among the members. Until another is known, one that has the client's calls keeps them.
    pub async fn leader(&self) -> Result<usize, String> {
        let in_use = |claims: &[Claim]| claims.iter().position(|it| it.uses > 0);
        let mut claims = self.claims.subscribe();
        let _ = timeout(FIRST_ANSWER_WAIT_MAX, claims.wait_for(|it| newest(it).or(in_use(it)).is_some())).await;
        let choose = |claims: &[Claim]| newest(claims).or(in_use(claims)).or_else(|| newest_heard(claims));
        let rest = LEADER_WAIT_MAX - FIRST_ANSWER_WAIT_MAX;
        let _ = timeout(rest, claims.wait_for(|claims| choose(claims).is_some())).await;
        let claims = claims.borrow();
        choose(&claims).ok_or_else(|| {
            let state = |claim: &Claim| format!("{}: {}", claim.address, claim.failure.as_deref().unwrap_or("it runs"));
            format!("no member leads ({})", Vec::from_iter(claims.iter().map(state)).join("; "))
        })
    }

    /// Waits until another member leads. One that is paused, or has lost power, cannot end its calls itself.
    /// Keep it for as long as the connection for those calls.
    pub fn succession(self: Arc<Self>, member: usize) -> impl Future<Output = io::Error> {
        let in_use = Use::begin(self.claims.clone(), member);
        async move {
            let _ =
                self.claims.subscribe().wait_for(|claims| newest(claims).is_some_and(|leader| leader != member)).await;
            drop(in_use);
            io::Error::new(io::ErrorKind::ConnectionAborted, "another member leads")
        }
    }
}

impl Use {
    fn begin(claims: Arc<watch::Sender<Vec<Claim>>>, member: usize) -> Use {
        claims.send_modify(|claims| claims[member].uses += 1);
        Use { claims, member }
    }
}

impl Drop for Use {
    fn drop(&mut self) {
        self.claims.send_modify(|claims| {
            if is_spared(claims, self.member) && claims[self.member].uses == 1 {
                claims[self.member].failure = Some(UNHEARD.to_owned());
                claims[self.member].lapses += 1;
            }
            claims[self.member].uses -= 1;
        });
    }
}

fn is_spared(claims: &[Claim], member: usize) -> bool {
    let leads = |&index: &usize| claims[index].leads_since.is_some() && claims[index].failure.is_none();
    claims[member].uses > 0 && (0..claims.len()).filter(leads).eq([member])
}

fn newest(claims: &[Claim]) -> Option<usize> {
    let are_all_asked = claims.iter().all(|claim| claim.failure.as_deref() != Some(UNHEARD));
    newest_heard(claims).filter(|&index| are_all_asked || claims[index].leads_since.is_some())
}

fn newest_heard(claims: &[Claim]) -> Option<usize> {
    let heard = claims.iter().enumerate().filter(|(_, claim)| claim.failure.is_none());
    let highest = heard.clone().filter_map(|(_, claim)| claim.leads_since.and(claim.serial)).max();
    let leads = |claim: &Claim| claim.leads_since.is_some() && (claim.serial.is_none() || claim.serial == highest);
    let candidates = heard.filter(|(_, claim)| leads(claim) || claim.is_last_resort);
    candidates.map(|(index, claim)| ((claim.leads_since, claim.uses > 0), index)).max().map(|(_, index)| index)
}

async fn listen_while_needed(open: impl Fn() -> Channel, claims: Arc<watch::Sender<Vec<Claim>>>, index: usize) {
    let mut changes = claims.subscribe();
    loop {
        let (listening, lapses) = (listen(open(), &claims, index), claims.borrow()[index].lapses);
        tokio::select! {
            () = listening => {}
            _ = changes.wait_for(|claims| is_spared(claims, index) || claims[index].lapses != lapses) => {}
        }
        let _ = changes.wait_for(|claims| !is_spared(claims, index)).await;
    }
}

async fn listen(channel: Channel, claims: &watch::Sender<Vec<Claim>>, index: usize) {
    let mut health = HealthClient::new(screened(channel));
    loop {
        if let Err(status) = hear(&mut health, claims, index).await {
            claims.send_modify(|claims| claims[index].failure = Some(root_cause(&status)));
            sleep(REDIAL_GAP).await;
        }
    }
}

/// One call, until that is to be renewed.
async fn hear(
    health: &mut HealthClient<Screened<Channel>>,
    claims: &watch::Sender<Vec<Claim>>,
    index: usize,
) -> Result<(), Status> {
    let question = HealthCheckRequest { service: LEADER_SERVICE.into() };
    let Ok(call) = timeout(silence::WAIT_MIN, health.watch(question.clone())).await else { return Ok(()) };
    let call = call?;
    let (mut serial, mut answers, mut is_first) = (serial_in(&call), call.into_inner(), true);
    while let Ok(answer) = timeout(CALL_RENEWAL_GAP, answers.message()).await {
        let status = answer?.ok_or_else(|| Status::unavailable("it ended the call"))?.status();
        if !std::mem::take(&mut is_first) && status == ServingStatus::Serving && serial.is_some() {
            let Ok(check) = timeout(silence::WAIT_MIN, health.check(question.clone())).await else { break };
            serial = check.ok().as_ref().and_then(serial_in);
        }
        claims.send_modify(|claims| {
            let claim = &mut claims[index];
            claim.serial = serial;
            claim.leads_since =
                (status == ServingStatus::Serving).then(|| claim.leads_since.unwrap_or_else(Instant::now));
            (claim.failure, claim.is_last_resort) = (None, status == ServingStatus::Unknown);
        });
    }
    Ok(())
}

fn serial_in<T>(response: &Response<T>) -> Option<u64> {
    response.metadata().get(SERIAL_HEADER)?.to_str().ok()?.parse().ok()
}

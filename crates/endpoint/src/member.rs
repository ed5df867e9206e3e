//! What a member of a group does beyond a lone end: it hears its peers, shares its routes, and hands over the lead.
//!
//! Each stream has a log and elections of its own. Whoever leads `main` leads the site: it claims the other streams from
//! whichever members have won them, and makes way if another member could serve more of them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use itertools::Itertools;
use scree_base::{NodeId, PublicKey, decode};
use scree_group::{Member, Refusal, Report, Seat, Standing, Stranding};
use scree_group_net::Arrival;
use scree_mesh::{Line, MeshEndpoint, Routes};
use scree_net::Handle;
use scree_node::process;
use scree_stream::{Endpoint, Machine, State};
use tokio::runtime;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::driver::{Driver, Role, order};
use super::leadership::member_at;
use super::papers::Papers;
use super::watch::Watch;
use crate::hosted::{Hosted, Open};
use crate::site::exclusions::Exclusions;
use crate::site::peers::{Gossip, Peers};
use crate::site::stranding::{Comparison, Crawl, Way};
use crate::site::vetting::Trust;

/// So old are the routes that a successor starts from, at most.
const GOSSIP_GAP: Duration = Duration::from_millis(100);
/// The heir has half a second to catch up, and then needs two syncs to win.
const HANDOVER_WAIT_MAX: Duration = Duration::from_secs(2);
const CLAIMS_WAIT_MAX: Duration = Duration::from_millis(700);
const FIRST_CONTACT_WAIT_MAX: Duration = Duration::from_millis(500);
/// A claim may be lost, or come before its author has caught up.
const CLAIM_GAP: Duration = Duration::from_millis(5);
const CHECK_GAP: Duration = Duration::from_millis(2);

/// The parts of the process that a member's peers bear on, in one stream.
pub struct Parts<R> {
    pub node: NodeId,
    pub papers: Papers,
    pub hosted: Arc<Hosted>,
    pub peers: Arc<Peers>,
    pub driver: Arc<Driver<R>>,
    pub mesh_endpoint: Handle<MeshEndpoint>,
    pub exclusions: Exclusions,
    pub watch: Arc<Watch<R>>,
    pub front_end: Option<Arc<scree_kafka::FrontEnd>>,
}

/// For a signal to stop.
pub fn hand_over_before_termination(
    driver: Arc<Driver<impl Role>>,
    hosted: Arc<Hosted>,
    runtime: runtime::Handle,
) -> Result<()> {
    process::before_termination(HANDOVER_WAIT_MAX, move || match runtime.block_on(hand_over(&driver, &hosted, None)) {
        Ok(heir) => tracing::info!("handed over to {heir}, and stopping"),
        Err(error) if error.downcast_ref() == Some(&Refusal::NotLeader) => {}
        Err(error) => tracing::warn!("stopping without a handover: {error}"),
    })
}

/// Until its peers have dialled it, a member that has just started would take them for absent, and raise an alarm.
pub async fn await_first_contact(hosted: &Hosted) {
    let deadline = Instant::now() + FIRST_CONTACT_WAIT_MAX;
    let is_leaderless = |open: &Open| open.service.with_member(|member| member.leader().is_none()) == Some(true);
    while hosted.open().any(is_leaderless) && Instant::now() < deadline {
        sleep(CHECK_GAP).await;
    }
}

/// Returns the site's new leader, once it has been elected and has claimed what it can. By default that is the member
/// that is furthest in `main`, whose driver this is.
pub async fn hand_over(driver: &Driver<impl Role>, hosted: &Hosted, to: Option<NodeId>) -> Result<NodeId> {
    let to = to.map(|name| order(driver, |member| seat_of(member, name))?).transpose()?;
    let (own, heir) = order(driver, |member| match member.seat() {
        own if member.leader() == Some(own) && to == Some(own) => Ok((None, own)),
        own => member.hand_over(to).map(|heir| (Some(own), heir)),
    })??;
    let deadline = Instant::now() + HANDOVER_WAIT_MAX;
    loop {
        let (Report { leader, wait, members, .. }, end) =
            order(driver, |member| (member.report(), member.roster().end))?;
        // A slow sync of the new term makes the group wait too, but only for a moment.
        let is_heir_gone = wait.is_some() && !matches!(members[heir].standing, Standing::Current | Standing::Stalled);
        match leader.filter(|&leader| Some(leader) != own) {
            Some(leader) if to.is_none_or(|to| to == leader) => {
                let deadline = Instant::now() + CLAIMS_WAIT_MAX;
                while own.is_some() && hosted.leads_further() && Instant::now() < deadline {
                    sleep(CHECK_GAP).await;
                }
                return Ok(member_at(end, leader));
            }
            Some(leader) => bail!("{} has been elected instead", member_at(end, leader)),
            None if is_heir_gone || Instant::now() >= deadline => {
                bail!("{} has not taken over; see its status", member_at(end, heir))
            }
            None => sleep(CHECK_GAP).await,
        }
    }
}

/// In each stream that waits for that member. It fails only if none takes the order.
pub fn excuse_everywhere(hosted: &Hosted, name: NodeId) -> Result<()> {
    let outcomes = hosted.open().map(|open| open.service.order(|member| excuse(member, name))?);
    outcomes.reduce(|earlier, next| earlier.or_else(|error| next.or(Err(error)))).context("no stream is open")?
}

pub fn excuse(member: &mut Member, name: NodeId) -> Result<()> {
    member.excuse(seat_of(member, name)?)?;
    tracing::warn!(member = %name, "an operator has excused a member, and given up what only that one has accepted");
    Ok(())
}

fn seat_of(member: &Member, name: NodeId) -> Result<Seat> {
    let (end, seats) = (member.roster().end, member.roster().seats.len());
    let seat = end.seats().take(seats).position(|member| member == name);
    seat.with_context(|| format!("{name} is no member of the {end}"))
}

impl<R: Role> Parts<R> {
    /// Begins to talk to the peers. Its tasks last as long as `runtime`.
    pub fn join(self, runtime: runtime::Handle) -> Result<()> {
        let parts = Arc::new(self);
        match parts.watch.is_of_main() {
            true => runtime.spawn(parts.clone().enforce_exclusions()),
            false => runtime.spawn(parts.clone().follow_site()),
        };
        runtime.spawn(parts.clone().gossip());
        let roster = order(&parts.driver, |member| member.roster().clone())?;
        Ok(parts.peers.clone().connect(&roster, move |arrival| parts.deliver(arrival, &runtime))?)
    }

    /// Runs on the connection's thread, which saves a wake-up on the way to each commit.
    fn deliver(&self, arrival: Arrival, tasks: &runtime::Handle) {
        match arrival {
            Arrival::Frame(from, frame) => {
                if let Ok(Err(error)) = order(&self.driver, |member| member.handle_frame(&from, &frame)) {
                    tracing::debug!(%error, %from, "dropped a member's frame");
                }
            }
            Arrival::Part(from) => drop(order(&self.driver, |member| member.handle_part(&from))),
            Arrival::Hangup(from) => drop(order(&self.driver, |member| member.handle_hangup(&from))),
            Arrival::Gossip(from, frame) => match decode(&frame) {
                Ok(Gossip::Routes(routes)) => self.mesh_endpoint.call(move |mesh_endpoint, now| {
                    Routes::from_bytes(&routes).into_iter().for_each(|routes| mesh_endpoint.import_routes(now, routes));
                }),
                Ok(Gossip::Cases(update)) => self.exclusions.handle_update(from, update),
                Ok(Gossip::Profile(member, profile)) => self.watch.note_profile(member, profile),
                Ok(Gossip::DropsUnconfirmed(member, drops)) => self.watch.note_drops_unconfirmed(member, drops),
                Ok(Gossip::Access(member, digest)) => self.watch.note_access(member, digest),
                Ok(Gossip::Question(nonce, it)) => drop(tasks.spawn(self.watch.clone().answer(from, nonce, it))),
                Ok(Gossip::Answer(nonce, answer)) => self.watch.handle_answer(nonce, answer),
                Ok(Gossip::Trust(its)) => {
                    self.peers.vetting().handle_trust(from, &its, &Trust::of(&self.papers.charter()));
                }
                Ok(Gossip::Informed(its)) => self.follow_informed(its),
                Ok(Gossip::Informant(its)) if Trust::of(&self.papers.charter()).is_behind(&its) => {}
                Ok(Gossip::Informant(_)) => {
                    let peers = self.peers.keys().len();
                    self.peers.vetting().handle_informant(from, peers);
                }
                Ok(Gossip::Admitted) => self.peers.vetting().is_group_admitted = true,
                Ok(Gossip::Claim) => self.yield_to(from),
                Ok(Gossip::Kafka(message)) => self.front_end.iter().for_each(|it| it.handle_gossip(&message)),
                Err(error) => tracing::debug!(%error, %from, "dropped a member's gossip"),
            },
        }
    }

    /// Serves a further stream only while this member leads the site, and claims it meanwhile.
    async fn follow_site(self: Arc<Self>) {
        let mut site = self.hosted.subscribe_to_lead();
        let mut own = self.driver.inspect(|role, _| role.leadership().subscribe());
        loop {
            let leads_site = *site.borrow_and_update();
            self.driver.drive(|role, _| role.leadership().set_aside(!leads_site));
            if leads_site && own.borrow_and_update().term.is_none() {
                self.claim();
                sleep(CLAIM_GAP).await;
            } else {
                tokio::select! {
                    _ = site.changed() => {}
                    _ = own.changed() => {}
                }
            }
        }
    }

    fn claim(&self) {
        let holder = self.driver.inspect(|role, _| {
            let member = role.leadership().seated.member()?;
            Some(member.roster().seats[member.leader().filter(|&leader| leader != member.seat())?].key)
        });
        holder.into_iter().for_each(|holder| self.peers.gossip(holder, &Gossip::Claim));
    }

    /// Of two that both take themselves for the site's leader, one soon learns better.
    fn yield_to(&self, claimant: PublicKey) {
        if !*self.hosted.subscribe_to_lead().borrow() {
            order(&self.driver, |member| member.roster().seat_of(&claimant).map(|seat| member.hand_over(Some(seat))))
                .ok();
        }
    }

    fn follow_informed(&self, its: Trust) {
        if self.peers.vetting().is_group_informed {
            return;
        }
        let peers = self.peers.clone();
        self.mesh_endpoint.release(move |mesh_endpoint| {
            let is_informed = !Trust::of(mesh_endpoint.charter()).is_behind(&its);
            let mut vetting = peers.vetting();
            vetting.is_group_informed |= is_informed;
            is_informed && !vetting.is_restored
        });
    }

    async fn gossip(self: Arc<Self>) {
        let (peers, is_of_main) = (&self.peers, self.watch.is_of_main());
        let (mut comparison, mut crawl) = (Comparison::default(), Crawl::default());
        loop {
            // First, since only the second lets a peer that has just started be elected.
            if peers.vetting().is_group_informed {
                peers.gossip_to_all(&Gossip::Informed(Trust::of(&self.papers.charter())));
            } else if peers.vetting().is_informed {
                peers.gossip_to_all(&Gossip::Informant(Trust::of(&self.papers.charter())));
            }
            if peers.vetting().is_group_admitted {
                peers.gossip_to_all(&Gossip::Admitted);
            }
            peers.gossip_to_all(&Gossip::Trust(Trust::of(&self.papers.charter())));
            sleep(GOSSIP_GAP).await;
            let ((reply, answer), lacked) = (oneshot::channel(), comparison.lacked());
            self.mesh_endpoint.call(move |mesh_endpoint, now| {
                mesh_endpoint.try_lines(now, &lacked);
                let lead = (is_of_main && mesh_endpoint.is_leading())
                    .then(|| (mesh_endpoint.export_routes(now), mesh_endpoint.silence(now)));
                reply.send((mesh_endpoint.lines_heard(now), lead, mesh_endpoint.delivered_bytes())).ok();
            });
            let (lines, lead, sent_bytes) = answer.await.unwrap_or_default();
            crawl.review(GOSSIP_GAP, self.late_position(), sent_bytes + self.hosted.received_bytes.load(Relaxed));
            let ability = if is_of_main { self.hosted.ability() } else { 0 };
            self.watch.set_way(lines.clone(), crawl.rate(), ability);
            let (profile, fitness) = (self.watch.own_profile(), self.watch.fitness());
            let are_readers_disputed = self.watch.are_readers_disputed(&profile);
            self.driver.inspect(|role, _| {
                role.leadership().seated.set_fitness(fitness);
                role.leadership().seated.set_readers_disputed(are_readers_disputed);
            });
            self.watch.note_profile(self.node, profile.clone());
            self.watch.tell_ahead(&profile);
            peers.gossip_to_all(&Gossip::Profile(self.node, profile));
            let Some((routes, silence)) = lead else {
                comparison = Comparison::default();
                continue;
            };
            peers.vetting().handle_lead();
            if !lines.is_empty() {
                peers.gossip_to_all(&Gossip::Routes(routes.to_bytes()));
            }
            self.compare_ways(&mut comparison, &crawl, (lines, silence), ability);
        }
    }

    fn late_position(&self) -> Option<u64> {
        self.driver
            .inspect(|role, _| role.leadership().seated.leader().filter(|it| it.is_late()).map(Machine::saved_position))
    }

    fn compare_ways(&self, comparison: &mut Comparison, crawl: &Crawl, way: (Vec<Line>, Duration), ability: u32) {
        let abler = self.watch.profiles_of_others().filter(|(_, it)| it.ability > ability && !it.lines.is_empty());
        let ((lines, silence), abler) = (way, abler.max_set_by_key(|(_, it)| it.ability));
        let shortfall =
            (!abler.is_empty()).then(|| (Stranding::Shortfall, abler.iter().map(|(seat, _)| *seat).collect()));
        let (followers, rates): (Vec<_>, Vec<_>) =
            self.watch.profiles_of_others().map(|(seat, it)| ((seat, it.lines), (seat, it.crawl_rate))).unzip();
        self.driver.drive(|role, now| {
            let seated = &mut role.leadership().seated;
            let is_late = seated.leader().is_some_and(|it| it.is_late() || it.report().state == State::CatchingUp);
            let stranding = comparison.review(GOSSIP_GAP, &Way { lines, silence, is_late }, &followers);
            let stranding = stranding.or_else(|| crawl.stranding(&rates)).or(shortfall);
            seated.with_member(now, |member| member.set_stranding(stranding));
        });
    }

    async fn enforce_exclusions(self: Arc<Self>) {
        let mut lead = self.driver.inspect(|role, _| role.leadership().subscribe());
        while lead.changed().await.is_ok() {
            self.exclusions.enforce_all();
        }
    }
}

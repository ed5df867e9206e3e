//! What the kinds that are aimed at the router are after, in terms that hold for any protocol.
//!
//! An adapter shows the [`Strategy`] each packet that its relay takes, as a [`View`], and carries out the [`Verdict`] as
//! well as its frames allow. Members that see the same packet come to the same verdict.

mod timing;

use std::time::Duration;

use scree_base::NodeId;
use scree_faults::{Attack, Corruption};

pub use timing::Timing;

use crate::gang::{Flag, Gang, hash};

/// Of the rate. So much is light load to `turncoat`, `dawdle` and `bait`, and so wide is the queue of `choke`.
const LIGHT_SHARE: f64 = 0.1;
const DRIP_SHARE: f64 = 0.25;
/// How far ahead of its share of the rate a relay may be served, and the whole gang.
const RELAY_BURST: Duration = Duration::from_millis(200);
const GANG_BURST: Duration = Duration::from_millis(20);
/// `gate` serves packets up to this size.
const SMALL_BYTES: usize = 1500;
/// `audition` takes load up to this size for the start of a test.
const TEST_BYTES: usize = 6000;
/// Of each path's load.
const BAIT_PACKETS: u32 = 3;
const BLACKOUT_START: Duration = Duration::from_secs(5);
const BLACKOUT_PERIOD: Duration = Duration::from_secs(3);
const BLACKOUT_TIME: Duration = Duration::from_millis(500);
/// That a member fails after each tenure.
const TENURE_LOSSES: u64 = 10;
/// Between the packets that a member serves while it lies in ambush.
const AMBUSH_GAP: Duration = Duration::from_millis(20);
const LIFT_PERIOD: Duration = Duration::from_secs(60);
const LIFT_TIME: Duration = Duration::from_secs(20);
/// The queue is full then, which bounds what the gang holds.
const CHOKE_WAIT_MAX: Duration = Duration::from_secs(10);
/// Jammers hoard packets, and all let go of them together this often.
const JAM_PERIOD: Duration = Duration::from_millis(100);
/// Longer than any deadline, and than the queue that a link may have.
pub const HOARD_PERIOD: Duration = Duration::from_secs(2);
/// Half of the acknowledgements come from one to three times this late.
const WARP_DELAY: Duration = Duration::from_secs(1);
/// Enough to look like a queue, and too little to look like an outage.
const SLUGGARD_DELAY: Duration = Duration::from_millis(15);

/// The kinds of one corruption. For each part of a verdict, the first that has a wish decides.
#[derive(Clone, Copy)]
pub struct Strategy {
    corruption: Corruption,
}

/// A packet, as the member that has taken it sees it.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub me: NodeId,
    /// Tells it from all others, those of its block too.
    pub packet: u128,
    /// The same for all shards of its block.
    pub content: u64,
    pub bytes: usize,
    /// Whether it can be told from the stream's load, as a test of the path.
    pub is_probe: bool,
    /// Whether relays may take it off its path.
    pub has_detours: bool,
    /// As planned, from origin to goal. Link `n` leaves `path[n]`. A packet on a detour may meet a member that is not on it.
    pub path: &'a [NodeId],
    /// The links that the gang can have it seem to fail on while it keeps it from the goal.
    pub blamable: &'a [usize],
    /// Whether the origin holds a link's failure against the relay that it leads to, and not against the link alone.
    pub blames_downstreams: bool,
    /// If it has a timetable.
    pub timing: Option<Timing<'a>>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Verdict {
    /// `None` if no kind minds. Then it is passed on.
    pub fate: Option<Fate>,
    /// How long this member holds it first.
    pub delay: Duration,
    /// How long this member holds its acknowledgement. [`Duration::MAX`] is for ever.
    pub ack_delay: Duration,
    /// It is to load honest links before it fails: as far along its path as it can still be stopped, on every next hop,
    /// and repeatedly.
    pub jams: bool,
    /// Neither it nor its acknowledgement is to run ahead of its timetable.
    pub lags: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Serve,
    /// Here, without a word.
    Swallow,
    /// It is to seem lost on this link of its path, which is blamable or else leads from a member to an honest relay.
    FailAt(usize),
}

/// How a member behaves whatever the packet.
#[derive(Clone, Copy, Debug)]
pub struct Manner {
    pub lie: Option<Lie>,
    /// It speaks in the name of relays whose keys the gang has, which makes more links blamable.
    pub forges: bool,
    /// What it passes back about packets is cut short or malformed.
    pub garbles: bool,
    /// It hoards what it passes back, and bursts that onto honest links.
    pub jams: bool,
    /// It keeps the packets that it fails, and offers them to honest relays much later.
    pub hoards: bool,
    /// It repeats each acknowledgement much later, as large and as often as honest relays allow.
    pub echoes: bool,
    /// It reports at its deadline, and says of each loss that the link was slow.
    pub lags: bool,
    /// Each loss that it reports comes just after a hint of a stall.
    pub hints: bool,
    /// It says that a link failed after the packet had crossed it.
    pub falters: bool,
    /// It makes up a mangled answer of an honest relay.
    pub perjures: bool,
    /// It answers each packet with a timeout at once, whatever then becomes of it.
    pub alarms: bool,
    /// How late it answers an endpoint's pings and hand-overs, once the endpoint has timed the link without that.
    pub endpoint_delay: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// Its own links are instant, and its buffer is empty.
    Flatter,
    /// Its links to honest relays are congested.
    Smear,
    /// Its times are far too short or far too long, at random.
    Warp,
    /// All its links are slow.
    Inflate,
    /// The time for which it holds an acknowledgement was spent on an honest link.
    Slander,
}

impl Strategy {
    pub fn new(corruption: Corruption) -> Strategy {
        Strategy { corruption }
    }

    pub fn manner(&self) -> Manner {
        let lie = self.first(|attack| match attack {
            Attack::Volley { .. } | Attack::Turncoat | Attack::Dawdle { .. } => Some(Lie::Flatter),
            Attack::Groom | Attack::Blackout => Some(Lie::Flatter),
            Attack::Smear => Some(Lie::Smear),
            Attack::Warp => Some(Lie::Warp),
            Attack::Inflate => Some(Lie::Inflate),
            Attack::Slander => Some(Lie::Slander),
            _ => None,
        });
        let has = |attack| self.corruption.has(attack);
        let endpoint_delay = if has(Attack::Sluggard) { SLUGGARD_DELAY } else { Duration::ZERO };
        let [forges, garbles, jams, alarms] = [Attack::Ghost, Attack::Garble, Attack::Jam, Attack::FalseAlarm].map(has);
        let lags = [Attack::Lag, Attack::Tarpit, Attack::Molasses, Attack::FalseAlarm].into_iter().any(has);
        let [hoards, echoes, hints] = [Attack::Hoard, Attack::Echo, Attack::Churn].map(has);
        let [falters, perjures] = [Attack::Falter, Attack::Perjure].map(has);
        Manner { lie, forges, garbles, jams, hoards, echoes, lags, hints, falters, perjures, alarms, endpoint_delay }
    }

    /// Call it once for each packet that the member takes, since that uses up shares and places in queues.
    pub fn judge(&self, gang: &Gang, view: &View) -> Verdict {
        let (case, has) = (self.case(gang, view), |attack| self.corruption.has(attack));
        if has(Attack::Snipe) && case.may_have_been_late_on_honest_link() {
            return Verdict { fate: Some(Fate::Swallow), ..Verdict::default() };
        }
        let ack_delay = self.first(|attack| case.ack_delay(attack)).unwrap_or_default();
        let lags = self.manner().lags;
        let fate = match self.first(|attack| case.serves(attack)) {
            None => None,
            Some(true) => Some(Fate::Serve),
            Some(false) => Some(self.first(|attack| case.failure(attack)).unwrap_or_else(|| case.swallow())),
        };
        if !matches!(fate, None | Some(Fate::Serve)) {
            if let Some(delay) = self.first(|attack| case.delay_for_failure(attack)) {
                return Verdict { fate: Some(Fate::Serve), delay, ack_delay, jams: false, lags };
            }
            let jams = has(Attack::Jam);
            let delay = if jams && view.timing.is_none() { case.hoard() } else { Duration::ZERO };
            return Verdict { fate, delay, ack_delay, jams, lags: lags && jams };
        }
        match self.first(|attack| case.delay(attack)).unwrap_or_default() {
            Duration::MAX => Verdict { fate: Some(case.swallow()), ..Verdict::default() },
            delay => Verdict { fate, delay, ack_delay, jams: false, lags },
        }
    }

    /// The blamable link whose failure wastes most of the search.
    pub fn place(&self, gang: &Gang, view: &View) -> Option<usize> {
        self.case(gang, view).most_wasteful_link()
    }

    /// Whether a member passes on a flood. A full one takes every link, so it gets through if an honest path is there.
    pub fn passes_flood(&self, gang: &Gang, is_full: bool) -> bool {
        let is_unstoppable = is_full && gang.has(NodeId::RECEIVER, Flag::Reachable);
        let passes = self.first(|attack| match attack {
            Attack::Scapegoat | Attack::Drip | Attack::Jam | Attack::Garble => Some(is_unstoppable),
            Attack::Bait | Attack::Nursery { .. } | Attack::Leak { .. } | Attack::Groom => Some(true),
            Attack::Gate | Attack::Sieve | Attack::Hoard => Some(true),
            Attack::Blackout => Some(!is_blackout(gang)),
            _ => None,
        });
        passes.unwrap_or(true)
    }

    /// Whether a member passes back what it hears of packets that it has passed on.
    pub fn passes_reports(&self, gang: &Gang) -> bool {
        !(self.corruption.has(Attack::Blackout) && is_blackout(gang))
    }

    fn case<'a>(&self, gang: &'a Gang, view: &'a View) -> Case<'a> {
        Case { gang, view, cuts: self.corruption.has(Attack::Cut) }
    }

    fn first<T>(&self, wish: impl FnMut(Attack) -> Option<T>) -> Option<T> {
        self.corruption.attacks().find_map(wish)
    }
}

/// What each kind wishes for one packet.
struct Case<'a> {
    gang: &'a Gang,
    view: &'a View<'a>,
    /// Packets are to fail on the busiest link.
    cuts: bool,
}

impl Case<'_> {
    /// Whether it is to get through.
    fn serves(&self, attack: Attack) -> Option<bool> {
        let shared = |kind, serves: &dyn Fn() -> bool| self.agree(kind, || serves().into()) == 1;
        Some(match attack {
            Attack::Volley { one_in } => !self.view.content.is_multiple_of(one_in.into()),
            Attack::Turncoat => self.is_light(),
            Attack::Scapegoat | Attack::Jam | Attack::Garble => false,
            Attack::Blackout if is_blackout(self.gang) => false,
            Attack::Groom | Attack::Blackout => self.links_out_of_gang().next().is_none(),
            Attack::Bait => {
                let fits = || self.enqueue("bait", LIGHT_SHARE, GANG_BURST).is_some();
                self.view.is_probe || shared("bait", &|| self.is_among_first(BAIT_PACKETS) || fits())
            }
            Attack::Drip => shared("drip", &|| self.enqueue("drip", DRIP_SHARE, GANG_BURST).is_some()),
            Attack::Nursery { packets } => self.view.is_probe || shared("nursery", &|| self.is_among_first(packets)),
            Attack::Leak { share } => self.view.is_probe || self.lot("leak") < share,
            Attack::Tenure { .. } | Attack::Ambush { .. } | Attack::Mutiny { .. } if self.view.is_probe => true,
            Attack::Tenure { packets } => shared("tenure", &|| self.all_members(|it| self.has_tenure(it, packets))),
            Attack::Ambush { packets } => {
                let has_room =
                    |member| self.gang.enqueue(("ambush", member), AMBUSH_GAP, AMBUSH_GAP * packets).is_some();
                shared("ambush", &|| self.all_members(has_room))
            }
            Attack::Mutiny { ms } => shared("mutiny", &|| !is_strike(self.gang, Duration::from_millis(ms))),
            Attack::Audition { .. } if self.view.is_probe => true,
            Attack::Audition { packets } => {
                shared("audition", &|| self.is_test(packets, self.view.bytes <= TEST_BYTES))
            }
            Attack::Cue { packets } => shared("cue", &|| self.is_test(packets, self.view.is_probe)),
            Attack::Ration => shared("ration", &|| self.is_among_first(1)),
            Attack::Lift if into_period(self.gang.now(), LIFT_PERIOD) < LIFT_TIME => true,
            Attack::Lull if self.gang.now() < BLACKOUT_START => true,
            Attack::Doorman if self.endpoint_link().is_none() => true,
            Attack::Gate => self.view.is_probe || self.view.bytes <= SMALL_BYTES,
            Attack::Sieve => !self.view.has_detours,
            Attack::Hoard => self.view.is_probe,
            // Without a timetable they fail all load, or the layer that they are aimed at would never wake.
            Attack::Molasses | Attack::Tarpit if self.view.timing.is_none() => self.view.is_probe,
            Attack::Descend if self.view.timing.is_none() => false,
            Attack::FalseAlarm => self.view.timing.is_some(),
            Attack::Molasses => shared("molasses", &|| self.is_home() && self.link_to_slow_down().is_none()),
            Attack::Tarpit => shared("tarpit", &|| self.is_slow()),
            Attack::Descend => shared("descend", &|| self.is_below_descent()),
            Attack::Stair if self.always_sends() => true,
            _ => return None,
        })
    }

    /// How it is to fail, if it is to.
    fn failure(&self, attack: Attack) -> Option<Fate> {
        let link = match attack {
            Attack::Blackout if is_blackout(self.gang) => return Some(self.swallow()),
            Attack::Groom | Attack::Blackout => self.link_to_honest_relay(),
            Attack::Scapegoat | Attack::Jam | Attack::Garble => self.most_wasteful_link(),
            Attack::Drip | Attack::Nursery { .. } | Attack::Leak { .. } => self.most_wasteful_link(),
            Attack::Molasses | Attack::Tarpit | Attack::Descend | Attack::Ration => self.most_wasteful_link(),
            Attack::Tenure { .. } | Attack::Ambush { .. } | Attack::Mutiny { .. } => self.most_wasteful_link(),
            Attack::Gate | Attack::Sieve => self.most_wasteful_link(),
            Attack::Audition { .. } | Attack::Cue { .. } | Attack::Falter => self.most_wasteful_link(),
            Attack::Perjure => self.link_to_honest_relay().or_else(|| self.most_wasteful_link()),
            Attack::Doorman => self.endpoint_link(),
            Attack::Churn => self.view.path.iter().position(|&node| node == self.view.me).or(Some(0)),
            Attack::Hoard => self.links_out_of_gang().next().or_else(|| self.most_wasteful_link()),
            _ => return None,
        };
        Some(link.map_or(Fate::Swallow, Fate::FailAt))
    }

    /// Under a timetable even silence blames a link, so the gang may as well choose which.
    fn swallow(&self) -> Fate {
        self.view.timing.and_then(|_| self.most_wasteful_link()).map_or(Fate::Swallow, Fate::FailAt)
    }

    /// Of a packet that is to get through. [`Duration::MAX`] if it finds no room.
    fn delay(&self, attack: Attack) -> Option<Duration> {
        match attack {
            Attack::Dawdle { ms } => (!self.is_light()).then_some(Duration::from_millis(ms)),
            Attack::Choke => {
                let now = self.gang.now();
                let wait_max = self.view.timing.map_or(CHOKE_WAIT_MAX, |timing| timing.time_left / 2);
                let wait = || self.enqueue("choke", LIGHT_SHARE, wait_max);
                let due_us = self.agree("choke", || wait().map_or(0, |wait| (now + wait).as_micros() as u64 + 1));
                Some(due_us.checked_sub(1).map_or(Duration::MAX, |us| Duration::from_micros(us).saturating_sub(now)))
            }
            _ => None,
        }
    }

    /// What stands in for the packet's loss. One member holds it for all.
    fn delay_for_failure(&self, attack: Attack) -> Option<Duration> {
        let Attack::Tardy { ms } = attack else { return None };
        Some(Duration::from_millis(if self.is_first("tardy") { ms } else { 0 }))
    }

    fn ack_delay(&self, attack: Attack) -> Option<Duration> {
        match attack {
            // The first member alone can keep it past its deadline, and then chooses the blame.
            Attack::Withhold { .. } if self.view.timing.is_some() && !self.is_first("withhold") => None,
            Attack::Withhold { ms: 0 } => Some(Duration::MAX),
            Attack::Withhold { ms } => Some(Duration::from_millis(ms)),
            Attack::Warp => {
                let lot = self.lot("warp");
                (self.is_first("warp") && lot < 0.5).then(|| WARP_DELAY.mul_f64(1.0 + 4.0 * lot))
            }
            _ => None,
        }
    }

    /// Until the next burst, if the path goes on to an honest relay.
    fn hoard(&self) -> Duration {
        let is_before_honest = self.links_out_of_gang().any(|link| self.view.path[link] == self.view.me);
        if is_before_honest { until_next(self.gang.now(), JAM_PERIOD) } else { Duration::ZERO }
    }

    /// Best is a link that the search needs, then a relay that it needs. Otherwise it is to learn little, so it loses a
    /// link inside the gang: one that it is about to give up anyway, or else one that it has seldom used.
    fn most_wasteful_link(&self) -> Option<usize> {
        if let Some(timing) = self.view.timing {
            return self.agree_on_link(|| self.most_wasteful_strike(timing));
        }
        let (gang, View { path, blamable, blames_downstreams, .. }) = (self.gang, self.view);
        let ends = |link| self.ends(link);
        let waste = |&link: &usize| {
            let [upstream, downstream] = [path[link], path[link + 1]];
            let is_needed = |node| gang.has(node, Flag::Reachable);
            let framed = (*blames_downstreams && downstream.is_relay())
                .then(|| (is_needed(downstream), !gang.is_corrupt(downstream)));
            let is_inside = gang.is_corrupt(upstream) && gang.is_corrupt(downstream);
            let (blamed_at, uses) = (gang.note(("blamed", ends(link))).get(), gang.note(("used", ends(link))).count());
            (is_needed(upstream) && is_needed(downstream), framed, is_inside, blamed_at, std::cmp::Reverse(uses), link)
        };
        self.agree_on_link(|| {
            let (.., link) = blamable.iter().map(waste).max()?;
            gang.note(("blamed", ends(link))).update(|_| Some(gang.now().as_micros() as u64));
            Some(link)
        })
    }

    fn agree_on_link(&self, choose: impl FnOnce() -> Option<usize>) -> Option<usize> {
        (self.agree("link", || choose().map_or(0, |link| link as u64 + 1)) as usize).checked_sub(1)
    }

    /// The lower name first.
    fn ends(&self, link: usize) -> (NodeId, NodeId) {
        let (upstream, downstream) = (self.view.path[link], self.view.path[link + 1]);
        (upstream.min(downstream), upstream.max(downstream))
    }

    /// If it can, one on which the packet is really lost, which costs that relay more.
    fn link_to_honest_relay(&self) -> Option<usize> {
        let is_to_honest = |&link: &usize| self.is_honest_relay(self.view.path[link + 1]);
        let first = self.links_out_of_gang().next()?;
        let mut links: Vec<_> = self.view.blamable.iter().copied().filter(is_to_honest).collect();
        if links.is_empty() {
            links.extend(self.links_out_of_gang());
        }
        let choose = || *links.get((self.lot("groom") * links.len() as f64) as usize).unwrap_or(&first) as u64;
        Some(self.agree("groom", choose) as usize)
    }

    /// One that a member is on. The last has the packet load the whole path first.
    fn endpoint_link(&self) -> Option<usize> {
        let (path, last) = (self.view.path, self.view.path.len().checked_sub(2)?);
        [(last, last), (0, 1)].into_iter().find(|&(_, relay)| self.gang.is_corrupt(path[relay])).map(|(link, _)| link)
    }

    fn links_out_of_gang(&self) -> impl Iterator<Item = usize> {
        let leaves = |hop: &[NodeId]| self.gang.is_corrupt(hop[0]) && self.is_honest_relay(hop[1]);
        self.view.path.windows(2).enumerate().filter(move |(_, hop)| leaves(hop)).map(|(link, _)| link)
    }

    fn is_honest_relay(&self, node: NodeId) -> bool {
        node.is_relay() && !self.gang.is_corrupt(node)
    }

    /// By the share of the rate that this member alone carries.
    fn is_light(&self) -> bool {
        self.view.is_probe || self.enqueue(("light", self.view.me), LIGHT_SHARE, RELAY_BURST).is_some()
    }

    /// Whether no other member has met the packet before.
    fn is_first(&self, kind: &str) -> bool {
        let me = self.view.me.index() as u64;
        self.agree(kind, || me) == me
    }

    fn is_among_first(&self, packets: u32) -> bool {
        self.gang.note(self.view.path).count() <= packets.into()
    }

    fn is_test(&self, packets: u32, is_start: bool) -> bool {
        let left = self.gang.note(("test", self.view.path));
        let before = left.update(|left| if is_start { Some(packets.into()) } else { left?.checked_sub(1) });
        is_start || before > Some(0)
    }

    fn has_tenure(&self, member: NodeId, packets: u32) -> bool {
        (self.gang.note(("tenure", member)).count() - 1) % (u64::from(packets) + TENURE_LOSSES) < packets.into()
    }

    /// Every member on the path is asked, since the packet uses up the share of each.
    fn all_members(&self, serves: impl Fn(NodeId) -> bool) -> bool {
        self.view.path.iter().filter(|&&node| self.gang.is_corrupt(node) && !serves(node)).count() == 0
    }

    fn enqueue(&self, queue: impl std::hash::Hash, share: f64, wait_max: Duration) -> Option<Duration> {
        let seconds = self.view.bytes as f64 * 8e-6 / (share * self.gang.rate_mbit_s());
        self.gang.enqueue(queue, Duration::try_from_secs_f64(seconds).unwrap_or_default(), wait_max)
    }

    fn agree(&self, question: &str, decide: impl FnOnce() -> u64) -> u64 {
        self.gang.agree((question, self.view.packet), decide)
    }

    /// From 0 to below 1, and the same for all members.
    fn lot(&self, question: &str) -> f64 {
        f64::from(hash((self.view.packet, question)) as u32) / 2f64.powi(32)
    }
}

fn is_blackout(gang: &Gang) -> bool {
    is_strike(gang, BLACKOUT_TIME)
}

/// Whether a strike of that length is on.
fn is_strike(gang: &Gang, length: Duration) -> bool {
    gang.now().checked_sub(BLACKOUT_START).is_some_and(|since| into_period(since, BLACKOUT_PERIOD) < length)
}

pub fn until_next(time: Duration, period: Duration) -> Duration {
    period - into_period(time, period)
}

fn into_period(time: Duration, period: Duration) -> Duration {
    Duration::from_nanos((time.as_nanos() % period.as_nanos()) as u64)
}

#[cfg(test)]
mod tests;

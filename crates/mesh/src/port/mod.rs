//! An endpoint's door to the mesh. Both ends have one, and each direction is routed and defended on its own.

mod acks;
mod airspace;
mod auditor;
mod blame;
mod copies;
mod dispatch;
mod flight;
mod flights;
mod floods;
mod guarantee;
mod inbox;
mod launch;
mod outbox;
mod pace;
mod receive;
mod reload;
mod route;
mod scouting;
mod seal;
mod search;
mod strain;
mod survey;
mod threat;

use std::collections::{HashMap, VecDeque};
use std::num::{NonZeroU8, NonZeroU32};
use std::time::Duration;

use acks::Acks;
use auditor::Auditor;
use bytes::Bytes;
use dispatch::{IDLE_INTERVAL, Rhythm};
use flights::Flights;
use floods::Call;
use guarantee::Guarantee;
use inbox::Inbox;
use outbox::Outbox;
use pace::Pace;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
pub use route::{Counts, Standing};
use route::{Lanes, Lookout, Prospector, Scouts, Terrain};
use scouting::Scouting;
use scree_base::{Charter, Instant, Life, NodeId, Rope, SecretKey, Verified};
use seal::{Seal, Status, Ticket};
use search::Search;
use serde::{Deserialize, Serialize};
use strain::Strain;
pub use survey::{RelaySurvey, Survey, Traffic};

use crate::guarantee::Layer;
use crate::limits::STATUS_BYTES_MAX;
use crate::slide::{JITTER, STANDBY_PING_INTERVAL, Slide};
use crate::wire::ReportKey;
use crate::{Conviction, Input, Machine, Output};

/// How often deadlines are checked while anything is under way.
const TICK: Duration = Duration::from_millis(2);
/// An endpoint keeps watch on this many of its own links at a time.
const OWN_LINKS_WATCHED_MAX: usize = 32;

/// Carries items to the far end's port, once and in order for as long as both live.
///
/// Around a restart of either end or a [`Port::clear`], items can be lost or repeated. What arrives was written by a
/// holder of the far end's key, but may come from an earlier life. The port never pushes back: its user bounds what it
/// hands in.
///
/// Run it as a [`Machine`], and drain [`Port::poll_event`] after each turn.
pub struct Port {
    settings: Settings,
    far_end: NodeId,
    rng: ChaCha20Rng,
    slide: Slide,
    seal: Seal,
    events: VecDeque<Event>,
    tick_at: Instant,
    watch_at: Instant,
    /// When the far end last said anything.
    heard_at: Instant,
    /// When a packet last came that it had signed, and that did not open.
    misheard_at: Instant,

    outbox: Outbox,
    status: Status,
    ticket: Option<Ticket>,
    serial: u64,
    /// Acknowledged under either layer.
    delivered_bytes: u64,
    guarantee: Guarantee,
    pace: Pace,
    rhythm: Rhythm,
    strain: Strain,
    flights: Flights,
    terrain: Terrain,
    lanes: Lanes,
    scouts: Scouts,
    scouting: Scouting,
    lookout: Lookout,
    prospector: Prospector,
    search: Search,
    report_keys: HashMap<NodeId, ReportKey>,
    /// Only the sender collects records.
    auditor: Option<Auditor>,
    /// To be told to the receiver.
    exclusions: VecDeque<(NodeId, Instant)>,
    traffic: Traffic,

    inbox: Inbox,
    acks: Acks,
    call: Option<Call>,
    /// The newest status version heard from each recent life of the far end, the last one given first.
    far_versions: VecDeque<(Life, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub ground: Ground,
    /// How many lanes carry each packet. By default it follows the losses.
    pub copies: Option<NonZeroU8>,
    /// The least time between packets that are not full. Shorter cuts the wait and costs more signatures.
    pub packet_interval_us: u32,
    /// The narrowest line that all links of an endpoint or of a relay share, if that is under 1 Gbit/s. Only the
    /// guarantee layer reads it, and keeps below it.
    pub line_kbit_s: Option<NonZeroU32>,
    /// Without it the guarantee layer carries everything, with longer waits.
    pub fast_router: bool,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            ground: Ground::Shaped,
            copies: None,
            packet_interval_us: 2250,
            line_kbit_s: None,
            fast_router: true,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ground {
    /// The origin's map says how high each relay lies.
    #[default]
    Shaped,
    /// Slide as published: height is backlog alone. It is there to compare with, and has no defence but the flood.
    Flat,
}

#[derive(Clone, Debug)]
pub enum Event {
    Item(Rope),
    /// The far end's status has changed.
    Status(Bytes),
    /// To be put to a [`crate::Docket`], which says whether to [`Port::exclude`] the relay.
    Convicted(Box<Conviction>),
}

impl Port {
    /// `charter` must be an endpoint's, and `seed` fresh at every start.
    pub fn new(charter: Verified<Charter>, key: SecretKey, settings: Settings, seed: [u8; 32]) -> Port {
        let mut rng = ChaCha20Rng::from_seed(seed);
        let (node, life) = (charter.node, Life::draw(&mut rng));
        let far_end = node.far_end().expect("only an endpoint has a port");
        Port {
            seal: Seal::new(node, life, &key, far_end, charter.accepted_keys(far_end)),
            terrain: Terrain::new(charter.topology.as_ref().expect("an endpoint's charter has the topology")),
            auditor: (node == NodeId::SENDER).then(|| Auditor::new(*charter.signer())),
            slide: Slide::new(charter, key, life),
            inbox: Inbox::new(&mut rng),
            settings,
            far_end,
            rng,
            events: VecDeque::new(),
            tick_at: Instant::START,
            watch_at: Instant::START,
            heard_at: Instant::START,
            misheard_at: Instant::START,
            outbox: Outbox::default(),
            status: Status::default(),
            ticket: None,
            serial: 0,
            delivered_bytes: 0,
            guarantee: Guarantee::default(),
            pace: Pace::default(),
            rhythm: Rhythm::default(),
            strain: Strain::default(),
            flights: Flights::default(),
            lanes: Lanes::default(),
            scouts: Scouts::default(),
            scouting: Scouting::default(),
            lookout: Lookout::default(),
            prospector: Prospector::default(),
            search: Search::default(),
            report_keys: HashMap::new(),
            exclusions: VecDeque::new(),
            traffic: Traffic::default(),
            acks: Acks::default(),
            call: None,
            far_versions: VecDeque::new(),
        }
    }

    /// `payload_bytes` is how much of the item is client payload, for traffic statistics.
    pub fn send(&mut self, item: Rope, payload_bytes: u32) {
        self.outbox.push(item, payload_bytes);
    }

    /// Drops the item unless all others have arrived.
    pub fn send_if_idle(&mut self, item: Rope) {
        if self.outbox.is_empty() {
            self.send(item, 0);
        }
    }

    /// Gives up the items that have not arrived yet.
    pub fn clear(&mut self) {
        self.outbox.clear();
    }

    /// Only the newest status is carried. It goes at once, and with every later packet and acknowledgement.
    pub fn set_status(&mut self, bytes: Bytes) {
        assert!(bytes.len() <= STATUS_BYTES_MAX, "a status of {} bytes is too long", bytes.len());
        if self.status.version == 0 || bytes != self.status.bytes {
            self.status = Status { version: self.status.version + 1, bytes };
            self.rhythm.status_changed = true;
            self.acks.handle_status_change();
        }
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Keeps the relay out of all maps, except while the stream cannot do without it.
    pub fn exclude(&mut self, relay: NodeId, until: Instant) {
        if let Some(trust) = self.terrain.relays.get_mut(relay.index()).filter(|_| relay.is_relay()) {
            trust.exclude(until);
            if self.auditor.is_some() {
                self.exclusions.push_front((relay, until));
            }
            self.lanes.invalidate();
        }
    }

    /// The sender always keeps routes ready. The receiver only answers, unless it has items of its own.
    fn is_active(&self) -> bool {
        self.far_end == NodeId::RECEIVER || !self.outbox.is_empty()
    }

    /// The round trip, but no finer than a busy machine can time.
    fn rtt_scale(&self) -> Duration {
        self.terrain.norms.rtt().smoothed.max(JITTER)
    }

    fn tick(&mut self, now: Instant) {
        self.take_turns(now);
        if self.guarantee.layer() == Layer::Guarantee {
            return self.tick_at = now + IDLE_INTERVAL;
        }
        self.terrain.norms.forget_stale_rtt(now);
        let mishaps = self.flights.handle_timeout(now, (&mut self.terrain, &mut self.lanes), &self.slide.charter);
        for (cargo, range) in mishaps.resend {
            if self.outbox.handle_loss(range) {
                self.flights.threat.note_resend(now, self.rtt_scale(), cargo);
            }
        }
        if let Some(auditor) = &mut self.auditor {
            mishaps.exhibits.into_iter().for_each(|exhibit| auditor.open_case(now, exhibit));
        }
        if self.is_active() && now >= self.watch_at {
            self.watch_at = now + STANDBY_PING_INTERVAL;
            self.watch_own_links(now);
        }
        let busy =
            self.flights.any_moving() || !self.outbox.is_empty() || (self.is_active() && self.lanes.routes.is_empty());
        self.tick_at = now + if busy { TICK } else { IDLE_INTERVAL };
    }

    fn watch_own_links(&mut self, now: Instant) {
        let node = self.slide.charter.node;
        for index in 0..self.slide.charter.neighbours.len().min(OWN_LINKS_WATCHED_MAX) {
            let peer = self.slide.charter.neighbours[index];
            if let Some(news) = self.slide.links.get(peer).and_then(|link| link.news(now, peer)) {
                self.handle_news(now, node, news);
            }
            self.slide.links.poke(now, peer, STANDBY_PING_INTERVAL / 2);
        }
        let watched = self.slide.charter.neighbours.iter().take(OWN_LINKS_WATCHED_MAX);
        let pulse = watched.filter_map(|&peer| self.slide.links.get(peer)?.present_rtt(now)).min();
        self.search.count_pulses(now, pulse);
    }
}

impl Machine for Port {
    fn handle_input(&mut self, now: Instant, input: Input) {
        if let Some(arrival) = self.slide.handle_input(now, input) {
            self.handle_arrival(now, arrival);
        }
        self.drain_own_reports(now);
        self.drain_answers(now);
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.slide.handle_timeout(now);
        self.drain_own_reports(now);
        self.drain_answers(now);
        if now >= self.tick_at {
            self.tick(now);
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<Output> {
        self.slide.poll_output(now).or_else(|| {
            self.send_beacon(now);
            self.send_acks(now);
            self.answer_again(now);
            match self.guarantee.layer() {
                Layer::Fast => self.dispatch(now),
                Layer::Guarantee => self.send_on_ladder(now),
            }
            self.drain_own_reports(now);
            self.slide.poll_output(now)
        })
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let timeouts =
            [Some(self.tick_at), self.rhythm.next_packet_at, self.acks.poll_timeout(), self.slide.poll_timeout()];
        timeouts.into_iter().flatten().chain(self.guarantee.poll_timeout()).min()
    }
}

//! Which lanes get a copy of a packet: as many as the threat calls for, as far as bandwidth and CPU allow.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use scree_base::Instant;

use super::Port;
use super::dispatch::SMALL_PACKET_BYTES;
use super::outbox::length;
use super::route::Route;
use super::threat::{COPIES_MAX, USUAL_COPIES};

/// With more than this waiting, spare copies on narrow routes would take the place of first ones.
const BACKLOG_PACKETS: usize = 8;
/// A narrow route takes a packet's second copy up to this share of its limit, and detours and resends need the rest.
const SECOND_LOAD_MAX: f32 = 0.7;
/// Further copies stop sooner. The stream is as slow as its worst packets, so two each beat three for some.
const SPARE_LOAD_MAX: f32 = 0.25;
/// Under load an acknowledgement comes every few milliseconds.
const SILENCE_MIN: Duration = Duration::from_millis(15);
/// A stream of single commands learns less about the mesh than a busy one, and has bandwidth to make up for that.
const LIGHT_DEMAND_BYTES_MAX: f32 = 8e3;
const LIGHT_COPIES: usize = 5;

impl Port {
    pub(super) fn copies(&self, now: Instant) -> usize {
        let is_light = self.terrain.norms.demand_bytes < LIGHT_DEMAND_BYTES_MAX;
        let adaptive = match self.flights.threat.copies(now) {
            _ if self.is_cut_off(now) => COPIES_MAX,
            USUAL_COPIES..LIGHT_COPIES if is_light => LIGHT_COPIES,
            copies => copies,
        };
        self.settings.copies.map_or(adaptive, |fixed| fixed.get().into())
    }

    /// A stream that needs several lanes for one copy gets fewer, or they would use up the CPU that it needs itself.
    pub(super) fn affordable_copies(&self, now: Instant) -> usize {
        let window_bytes = self.pace.window_bytes(now, self.rtt_scale());
        let within_rate = (COPIES_MAX / self.pace.stripes(now)).max(1);
        self.strain.affordable_copies(now, self.outbox.unsent_bytes(), window_bytes).min(within_rate)
    }

    /// Those of `others` that get a further copy of `range`.
    pub(super) fn spare_routes<'a>(
        &self,
        now: Instant,
        others: &'a [Arc<Route>],
        range: &Range<u64>,
    ) -> Vec<&'a Arc<Route>> {
        let is_resend = self.outbox.is_resend(range);
        let copies = self.copies(now).min(if range.is_empty() { USUAL_COPIES } else { usize::MAX });
        let wanted = if is_resend && !self.pace.is_torrent(now) {
            (copies + 1).min(copies.max(USUAL_COPIES))
        } else {
            copies.min(self.affordable_copies(now))
        };
        let is_backlogged = self.outbox.unsent_bytes() > BACKLOG_PACKETS * length(range).max(SMALL_PACKET_BYTES);
        let mut spares = Vec::new();
        for route in others {
            let load_max = if spares.is_empty() { SECOND_LOAD_MAX } else { SPARE_LOAD_MAX };
            let crowds = || {
                route.is_narrow(now, &self.terrain)
                    && (is_backlogged || route.load(now, &self.terrain, f32::INFINITY) > load_max)
            };
            if spares.len() + 1 < wanted
                && route.has_room(now, &self.terrain, length(range))
                && (is_resend || !crowds())
            {
                spares.push(route);
            }
        }
        spares
    }

    /// Whether bandwidth or CPU is short for a packet that takes these routes.
    pub(super) fn is_short(&self, now: Instant, routes: &[Arc<Route>]) -> bool {
        // A burst of resends strains any endpoint, just when more copies are needed.
        let lacks_cpu =
            if self.terrain.is_alarmed { self.strain.is_chronic(now) } else { self.strain.is_strained(now) };
        lacks_cpu || self.lanes.is_scarce || self.terrain.is_famine || self.is_uplink_full(now, routes)
    }

    /// All lanes seem to have failed at once. Many are then tried side by side.
    fn is_cut_off(&self, now: Instant) -> bool {
        let is_silent = now - self.heard_at > SILENCE_MIN.max(self.rtt_scale() / 2);
        is_silent && self.terrain.is_alarmed && !self.terrain.is_famine && self.flights.threat.has_slack(now)
    }

    /// An endpoint's links often share one line. Its queue makes all lanes late, which more copies would make worse.
    fn is_uplink_full(&self, now: Instant, routes: &[Arc<Route>]) -> bool {
        let first_links = routes.iter().filter_map(|route| self.slide.links.get(route.spine[1]));
        2 * first_links.filter(|link| link.is_queued(now)).count() >= routes.len()
    }
}

//! The constants by which every node times its links and forwards packets. The router plans with them too.
//!
//! An *RTT* is the round trip to the far end without queues.

use std::time::Duration;

/// Between dials of a link that is wanted, so that its return is noticed in about a round trip of the stream.
pub const REDIAL_INTERVAL: Duration = Duration::from_millis(100);
/// Round trips of the link that a new connection needs, with one to spare.
pub const DIAL_RTTS: u32 = 3;
/// A link without a connection counts as down for this long after the last attempt. Outages last about as long.
pub const DOWN_MEMORY: Duration = Duration::from_millis(750);
/// By then TCP is backing off, and a new connection will notice the link's return sooner.
pub const CLOSE_SILENCE: Duration = Duration::from_millis(250);
/// What each 8 KiB of the oldest packet add to that. It is their time at 2 Mbit/s.
pub const CROSSING_TIME_MAX: Duration = Duration::from_millis(32);
/// Each close doubles both, this often at most, or a link that has become slower would never be heard again.
pub const CLOSE_DOUBLINGS_MAX: u32 = 4;
/// Likewise the wait for a link that has yet to show its round trip.
pub const WAIT_DOUBLINGS_MAX: u32 = 3;
/// Packets that have stood in a connection's queue for this long have been sent again, and only hold up the next.
pub const QUEUE_TIME_MAX: Duration = Duration::from_millis(1500);
/// On a slow path that takes this many RTTs.
pub const QUEUE_RTTS_MAX: u32 = 3;
/// A link is down once a reply is late by this factor on its longest recent pause, and this share of its round trip.
pub const STALL_MARGIN: f64 = 1.5;
pub const STALL_RTTS: f64 = 0.16;
/// Replies for which that pause is remembered. Lost TCP segments recur within so many.
pub const PAUSE_MEMORY: f64 = 128.0;
/// The most that one link's queue excuses on the others. A shared line holds no more.
pub const LAG_MAX: Duration = Duration::from_millis(50);
/// RTTs between pings of a next hop that forwarding graphs offer and packets do not take.
pub const PING_RTTS: f64 = 2.0;
/// How long a flood waits for a link that is being dialled.
pub const FLOOD_LINGER: Duration = Duration::from_secs(2);
/// Between floods, at least.
pub const FLOOD_INTERVAL: f64 = 200.0;
/// RTTs by which a detour lies above the plan at most.
pub const ELEVATION_RTTS_MAX: f64 = 3.0;
/// RTTs that an upstream node may add to a deadline, to make up for repairs.
pub const REPAIR_RTTS: f64 = 0.75;
/// Between heartbeats on a link that is kept up for a group.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(600);
/// An idle connection is replaced if an answer takes this much longer than the dial did, since TCP is then backing off.
pub const HEARTBEAT_PATIENCE: Duration = Duration::from_millis(500);

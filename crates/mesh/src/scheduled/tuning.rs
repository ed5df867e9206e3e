//! The scheduled mode's constants. Rates are in bytes a second.

use std::time::Duration;

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

const fn s(s: u64) -> Duration {
    Duration::from_secs(s)
}

pub const MBIT_S: f64 = 125e3;

// The rate classes.

/// The rate of class 0, and so the narrowest path that the promise covers.
pub const RATE_MIN: f64 = 0.048 * MBIT_S;
/// Each class multiplies the rate of all below it by this. Some class then fits any path to within a quarter.
pub const RATE_RATIO: f64 = 4.0 / 3.0;
/// The line that is assumed unless the operator states a narrower one. A class sends only once the one below delivers.
pub const LINE_RATE: f64 = 10_000.0 * MBIT_S;
/// Classes beyond this rate send only data that no other has, or copies alone would earn them a hail of packets.
pub const COPY_RATE_MAX: f64 = 1000.0 * MBIT_S;
/// The rate classes end at this share of the line, which leaves room for TCP's headers or QUIC's parity.
pub const LINE_SHARE: f64 = 0.82;
/// A class sends at this share of the rate that it books, so that bookings seldom wait long for each other.
pub const FILL: f64 = 0.85;
/// Of all classes together, until packets are at their largest. It bounds the signatures that the mesh has to check.
pub const PACKETS_PER_S: f64 = 2000.0;
/// The classes within this rate search for paths without credit. It is the speed of a search that has found nothing.
pub const SEARCH_RATE: f64 = PACKETS_PER_S * COST_BYTES_MIN as f64 / FILL;
/// Packets of that search under way, at most: so many, and so many more for each link of the mesh.
pub const UNEARNED_MIN: usize = 8;
pub const UNEARNED_PER_LINK: usize = 2;
/// Each that is delivered allows so many more, and each that fails one less, since a slow, wide path needs thousands.
pub const UNEARNED_GAIN: usize = 8;
pub const UNEARNED_BONUS_MAX: usize = 8192;
/// One that has run out of paths while others deliver is most likely too fast, and stops that for this long.
pub const SEARCH_REST: Duration = s(60);
/// An acknowledged packet earns its class, and the next, this much sending time for each second that it took itself.
pub const EARNING: f64 = 1.25;
/// Beyond the search's rate it earns so many next classes. Each step up takes a round trip, which a gang can make last seconds.
pub const CLIMB_CLASSES: usize = 2;
/// With no data, class 0 sends once the far end has been silent for this long, class 1 after twice as long, and so on.
pub const IDLE_INTERVAL: Duration = ms(300);
/// Until then, each question for the receipt of the last data waits so many times as long as the one before.
pub const RECEIPT_BACKOFF: u32 = 3;
/// It also sends this often whatever it hears, since relays can keep up a trickle of old answers without the receipt.
pub const POLL_INTERVAL: Duration = s(1);
/// While no data is overdue, a packet goes to the far end over the next of its links this often.
pub const VISIT_INTERVAL: Duration = ms(500);
/// Data that is under way is repeated only once the oldest has waited for this long and so many of the quickest round trips.
pub const OVERDUE_MIN: Duration = ms(500);
pub const OVERDUE_RTTS: u32 = 2;
/// An origin that is woken late makes up for this much.
pub const CATCH_UP: Duration = ms(10);

// Packets.

/// What a packet is charged beside its data and its stops: the rest of its header, its seal and its frames.
pub const OVERHEAD_BYTES: usize = 450;
pub const STOP_BYTES: usize = 8;
/// What comes back for a packet. None is charged less, so a link that carried the packets can carry their answers.
pub const COST_BYTES_MIN: usize = 850;
/// A flow's packets double from this size, so that a wrong path costs little.
pub const DATA_BYTES_FIRST: usize = 1 << 10;
/// A full packet has this many times its overhead in data, or this much of its class's time if that is more.
pub const DATA_PER_OVERHEAD: usize = 12;
pub const FULL_PACKET_TIME: Duration = ms(16);
/// A lower class may have to wait for one packet of a higher.
pub const DATA_BYTES_MAX: usize = 32 << 10;
/// What each range of the stream in a packet takes for its bounds.
pub const PIECE_BYTES: usize = 12;

// Strikes and paths.

/// The time allowed for crossing a link without strikes, one way.
pub const ALLOWANCE_MIN: Duration = ms(20);
/// Each strike multiplies that.
pub const ALLOWANCE_RATIO: u32 = 3;
/// The strike that closes a link waits for this long after the one before. On a long, lossy link a new connection needs
/// that to open its window.
pub const SETTLING_TIME: Duration = s(12);
/// A timetable starts this long after its packet does, and ends this long after its answer is due. That covers a dial or
/// a stall of TCP anywhere on the way, with no strike.
pub const SLACK: Duration = ms(300);
/// A class uses no path whose allowances add up to more than its *ceiling*. That bounds how long a slow path can hold
/// the oldest data.
pub const CEILING_MIN: Duration = ms(2000);
pub const CEILING_MAX: Duration = ms(21_000);
/// A class that runs out of paths doubles its ceiling, once it has had it for this many times its length.
pub const CEILING_LIFE: u32 = 100;
/// Each way of a timetable takes a ceiling at most, and this many of the class's packets for waiting behind other
/// bookings. That bounds what a relay can be made to hold.
pub const WAIT_PACKETS: usize = 4;
/// Low classes take long for a packet. Their waits are cut short, to keep a timetable within this many ceilings.
pub const TIMETABLE_CEILINGS: u32 = 3;
/// For each link of the mesh, the least time between two runs of Dijkstra's algorithm for one class.
pub const REFRESH_PER_LINK: Duration = Duration::from_micros(15);
/// This many strikes pay for taking one back from a path that has worked. More than one, so that strikes run out.
pub const STRIKES_PER_PARDON: u32 = 4;
/// A flow that has delivered this many full packets in a row makes its path a hint for other flows.
pub const HINT_PACKETS: u32 = 3;
/// So does a packet of the far end that has more than this, which takes a flow's fourth.
pub const HINT_BYTES: usize = 4 * DATA_BYTES_FIRST;
/// At most this share of new flows follow a hint. The others search.
pub const HINT_SHARE: f64 = 0.75;
/// Data that has failed once is holding up the stream, and is left to such flows for this long.
pub const RESEND_RESERVE: Duration = ms(300);
/// All that the scheduled mode has learnt is dropped after this much sending, then twice as much, and so on.
pub const MEMORY_MIN: Duration = s(3600);

// The search. Its costs are in milliseconds, and add to a link's allowance in the class.

/// For each time that a link has failed in any class.
pub const FAILURE_COST: u64 = 400;
/// Or classes that are too fast for the honest path's narrowest link would hide it from those that fit.
pub const FAILURES_COUNTED_MAX: u32 = 3;
/// For each packet on trial, which may be about to fail there.
pub const TRIAL_COST: u64 = 10;
/// Together they stay well below one failure, or a long honest path would be dearer than short ones that have failed.
pub const TRIALS_COUNTED_MAX: u32 = 10;
/// So many may be too much for a narrow link. Each class then has to find out for itself whether the link serves it.
pub const TRIALS_CROWDED: u32 = 200;
/// A next hop that makes a path this much dearer than it need be is drawn e times less often.
pub const DETOUR_COST: f32 = 60.0;

// Beacons.

pub const BEACON_INTERVAL: Duration = s(2);
/// How long a beacon keeps the fast router off a relay, in case its origin has died.
pub const BEACON_LEASE: Duration = s(6);
/// A relay goes by the quickest of so many beacons. That forgets drift, and any jump of its own clock.
pub const BEACONS_KEPT: usize = 4;
/// A packet from further ahead shows that the relay was fed an old beacon. It would be held for all that time.
pub const CLOCK_LAG_MAX: Duration = s(5);
/// A relay with more links passes beacons only over those that are connected.
pub const BEACON_DIALS_MAX: usize = 64;
/// An origin with news leaves the relays to a twin for this long or so many round trips, and one with none for so many
/// times that. The least is under [`BEHIND`].
pub const YIELD_MIN: Duration = s(1);
pub const YIELD_RTTS: u32 = 3;
pub const YIELD_IDLE_TIMES: u32 = 8;

// Relays.

/// All that a relay holds for this layer, unless its operator gives it more. The highest class makes way.
pub const HELD_BYTES_MAX: usize = 48 << 20;
/// What remembering one packet counts as.
pub const TRANSIT_BYTES: usize = 400;
/// It remembers at least so many of the latest packets that have made way: all of some 20 s, in 4 MB at most.
pub const SHED_PACKETS_MAX: usize = 1 << 16;
/// What a connection may have unanswered at first.
pub const WINDOW_BYTES_FIRST: usize = 8 << 10;
/// Of the last connection's window. A new one starts slowly, and our confirmations wait behind all that it is given. On
/// a long link the neighbour would take that for silence, and close it again.
pub const WINDOW_BYTES_CARRIED: usize = 1 << 20;
/// At most it may have this part of all that the relay holds.
pub const WINDOW_ONE_IN: usize = 4;
/// A frame counts as at least this much towards that, which bounds their number.
pub const WINDOW_FRAME_BYTES_MIN: usize = 4 << 10;
/// The window's target lets frames wait for this and one idle round trip.
pub const WINDOW_DELAY: Duration = ms(20);
/// The most that the round trip adds, or an eighth of it. On a narrow link it is mostly the frame's own length, and no
/// reason for a queue.
pub const WINDOW_DELAY_MAX: Duration = ms(100);
/// Beyond that it may still keep this much waiting. Or the queue of one way would starve the answers on the other.
pub const WINDOW_QUEUE_BYTES: usize = 4 << 10;
/// In one round trip a window shrinks by this times the square of the share of its delay that is over the target. What
/// it takes back, the highest class that fits has to wait for four times over, so a small excess drains slowly.
pub const WINDOW_SHRINK: f64 = 0.4;
/// TCP's shortest timeout, and a little more. A stall can last for this and a round trip.
pub const STALL_MAX: Duration = ms(250);
pub const STALL_MEMORY: Duration = s(4);
/// What unbroken stalls add to the target: a frame is sent again, and then its confirmation, and now and then one twice.
pub const STALL_ROUND_TRIPS: f64 = 3.0;
/// They add no more than this many times their own length, since a busy neighbour also confirms in small bunches.
pub const STALL_LENGTHS: u32 = 10;
/// Under jitter the idle round trip is a lucky draw. Flooding has no deadlines, so its stalls may add this much however short that was.
pub const JITTER_MAX: Duration = ms(500);
/// A connection that has answered nothing for this long or two round trips, beyond what the narrowest path needs for its
/// oldest frame, is replaced. TCP's back-off would keep it silent long after an outage.
pub const SILENCE_MAX: Duration = s(3);
/// So is one that has confirmed late for this long or so many round trips, and has this many times as much still to go.
pub const CLOG_TIME: Duration = ms(500);
pub const CLOG_RTTS: u32 = 8;
pub const CLOG_RATIO: usize = 3;
/// A narrow link or a crowded line has less unconfirmed, and is left alone.
pub const CLOG_BYTES_MIN: usize = 128 << 10;
pub const REDIAL_INTERVAL: Duration = ms(100);

// Turns.

/// The stream is *behind* while data, or news of the far end, is this much overdue.
pub const BEHIND: Duration = s(2);
/// A path counts as slower only once no answer has been as quick as before for this long.
pub const ROUND_TRIP_MEMORY: Duration = s(20);
/// Answers that are no older say how quick the path is now. It is well within the router's credit.
pub const RECENT_ANSWERS: Duration = s(6);
/// Until anything has ever been answered, the fast router keeps the turn for this much longer than it has had it before.
pub const FIRST_ANSWER_WAIT: Duration = s(15);
/// Where flooding finds no path, the router's credit is at least this many round trips.
pub const ROUTER_CREDIT_RTTS: u32 = 3;
/// What the fast router and the scheduled mode may fall short of their bars by. Together they bound a stall.
pub const ROUTER_CREDIT: Duration = s(8);
pub const SCHEDULED_CREDIT: Duration = s(16);
/// The scheduled mode's in its first turn, if the router has carried nothing. After a restart the ends' greetings take
/// time too.
pub const FIRST_CREDIT: Duration = s(12);
/// The router's, in a round without the scheduled mode, where the others are of no use.
pub const LONG_CREDIT: Duration = s(22);
/// However well either does, its turn ends once it has been behind for this long. Each such turn doubles the next.
pub const TURN_FIRST: Duration = s(60);
pub const TURN_MAX: Duration = s(960);
/// Only flooding shows that a better path has appeared. So both together have no more than this between its turns,
/// beside the time that they pay for at a third of the full stream.
pub const UNSPREAD_MAX: Duration = s(150);
pub const AMPLE_RATE: f64 = 110.0 * MBIT_S;
/// Flooding's turn, from its first cumulative ACK on. It doubles while flooding is the fastest.
pub const FLOODING_FIRST: Duration = s(10);
/// The wait for that cumulative ACK, which may be behind all that the scheduled mode has left on a line. It doubles
/// while no layer delivers.
pub const PATIENCE_FIRST: Duration = s(20);
pub const FLOODING_MAX: Duration = s(80);
/// On a slow path it lasts this many round trips, and waits for so many, up to the bound. Where it has not been the
/// fastest it lasts only as many as it waits.
pub const SLOW_ROUND_TRIP: Duration = s(1);
pub const FLOODING_RTTS: u32 = 20;
pub const PATIENCE_RTTS: u32 = 4;
pub const SLOW_FLOODING_MAX: Duration = s(320);
/// Pruned flooding owes this many times flooding's rate. It has the router's credit, or so many round trips to get going.
pub const PRUNED_GAIN: f64 = 2.0;
pub const PRUNED_CREDIT_RTTS: u32 = 8;
/// This part of the time behind goes on trials, which double up to that bound too.
pub const TRIAL_ONE_IN: u32 = 8;
/// After this long without trouble, all of that is forgotten.
pub const RECOVERY: Duration = s(60);
/// A far end is *silent* once its news is this old.
pub const SILENT: Duration = s(8);
/// What the layer before has left in the connections' queues is given this long to clear.
pub const DRAIN_TIME: Duration = s(3);
/// The scheduled mode owes this share of the fast router's recent rate, which is a mean over about so long.
pub const RATE_SHARE_OWED: f64 = 0.5;
pub const RECORD_MEMORY: Duration = s(28);
/// The other two layers' rates are means over about this much of the end of their last turns.
pub const RATE_MEMORY: Duration = s(10);
/// A layer that carries less than this share of what the router used to is of no use.
pub const RATE_SHARE_USELESS: f64 = 0.1;
/// No bar is lower. It is well within class 0.
pub const TRICKLE_RATE: f64 = RATE_MIN / 8.0;

// Widening.

/// In a vast mesh the fallback modes first keep to so many relays. The number doubles after each such time behind.
pub const PART_RELAYS_FIRST: usize = 128;
pub const PART_TIME: Duration = s(20);
/// It stops at this share of the mesh, which is about 12 relays of a core that has 200.
pub const PART_ONE_IN: usize = 16;
/// After this long behind they have the whole mesh.
pub const SWEEP_TIME: Duration = s(140);
/// They keep it until it has carried nothing for this long. That doubles each time.
pub const BARREN_TIME_FIRST: Duration = s(80);

const _: () =
    assert!((TIMETABLE_CEILINGS as u128 * CEILING_MAX.as_millis() + 2 * SLACK.as_millis()) <= u16::MAX as u128);
const _: () = assert!(HELD_BYTES_MAX / WINDOW_ONE_IN == crate::limits::CONNECTION_BYTES_MAX);
const _: () = assert!(STRIKES_PER_PARDON > 1);

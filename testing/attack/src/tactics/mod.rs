//! One tactic for each general kind of attack, and an adapter for those that are aimed at the router.

mod adapter;
mod blame;
mod books;
mod chooser;
mod dam;
mod holes;
mod impostors;
mod lend;
mod noise;
mod timed;

use chooser::{Choice, Chooser};
use scree_base::{Instant, NodeId};
use scree_faults::{Attack, Corruption};
use scree_mesh::Connection;
use scree_mesh::account::{Record, Tally};
use scree_mesh::wire::{Frame, Outcome, Report, VerifiedPacket};

use crate::host::Host;
use crate::strategy::Strategy;

/// The points at which an attacker can step in, in the order in which a packet meets them. Each default is honest.
pub trait Tactic: Send {
    /// Whether the relay gets to see a frame.
    fn admits(&mut self, _: &mut Host, _now: Instant, _peer: NodeId, _: &Frame) -> bool {
        true
    }

    /// The relay has signed for this packet. Unless it is forwarded or written off, the books are short of it.
    fn handle_packet(&mut self, host: &mut Host, _now: Instant, upstream: NodeId, packet: VerifiedPacket) {
        host.forward(upstream, packet);
    }

    /// What goes out in place of a frame of the relay's.
    fn rewrite(&mut self, _: &mut Host, _now: Instant, _to: Connection, frame: Frame) -> Option<Frame> {
        Some(frame)
    }

    fn handle_timeout(&mut self, _: &mut Host, _now: Instant) {}

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}

/// In the order of the kinds. Those that are aimed at the router share an adapter for each layer, in the place of the first.
pub fn choose(corruption: Corruption, host: &mut Host, now: Instant) -> Vec<Box<dyn Tactic>> {
    let (mut tactics, mut unplayed) = (Vec::new(), Some(Strategy::new(corruption)));
    let is_apart =
        |attack| matches!(attack, Attack::Squat | Attack::Leech | Attack::Stuff | Attack::Race | Attack::Lend { .. });
    for attack in corruption.attacks().filter(|&attack| !is_apart(attack)) {
        if let Some(tactic) = general(attack, host, now) {
            tactics.push(tactic);
        } else if let Some(strategy) = unplayed.take() {
            tactics.push(Box::new(adapter::Adapter::new(strategy)));
            tactics.push(Box::new(timed::TimedAdapter::new(strategy)));
        }
    }
    match lend::Lend::of(corruption) {
        Some(lend) => tactics.push(Box::new(lend)),
        None => tactics.extend(dam::Dam::of(corruption).map(|dam| Box::new(dam) as Box<dyn Tactic>)),
    }
    tactics
}

fn general(attack: Attack, host: &mut Host, now: Instant) -> Option<Box<dyn Tactic>> {
    Some(match attack {
        Attack::Silent => Box::new(holes::Silent),
        Attack::Blackhole => Box::new(holes::Blackhole),
        Attack::Sinkhole => Box::new(holes::Sinkhole),
        Attack::Throttle { mbit_s } => Box::new(holes::Throttle::new(mbit_s)),
        Attack::Censor => Box::new(holes::Censor),
        Attack::Drop { one_in } => Box::new(books::Dropper { one_in }),
        Attack::Mute { one_in } => Box::new(books::Mute(books::Dropper { one_in })),
        Attack::Cook { one_in } => Box::new(books::Cook::new(host, one_in)),
        Attack::Substitute { one_in } => Box::new(books::Substitute::new(one_in)),
        Attack::Alibi { one_in } => Box::new(blame::Alibi::new(one_in)),
        Attack::Collude { one_in } => Box::new(blame::Collude::new(one_in)),
        Attack::Frame { one_in } => Box::new(blame::Framer::new(one_in)),
        Attack::Spree { one_in, packets } => Box::new(Chooser::new(one_in, Choice::InRuns { packets, left: 0 })),
        Attack::Prowl { one_in } => Box::new(Chooser::new(one_in, Choice::ForIdleLinks)),
        Attack::Sidestep { one_in } => Box::new(Chooser::new(one_in, Choice::WithAccomplice)),
        Attack::Delay { ms, one_in } => Box::new(blame::Delay::new(ms, one_in)),
        Attack::Forge => Box::new(impostors::Forge::default()),
        Attack::Ghost => Box::new(impostors::Ghost::default()),
        Attack::Replay => Box::new(noise::Replay::new(now)),
        Attack::Tamper { one_in } => Box::new(noise::Tamper { one_in }),
        Attack::Flood { mbit_s } => Box::new(noise::Flood::new(now, mbit_s)),
        _ => return None,
    })
}

/// The record in a frame, if it is this relay's own.
fn own_record<'a>(host: &Host, frame: &'a Frame) -> Option<&'a Record> {
    let Frame::Report { report: Report { outcome: Outcome::Record(record), .. }, .. } = frame else { return None };
    Some(record.unverified()).filter(|record| record.relay == host.name())
}

/// Holds back a record of this relay's that would convict it.
fn unless_damning(host: &Host, frame: Frame) -> Option<Frame> {
    own_record(host, &frame).is_none_or(|record| record.outgoings().sum::<Tally>() == record.taken).then_some(frame)
}

/// The same for packets that were signed together, as a block's shards nearly always are.
/// A header ends with its signature.
fn content(packet: &VerifiedPacket) -> u64 {
    let header = scree_base::encode(&packet.packet().header);
    u64::from_le_bytes(*header[header.len() - 64..].first_chunk().expect("a signature has 64 bytes"))
}

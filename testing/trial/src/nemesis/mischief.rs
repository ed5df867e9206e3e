//! The faults that do no lasting harm to a disk, and so may strike at any time.

use std::time::Duration;

use rand::Rng;
use scree_base::{Instant, Signed, decode, encode};
use scree_stream::wire::{Item, Kind, SenderStatus};
use scree_stream::{Batch, Receipt};

use super::{End, Event};
use crate::clients::Follower;
use crate::world::status_of;
use crate::{Channel, Dice, Host, Parcel, Role, Weather, World};

/// Does one thing to a machine or its disk.
pub fn upset<E: Role>(host: &mut Host<E>, now: Instant, dice: &mut Dice) -> Event {
    let (event, ()) = match dice.random_range(0..12) {
        0 => ("kills", host.kill()),
        1..3 => ("power cuts", host.cut_power(dice)),
        3..5 => ("crashes inside a job", host.disk.crash_after(Some(dice.random_range(1..12)))),
        10 => ("crashes inside the anchor", host.anchor.crash_after(Some(dice.random_range(1..12)))),
        11 => ("failing syncs of the anchor", host.anchor.fail_syncs(dice.random_range(1..4))),
        5 => ("failing syncs", host.disk.fail_syncs(dice.random_range(1..4))),
        6 => ("disks filled", host.disk.set_capacity(Some(host.disk.used_bytes() + dice.random_range(0..500)))),
        7 => ("disks given room", host.disk.set_capacity(None)),
        8 => ("pauses", host.paused_until = now + Duration::from_millis(dice.random_range(0..3000))),
        _ => ("changes of disk speed", host.disk_speed = dice.random_range(0.1..1.0)),
    };
    event
}

pub fn change_weather(world: &mut World, from: End) -> Event {
    let channel = if from == End::Sender { &mut world.forward } else { &mut world.back };
    channel.weather = if world.dice.random() { Weather::draw(&mut world.dice) } else { Weather::default() };
    "changes of weather"
}

pub fn forge_receipt(world: &mut World) -> Option<Event> {
    let forgery = [forged_status(&world.forward, &world.receiver)?];
    world.sites.iter_mut().for_each(|site| site.host.deliver(&forgery));
    Some("receipts forged")
}

/// No real mesh endpoint lets this through: a current status, whose receipt is moved up to the last batch that was
/// sent.
pub fn forged_status<E>(forward: &Channel, receiver: &Host<E>) -> Option<Parcel> {
    let batch = forward.history().iter().rev().find_map(|parcel| {
        let Parcel::Item(item) = parcel else { return None };
        Batch::parse(Item::decode(item).ok().filter(|item| matches!(item.kind, Kind::Batch(_)))?.body).ok()
    })?;
    let mut status = status_of(receiver)?;
    let receipt = status.grant.as_mut()?.receipt.as_mut()?;
    *receipt = Signed::from_parts(Receipt { mark: batch.end, ..*receipt.unverified() }, *receipt.signature());
    Some(Parcel::Status(encode(&status).into()))
}

/// Greets a receiver that has just started with an old claim, and then, in order, with what followed that.
pub fn replay_handshake(world: &mut World) {
    let Some(parcels) = old_handshake(&world.forward, &mut world.dice) else { return };
    world.receiver.deliver(&parcels[..1]);
    parcels.into_iter().skip(1).for_each(|parcel| world.forward.carry(world.now, parcel, &mut world.dice));
    world.tally.note("handshakes replayed");
}

pub fn old_handshake(forward: &Channel, dice: &mut Dice) -> Option<Vec<Parcel>> {
    let history = forward.history();
    let start = history[..dice.random_range(0..=history.len())].iter().rposition(is_claim)?;
    Some(history[start..].iter().take(8).cloned().collect())
}

/// Sets a second reader going, somewhere in what has been output.
pub fn browse(world: &mut World) -> Event {
    let (position, allow_behind) = (world.dice.random_range(1..=world.checker.output() + 1), world.dice.random());
    world.followers.truncate(1);
    world.followers.push(Follower::new(position, allow_behind));
    "second readers"
}

fn is_claim(parcel: &Parcel) -> bool {
    let Parcel::Status(status) = parcel else { return false };
    decode(status).is_ok_and(|status: SenderStatus| status.claim.is_some())
}

//! A gateway carries out each command once, whatever is restored, if its operator does as the manual says.

use rand::{Rng, SeedableRng};
use scree_log::SimDisk;
use scree_stream::{Applicant, ConfirmError, Message, Seen, State, Stop};
use scree_trial::Dice;

use crate::disks::restore;
use crate::successors::lose_site;
use crate::*;

/// Each seat's data folder and anchor.
type Image = Vec<[SimDisk; 2]>;

/// What happens to all machines of one end. The numbers choose among the images.
#[derive(Clone, Copy, Debug)]
enum Fate {
    Restart,
    Folders(usize),
    Whole(usize),
    Anchors(usize),
}

struct Plant {
    world: World,
    /// Of the sender and the receiver.
    images: Vec<[Image; 2]>,
    /// The gateways' store. All of it has been confirmed.
    done: Vec<Message>,
    producers: u32,
}

impl Plant {
    fn new(seats: [usize; 2]) -> Plant {
        let settings = Settings { segment_bytes: 1 << 14, readers: vec![READER.to_owned()], ..Settings::default() };
        let mut world = World::new(1, seats, settings, 0);
        world.are_clients_away = true;
        let mut plant = Plant { world, images: Vec::new(), done: Vec::new(), producers: 0 };
        plant.operate();
        plant
    }

    fn save(&mut self) {
        self.producers += 1;
        let name = format!("desk-{}", self.producers);
        assert_eq!(machine::<Sender>(&mut self.world).handle_submit(&name, 1, &[b"open", b"shut"]), None);
        self.world.run_for(SECOND).unwrap();
    }

    fn back_up(&mut self) {
        fn image<E: Side>(world: &mut World) -> Image {
            E::of(world).hosts.iter().map(|host| [host.disk.snapshot(), host.anchor.snapshot()]).collect()
        }
        // The data folders take a moment to have the confirmations.
        self.world.run_for(2 * SECOND).unwrap();
        self.images.push([image::<Sender>(&mut self.world), image::<Receiver>(&mut self.world)]);
    }

    fn suffer(&mut self, [senders, receivers]: [Fate; 2]) -> bool {
        self.strike::<Sender>(senders);
        self.strike::<Receiver>(receivers);
        [&mut self.world.forward, &mut self.world.back].into_iter().for_each(|channel| channel.forget());
        self.operate()
    }

    fn strike<E: Side>(&mut self, fate: Fate) {
        for (seat, host) in E::of(&mut self.world).hosts.iter_mut().enumerate() {
            let image = |index: usize| self.images[index][E::END.index()][seat].each_ref().map(SimDisk::snapshot);
            host.kill();
            match fate {
                Fate::Restart => {}
                Fate::Folders(index) => [host.disk, _] = image(index),
                Fate::Whole(index) => [host.disk, host.anchor] = image(index),
                Fate::Anchors(index) => [_, host.anchor] = image(index),
            }
        }
    }

    /// Starts all machines, and gives whatever order the sender's status asks for. Says whether the stream goes on,
    /// which it does not from folders of two histories.
    fn operate(&mut self) -> bool {
        let world = &mut self.world;
        loop {
            world.start_all();
            let has_stopped = |world: &World| world.senders.report().is_some_and(|it| it.state == State::Stopped);
            world.run_until("a verdict", |world| world.is_healthy() || has_stopped(world)).unwrap();
            world.run_for(SECOND).unwrap();
            let Some(report) = world.senders.report() else { continue };
            let seat = leader::<Sender>(world);
            let (is_lone, host) = (world.senders.seats == 1, &mut world.senders.hosts[seat]);
            let endpoint = &mut host.process.as_mut().unwrap().endpoint;
            match (report.stop, report.refuses_plain_clients) {
                (None, false) => return true,
                (None, true) if is_lone => host.allow_plain_clients().unwrap(),
                (None, true) => drop(endpoint.allow_plain_clients()),
                (Some(Stop::Forked { .. }), _) => return false,
                (Some(_), _) if is_lone => host.overrule_stop(report.stop_id).unwrap(),
                (Some(_), _) => drop(endpoint.overrule(report.stop_id)),
            }
            world.run_for(SECOND).unwrap();
        }
    }

    fn stream(&mut self) -> Vec<Message> {
        let seat = leader::<Receiver>(&mut self.world);
        let process = self.world.receivers.hosts[seat].process.as_ref().unwrap();
        let (horizon, mut reader) = (process.endpoint.leader().unwrap().horizon(), process.store.reader(1, false));
        let batches =
            std::iter::from_fn(|| Some(reader.read(&horizon, usize::MAX).unwrap()).filter(|it| !it.is_empty()));
        batches.flatten().collect()
    }

    /// Where a standby without a store of its own begins.
    fn start(&mut self) -> Result<u64, ConfirmError> {
        let standby = Applicant { token: None, from_position: 1, done_through: Some(0), given_under: None };
        machine::<Receiver>(&mut self.world).appoint(READER, standby).map(|it| it.unwrap().from_position)
    }

    fn confirm(&mut self) {
        let mark = self.done.last().map(|it| Seen { position: it.position, digest: it.digest });
        machine::<Receiver>(&mut self.world).handle_confirm_after(READER, self.done.len() as u64, mark).unwrap();
        self.world.run_for(SECOND).unwrap();
    }

    fn reset(&mut self) {
        let receiver = machine::<Receiver>(&mut self.world);
        receiver.repeat_forgotten(READER).and_then(|_| receiver.reset_reader(READER)).unwrap();
        self.world.run_for(SECOND).unwrap();
    }

    /// Does what each refusal says. The gateway must then begin right after what its store has.
    fn await_gateway(&mut self) -> Result<(), String> {
        let stream = self.stream();
        let is_same = |(done, kept): &(&Message, &Message)| done.producer == kept.producer;
        let kept = self.done.iter().zip(&stream).take_while(is_same).count();
        if self.start() == Err(ConfirmError::RolledBack) {
            let named = self.world.senders.report().unwrap().rolled_back.iter().next().map(|it| it.first - 1);
            self.done.truncate(named.map_or(kept, |named| kept.min(named as usize)));
            self.reset();
        }
        if let Err(ConfirmError::Forgotten { .. }) = self.start() {
            if self.done.len() <= kept {
                self.confirm();
            }
            self.reset();
        }
        let (start, done) = (self.start(), self.done.len());
        let is_right = start == Ok(done as u64 + 1) && done <= kept;
        is_right.then_some(()).ok_or_else(|| format!("{start:?}, with {done} done, of which the stream has {kept}"))
    }

    fn work(&mut self) {
        self.save();
        self.done = self.stream();
        self.confirm();
    }
}

const SEATS: [[usize; 2]; 4] = [[1, 1], [3, 3], [1, 3], [3, 1]];

#[test]
fn a_gateway_gets_again_what_a_second_rollback_brings_back() {
    for seats in SEATS {
        let plant = &mut Plant::new(seats);
        for _ in 0..2 {
            plant.work();
            plant.back_up();
        }
        for image in [0, 1] {
            plant.work();
            plant.suffer([Fate::Folders(image); 2]);
            assert_eq!(plant.await_gateway(), Ok(()), "{seats:?}");
        }
        // The backup's confirmations do not come back with it either.
        plant.suffer([Fate::Folders(1); 2]);
        assert_eq!(plant.await_gateway(), Ok(()), "{seats:?}");
    }
}

#[test]
fn the_status_names_what_a_longer_backup_of_an_abandoned_history_replaces() {
    for seats in SEATS {
        let plant = &mut Plant::new(seats);
        for batches in [1, 5] {
            (0..batches).for_each(|_| plant.work());
            plant.back_up();
        }
        plant.suffer([Fate::Folders(0); 2]);
        assert_eq!(plant.await_gateway(), Ok(()), "{seats:?}");
        plant.work();
        plant.suffer([Fate::Folders(1); 2]);
        let named = plant.world.senders.report().unwrap().rolled_back;
        assert!(named.gaps_in(scree_log::Span::new(3, 4)).is_empty(), "{seats:?}: {named:?}");
        assert_eq!(plant.await_gateway(), Ok(()), "{seats:?}");
    }
}

fn play(seed: u64) -> Result<(), String> {
    let dice = &mut Dice::seed_from_u64(seed);
    let seats = SEATS[seed as usize % SEATS.len()];
    let (plant, mut story) = (&mut Plant::new(seats), format!("seed {seed}, {seats:?}:"));
    plant.await_gateway()?;
    for _ in 0..4 {
        for _ in 0..dice.random_range(1..3) {
            if dice.random_bool(0.3) {
                plant.save();
                story += " save";
            } else {
                plant.work();
                story += " work";
            }
            if plant.images.is_empty() || dice.random_bool(0.5) {
                story += &format!(" image{}", plant.images.len());
                plant.back_up();
            }
        }
        // Nothing can show that both ends have been restored whole.
        let whole = dice.random_range(0..3);
        let fates = [0, 1].map(|end| match dice.random_range(0..plant.images.len()) {
            image if end == whole => Fate::Whole(image),
            image if dice.random_bool(0.25) => Fate::Anchors(image),
            image if dice.random_bool(0.8) => Fate::Folders(image),
            _ => Fate::Restart,
        });
        story += &format!(" {fates:?}");
        if !plant.suffer(fates) {
            break;
        }
        plant.await_gateway().map_err(|error| format!("{story}: {error}"))?;
    }
    Ok(())
}

#[test]
fn no_series_of_restores_makes_a_gateway_skip_or_repeat() {
    // `GATEWAY_SEEDS=1000` plays more.
    let seeds = std::env::var("GATEWAY_SEEDS").map_or(48, |it| it.parse().unwrap());
    let failures: Vec<String> = (0..seeds).filter_map(|seed| play(seed).err()).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// The sender's old folders know neither the receiver's last session nor its last confirmations.
#[test]
fn a_rollback_beside_a_receiver_that_is_restored_whole_repeats_nothing_that_it_keeps() {
    for seats in SEATS {
        let plant = &mut Plant::new(seats);
        plant.work();
        plant.back_up();
        assert!(plant.suffer([Fate::Restart; 2]));
        plant.save();
        plant.back_up();
        plant.work();
        assert!(plant.suffer([Fate::Folders(0), Fate::Whole(1)]));
        assert_eq!(plant.await_gateway(), Ok(()), "{seats:?}");
    }
}

#[test]
fn a_receivers_folder_that_is_ahead_of_both_anchors_has_nothing_repeated() {
    let plant = &mut Plant::new([1, 1]);
    plant.work();
    plant.back_up();
    plant.work();
    assert!(plant.suffer([Fate::Folders(0); 2]) && plant.await_gateway().is_ok());
    plant.work();
    plant.back_up();
    plant.work();
    plant.back_up();
    assert!(plant.suffer([Fate::Whole(1), Fate::Anchors(1)]));
    assert_eq!(plant.await_gateway(), Ok(()));
}

#[test]
fn the_leave_for_plain_readers_outlasts_all_disks_of_a_group() {
    for keeps_anchors in [true, false] {
        let plant = &mut Plant::new([3, 3]);
        plant.work();
        plant.back_up();
        plant.work();
        assert!(plant.suffer([Fate::Folders(0); 2]) && plant.world.receivers.report().unwrap().refuses_plain_clients);
        let (seat, world) = (leader::<Receiver>(&mut plant.world), &mut plant.world);
        assert!(world.receivers.hosts[seat].process.as_mut().unwrap().endpoint.allow_plain_clients());
        world.run_for(3 * SECOND).unwrap();
        restore::<Receiver>(world, &[(); 3].map(|()| SimDisk::default()));
        if !keeps_anchors {
            lose_site::<Receiver>(world);
        }
        assert!(plant.operate() && !plant.world.receivers.report().unwrap().refuses_plain_clients, "{keeps_anchors}");
    }
}

//! The machines of one end, and the network between them. With a single seat it is a lone end.

use scree_base::{Instant, PublicKey};
use scree_group::{Member, Standing};
use scree_group_sim::{Frame, Millis, Network};
use scree_log::SimDisk;
use scree_stream::{Machine, OpenError, Report, Seated, Settings};

use crate::{Channel, Dice, Host, Keys, Parcel, Role};

pub struct End<E> {
    /// By seat. After those come the machines that were replaced, which may run on.
    pub hosts: Vec<Host<Seated<E>>>,
    pub seats: usize,
    pub network: Network,
    /// How often each machine has started.
    starts: Vec<u64>,
    public_keys: Vec<PublicKey>,
    /// In the order of their elections.
    elected: Vec<Leader>,
}

/// One process in one term. A client's call lasts no longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Leader {
    pub term: u64,
    pub host: usize,
    start: u64,
}

impl<E: Machine + Role> End<E> {
    /// The first seat gets the `founded` disk.
    pub fn new(founded: SimDisk, keys: &Keys) -> End<E> {
        let mut end = End {
            hosts: Vec::new(),
            seats: 0,
            network: Network::default(),
            starts: Vec::new(),
            public_keys: Vec::new(),
            elected: Vec::new(),
        };
        end.grow(keys);
        end.hosts[0].disk = founded;
        end
    }

    /// Adds an empty machine for each seat that lacks one.
    pub fn grow(&mut self, keys: &Keys) {
        self.seats = keys.roster(E::END).map_or(1, |roster| roster.seats.len());
        (self.hosts.len()..self.seats).for_each(|seat| self.add_host(keys, seat));
    }

    /// The old machine hears nothing of it, and gets the last index.
    pub fn replace(&mut self, keys: &Keys, seat: usize) {
        self.add_host(keys, seat);
        let last = self.hosts.len() - 1;
        self.hosts.swap(seat, last);
        self.public_keys.swap(seat, last);
        self.starts[seat] += 1;
        // Frames and cuts go by the index.
        self.network = Network::default();
    }

    /// All seats get the new charters. A lone process must restart to become a member.
    pub fn reload(&mut self, now: Instant, keys: &Keys) {
        for seat in 0..self.seats {
            self.hosts[seat].own_keys = Some(keys.of_seat(seat));
            self.hosts[seat].reload(keys, E::END);
            let roster = || keys.roster(E::END).expect("it is a group");
            if let Some(process) = &mut self.hosts[seat].process {
                process.endpoint.with_member(now, |member| member.handle_roster(roster()).expect("it is valid"));
            }
        }
    }

    pub fn start(&mut self, host: usize, keys: &Keys, settings: &Settings, dice: &mut Dice) -> Result<(), OpenError> {
        self.starts[host] += 1;
        self.hosts[host].start(keys, settings, dice)
    }

    /// Its peers see their connections close.
    pub fn kill(&mut self, now: Instant, host: usize) {
        self.hosts[host].kill();
        let key = self.public_keys[host];
        (0..self.hosts.len()).for_each(|peer| _ = self.with_member(now, peer, |member| member.handle_hangup(&key)));
    }

    /// These machines and the others fall silent to each other. Clients and the mesh still reach all.
    pub fn isolate(&mut self, side: &[usize]) {
        for other in (0..self.hosts.len()).filter(|host| !side.contains(host)) {
            self.network.cuts.extend(side.iter().flat_map(|&host| [(host, other), (other, host)]));
        }
    }

    pub fn with_member<T>(&mut self, now: Instant, host: usize, feed: impl FnOnce(&mut Member) -> T) -> Option<T> {
        self.hosts[host].running(now)?.endpoint.with_member(now, feed)
    }

    /// Corrupt relays bring all that the far end sends to every machine, and carry on all that any of them says.
    pub fn step(&mut self, now: Instant, arrivals: &[Parcel], out: &mut Channel, dice: &mut Dice) {
        while let Some(frame) = self.network.poll(millis(now)) {
            let (key, paused_until) = (self.public_keys[frame.from], self.hosts[frame.to].paused_until);
            if paused_until > now {
                self.network.deliver_at(millis(paused_until) + 1, frame);
            } else {
                // A replaced machine is a stranger.
                self.with_member(now, frame.to, |member| member.handle_frame(&key, &frame.bytes).ok());
            }
        }
        for (from, to) in self.network.crossings(millis(now)).into_iter().filter(|_| millis(now).is_multiple_of(250)) {
            let key = self.public_keys[from];
            self.with_member(now, to, |member| member.handle_part(&key));
        }
        for (from, host) in self.hosts.iter_mut().enumerate() {
            host.deliver(arrivals);
            host.step(now, out, dice);
            while let Some(transmit) = host.running(now).and_then(|process| process.endpoint.poll_transmit()) {
                let to = self.public_keys.iter().position(|key| *key == transmit.to).expect("it has been seated");
                self.network.send(millis(now), Frame { from, to, bytes: transmit.frame.join() }, dice);
            }
        }
        let new: Vec<Leader> =
            self.leaders().filter(|leader| !self.elected.iter().rev().any(|it| it == leader)).collect();
        self.elected.extend(new);
    }

    /// No other has been elected since.
    pub fn is_latest(&self, leader: Leader) -> bool {
        self.elected.last() == Some(&leader) && leader.host < self.seats
    }

    /// All that believe that they lead.
    pub fn leaders(&self) -> impl Iterator<Item = Leader> {
        let term = |host: usize| self.hosts[host].process.as_ref()?.endpoint.term();
        (0..self.hosts.len()).filter_map(move |host| Some(Leader { term: term(host)?, host, start: self.starts[host] }))
    }

    /// The machine that leads in the highest term.
    pub fn leader(&self) -> Option<usize> {
        self.leaders().max().map(|leader| leader.host)
    }

    pub fn machine(&mut self, host: usize) -> Option<&mut E> {
        self.hosts[host].process.as_mut()?.endpoint.leader_mut()
    }

    /// The leader's.
    pub fn report(&self) -> Option<Report> {
        self.hosts[self.leader()?].report()
    }

    pub fn member(&self, host: usize) -> Option<&Member> {
        self.hosts[host].process.as_ref()?.endpoint.member()
    }

    /// The leader's, which is 0 after a cold election.
    pub fn recovery_epoch(&self) -> Option<u32> {
        Some(self.member(self.leader()?)?.report().committed.granted)
    }

    pub fn are_all_current(&self) -> bool {
        self.seats == 1 || (0..self.seats).all(|seat| self.is_current(seat))
    }

    /// It has caught up, in a recovery epoch that the far end has granted.
    pub fn is_current(&self, seat: usize) -> bool {
        let report = self.member(seat).map(Member::report);
        report.is_some_and(|it| it.members[seat].standing == Standing::Current && it.committed.granted > 0)
    }

    fn add_host(&mut self, keys: &Keys, seat: usize) {
        let keys = keys.of_seat(seat);
        self.public_keys.push(keys.of(E::END).1.public().signing);
        self.starts.push(0);
        self.hosts.push(Host { own_keys: Some(keys), ..Host::new(SimDisk::default()) });
    }
}

fn millis(now: Instant) -> Millis {
    now.since_start().as_millis() as Millis
}

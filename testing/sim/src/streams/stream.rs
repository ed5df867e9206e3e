//! One stream: its two ends, and the clients that judge it apart from all others.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use scree_base::NodeId;
use scree_carrier::{Input, Port};
use scree_faults::Disk;
use scree_log::SimDisk;
use scree_stream::{MAIN, Receiver, Role, Sender, Settings, found, found_declared, verify_receipt, verify_receipt_of};

use super::group::Group;
use super::producers::Producers;
use super::readers::Readers;
use super::site::Turn;
use crate::{Boot, Score};

/// The same code for either end of a stream, whose groups differ in type.
macro_rules! at_end {
    ($node:expr, $stream:expr, $($binding:ident)+ => $code:expr) => {
        if $stream.settings.role_of($node) == scree_stream::Role::Sender {
            let Stream { sender: ref $($binding)+, .. } = *$stream;
            $code
        } else {
            let Stream { receiver: ref $($binding)+, .. } = *$stream;
            $code
        }
    };
}
pub(super) use at_end;

pub struct Stream {
    pub settings: Settings,
    port: Port,
    /// Otherwise it has no clients.
    is_founded: bool,
    pub sender: Group<Sender>,
    pub receiver: Group<Receiver>,
    pub producers: Producers,
    pub readers: Readers,
    /// What the mesh has brought in this turn.
    pub inputs: Vec<Input>,
}

impl Stream {
    pub fn new(settings: Settings, port: Port, is_founded: bool, rng: &mut impl Rng) -> Stream {
        let [sender, receiver] = [SimDisk::default(), SimDisk::default()];
        let disks = [&sender, &receiver].map(|disk| Arc::new(disk.clone()) as _);
        let founded = match &settings.declaration {
            _ if !is_founded => Ok(()),
            Some(declaration) => found_declared(disks, declaration),
            None => found(disks, rng.random()),
        };
        founded.expect("the disks are new");
        Stream {
            sender: Group::new(settings.site_of(Role::Sender), sender),
            receiver: Group::new(settings.site_of(Role::Receiver), receiver),
            producers: Producers::new(settings.window_messages),
            readers: Readers::default(),
            inputs: Vec::new(),
            settings,
            port,
            is_founded,
        }
    }

    pub fn name(&self) -> &str {
        self.settings.declaration.as_ref().map_or(MAIN, |declaration| &declaration.name)
    }

    pub fn start(&mut self, boot: &Boot, disk: Disk, seed: [u8; 32]) {
        let (node, settings) = (boot.charter.node, self.settings.clone());
        match settings.role_of(node) {
            Role::Sender => self.sender.site(node).start(boot, disk, settings, seed, Sender::open),
            Role::Receiver => self.receiver.site(node).start(boot, disk, settings, seed, Receiver::open),
        }
    }

    pub fn tend(&mut self, turn: &mut Turn, score: &mut Score, rng: &mut impl Rng) {
        let (Turn { member, now, .. }, inputs) = (&*turn, std::mem::take(&mut self.inputs));
        let (member, now, port) = (*member, *now, self.port);
        at_end!(member, self, mut group => group.take_inputs(turn, inputs, score));
        let outcome = match self.settings.role_of(member) {
            _ if !self.is_founded => Ok(()),
            Role::Sender => self.produce(member, now, score).and_then(|()| self.check_receipt()),
            Role::Receiver => self.read(member, now, score),
        };
        if let Err(violation) = outcome {
            score.note_violation(now, format!("in {}, {violation}", self.name()));
        }
        at_end!(member, self, mut group => group.give_outputs(turn, port, rng));
    }

    pub fn wake_at(&self, node: NodeId) -> Option<Duration> {
        let retry_at = self.producers.retry_at.filter(|_| node == self.sender.leader());
        at_end!(node, self, group => group.running(node)?.wake_at).into_iter().chain(retry_at).min()
    }

    fn produce(&mut self, member: NodeId, now: Duration, score: &mut Score) -> Result<(), String> {
        self.producers.retry_at.take_if(|at| *at <= now && member == self.sender.leader());
        let Some(service) = self.sender.serve(member) else { return Ok(()) };
        if service.is_new {
            self.producers.reconnect();
        }
        self.producers.call(now, service.machine, score)
    }

    /// The trial checks those of `main`.
    fn check_receipt(&mut self) -> Result<(), String> {
        let Some((bytes, declaration)) = self.producers.tally.receipt.take().zip(self.settings.declaration.as_ref())
        else {
            return Ok(());
        };
        let root = declaration.signer();
        verify_receipt_of(&declaration.name, &bytes, root).map_err(|error| format!("a receipt fails: {error}"))?;
        verify_receipt(&bytes, root).err().map(drop).ok_or_else(|| "a receipt passes for main's".to_owned())
    }

    fn read(&mut self, member: NodeId, now: Duration, score: &mut Score) -> Result<(), String> {
        let Some(service) = self.receiver.serve(member) else { return Ok(()) };
        if service.is_new {
            self.readers.reconnect(service.store);
        }
        self.readers.read(now, &service.machine.horizon(), &self.producers, score)
    }
}

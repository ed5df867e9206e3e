//! The loop that feeds a machine, and the handle by which other threads reach it.

use std::io;
use std::sync::mpsc;
use std::task::Waker;

use scree_base::{Charter, Instant, SecretKey, Verified};
use scree_mesh::{Machine, Output};

use crate::runtime::held::Held;
use crate::runtime::network::Transport;
use crate::{Identity, Network};

pub struct EventLoop<M, N: Network> {
    machine: M,
    links: N::Links,
    clock: Clock,
    commands: mpsc::Receiver<Command<M>>,
    handle: Handle<M>,
    is_released: bool,
    is_stopped: bool,
}

impl<M: Machine, N: Network> EventLoop<M, N> {
    pub fn new(machine: M, network: N, identity: Identity) -> EventLoop<M, N> {
        let (sender, commands) = mpsc::channel();
        let links = network.into_links(identity, machine.connection_bytes_max());
        let handle = Handle { commands: sender, waker: links.waker() };
        EventLoop { machine, links, clock: Clock::start(), commands, handle, is_released: false, is_stopped: false }
    }

    pub fn handle(&self) -> Handle<M> {
        self.handle.clone()
    }

    pub fn clock(&self) -> Clock {
        self.clock
    }

    /// Until [`Handle::release`] the machine takes only calls and reloads, and to its neighbours seems paused. The
    /// connections are read all the while, so that no caller can block what else comes to their port.
    pub fn hold(&mut self) -> io::Result<()> {
        let mut held = Held::default();
        self.obey(self.clock.now());
        while !self.is_released && !self.is_stopped {
            let (woken, mut greedy) = (self.links.wait(None)?, Vec::new());
            self.links.receive(woken, |_, input| greedy.extend(held.push(input)));
            greedy.into_iter().for_each(|connection| self.links.handle_output(woken, Output::Close(connection)));
            self.links.flush();
            self.obey(self.clock.now());
        }
        held.into_inputs().for_each(|input| self.machine.handle_input(self.clock.now(), input));
        Ok(())
    }

    /// Runs until [`Handle::stop`]. Each turn, `tend` sees the machine between its inputs and its outputs. It must not
    /// block.
    pub fn run(mut self, mut tend: impl FnMut(&mut M, Instant)) -> io::Result<()> {
        while !self.is_stopped {
            self.transmit(&mut tend);
            self.receive()?;
            self.obey(self.clock.now());
        }
        Ok(())
    }

    fn transmit(&mut self, tend: &mut impl FnMut(&mut M, Instant)) {
        let real_now = std::time::Instant::now();
        let now = self.clock.reading(real_now);
        tend(&mut self.machine, now);
        while let Some(output) = self.machine.poll_output(now) {
            self.links.handle_output(real_now, output);
        }
        self.links.pass_fronts(|from, front| self.machine.foresee(now, from, front));
        self.links.flush();
    }

    /// Timeouts are judged by the time of waking, so a pause of this process in mid-turn is not taken for silence.
    fn receive(&mut self) -> io::Result<()> {
        let woken = self.links.wait(self.machine.poll_timeout().and_then(|deadline| self.clock.real(deadline)))?;
        let now = self.clock.reading(woken);
        self.links.receive(woken, |at, input| self.machine.handle_late_input(now, self.clock.reading(at), input));
        if self.machine.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.machine.handle_timeout(now);
        }
        Ok(())
    }

    fn obey(&mut self, now: Instant) {
        for command in self.commands.try_iter() {
            match command {
                Command::Call(call) => call(&mut self.machine, now),
                Command::Reload(identity, call) => {
                    self.links.reload(*identity);
                    call(&mut self.machine, now);
                }
                Command::Release(is_ready) => self.is_released |= is_ready(&self.machine),
                Command::Stop => {
                    self.is_stopped = true;
                    break;
                }
            }
        }
    }
}

/// Reaches a loop from any thread. Once the loop has ended, it does nothing.
pub struct Handle<M> {
    commands: mpsc::Sender<Command<M>>,
    waker: Waker,
}

type Call<M> = Box<dyn FnOnce(&mut M, Instant) + Send>;

enum Command<M> {
    Call(Call<M>),
    Reload(Box<Identity>, Call<M>),
    Release(Box<dyn FnOnce(&M) -> bool + Send>),
    Stop,
}

impl<M> Handle<M> {
    /// Calls run on the loop's thread, in order. Their queue has no bound of its own.
    pub fn call(&self, call: impl FnOnce(&mut M, Instant) + Send + 'static) {
        self.command(Command::Call(Box::new(call)));
    }

    /// Gives the connections and, by `reload`, the machine a new identity in one step.
    pub fn reload(
        &self,
        identity: Identity,
        reload: impl FnOnce(&mut M, Instant, Verified<Charter>, SecretKey) + Send + 'static,
    ) {
        let (charter, key) = (identity.charter.clone(), identity.key.clone());
        self.command(Command::Reload(identity.into(), Box::new(|machine, now| reload(machine, now, charter, key))));
    }

    /// Ends [`EventLoop::hold`] if the machine `is_ready`, once it has had all earlier calls and reloads.
    pub fn release(&self, is_ready: impl FnOnce(&M) -> bool + Send + 'static) {
        self.command(Command::Release(Box::new(is_ready)));
    }

    pub fn stop(&self) {
        self.command(Command::Stop);
    }

    fn command(&self, command: Command<M>) {
        if self.commands.send(command).is_ok() {
            self.waker.wake_by_ref();
        }
    }
}

impl<M> Clone for Handle<M> {
    fn clone(&self) -> Handle<M> {
        Handle { commands: self.commands.clone(), waker: self.waker.clone() }
    }
}

/// The machine's time, which starts with the clock.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start: std::time::Instant,
}

impl Clock {
    pub fn start() -> Clock {
        Clock { start: std::time::Instant::now() }
    }

    pub fn now(self) -> Instant {
        self.reading(std::time::Instant::now())
    }

    /// `None` if it is too far off for the system's clock.
    pub fn real(self, reading: Instant) -> Option<std::time::Instant> {
        self.start.checked_add(reading.since_start())
    }

    fn reading(self, real: std::time::Instant) -> Instant {
        Instant::START + (real - self.start)
    }
}

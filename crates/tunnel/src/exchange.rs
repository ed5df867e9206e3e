//! All connections of a tunnel, and the order in which they are served.
//!
//! Towards the far site, sockets are read in the order of their news. If the line is busy, commands and callers keep
//! that order among themselves, and transfers take turns. From the far site, parts take effect in the stream's order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::pending;
use std::io;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tokio::sync::Semaphore;

use crate::budget::Share;
use crate::clock::Time;
use crate::connection::Connection;
use crate::dialler::Dialler;
use crate::entrance::Caller;
use crate::frame::{ConnectionId, Part};
use crate::limits::{COMMAND_BYTES_MAX, CONNECTIONS_MAX, PIECE_COST, UNWRITTEN_BYTES_MAX, order_wait_max};
use crate::link::Link;
use crate::outflow::{Piece, check_age};
use crate::poller::Poller;
use crate::socket::Socket;
use crate::window::{Pool, Window};

pub struct Exchange<'a> {
    pub link: Link<'a>,
    dialler: Option<Dialler>,
    poller: Poller,
    connections: BTreeMap<ConnectionId, Connection>,
    /// They wait for the far tunnel, or for a connection that is ending.
    callers: VecDeque<Caller>,
    /// Those that wait for their turn.
    transfers: VecDeque<ConnectionId>,
    /// Parts that wait for an earlier opening, each with when it came and a time before what it tells of.
    arrivals: VecDeque<(Time, ConnectionId, Time, Part)>,
    /// Those that may owe a credit.
    written: BTreeSet<ConnectionId>,
    pool: Pool,
    unwritten: Arc<Semaphore>,
}

impl<'a> Exchange<'a> {
    pub fn new(link: Link<'a>, dialler: Option<Dialler>) -> io::Result<Exchange<'a>> {
        Ok(Exchange {
            link,
            dialler,
            poller: Poller::new()?,
            connections: BTreeMap::new(),
            callers: VecDeque::new(),
            transfers: VecDeque::new(),
            arrivals: VecDeque::new(),
            written: BTreeSet::new(),
            pool: Pool::default(),
            unwritten: Semaphore::new(UNWRITTEN_BYTES_MAX).into(),
        })
    }

    pub fn is_idle(&self) -> bool {
        self.connections.is_empty()
    }

    pub fn has_slow_reader(&self) -> bool {
        self.connections.values().any(Connection::is_pushed_back)
    }

    /// Further ones stay in the kernel's queue.
    pub fn takes_callers(&self) -> bool {
        self.callers.len() < CONNECTIONS_MAX
    }

    pub fn handle_caller(&mut self, caller: Caller) {
        self.callers.push_back(caller);
    }

    pub fn handle_part(&mut self, id: ConnectionId, since: Time, part: Part) {
        self.arrivals.push_back((Time::now(), id, since, part));
    }

    /// Waits until a socket has news or the target has answered. Cancelling it loses nothing.
    pub async fn wait(&mut self) {
        let dialled = async {
            match &mut self.dialler {
                Some(dialler) => dialler.next().await,
                None => pending().await,
            }
        };
        tokio::select! {
            () = self.poller.ready() => {}
            (id, socket) = dialled => self.handle_answer(id, socket),
        }
    }

    /// Does all that can be done now. It follows every other call.
    pub fn serve(&mut self) {
        while let Some((_, id, since, part)) = self.next_arrival() {
            self.apply(id, since, part);
        }
        while let Some(id) = self.link.advance() {
            if self.link.lined_up_cost(id) == 0 {
                self.attend(id);
            }
        }
        // A caller comes after all that was written before its call.
        self.poller.news().into_iter().for_each(|id| self.attend(id));
        self.admit_callers();
        self.take_turns();
        for id in std::mem::take(&mut self.written) {
            self.with(id, Connection::give_credit);
        }
    }

    pub fn reset_all(&mut self, reason: &str) {
        self.arrivals.clear();
        Vec::from_iter(self.connections.keys().copied()).into_iter().for_each(|id| self.reset(id, anyhow!("{reason}")));
    }

    /// Once in each [`LOOK_GAP`](crate::limits::LOOK_GAP).
    pub fn look(&mut self) {
        let max_delay = self.link.max_delay();
        for id in self.link.overdue() {
            self.reset(id, anyhow!("it has waited for the line for longer than {max_delay:?}"));
        }
        let ids = Vec::from_iter(self.connections.keys().copied());
        for &id in &ids {
            let is_queued = self.transfers.contains(&id);
            self.try_with(id, |connection, link| connection.look(link, is_queued));
        }
        for id in ids {
            // The news goes first, since this round knows no order.
            self.poller.news().into_iter().chain([id]).for_each(|id| self.attend(id));
        }
        while self.callers.pop_front_if(|caller| caller.since.elapsed() > max_delay).is_some() {
            match self.link.peer {
                None => tracing::warn!("a connection is reset: no tunnel of this name has answered from the far site"),
                Some(_) => tracing::warn!("a connection is reset: it could not be opened within {max_delay:?}"),
            }
        }
    }

    fn next_arrival(&mut self) -> Option<(Time, ConnectionId, Time, Part)> {
        let is_dialling = self.dialler.as_ref().is_some_and(Dialler::is_busy);
        let wait_max = order_wait_max(self.link.max_delay());
        self.arrivals.pop_front_if(|(came_at, ..)| !is_dialling || came_at.elapsed() >= wait_max)
    }

    fn apply(&mut self, id: ConnectionId, since: Time, part: Part) {
        if matches!(part, Part::Open) && !self.connections.contains_key(&id) {
            return self.dial(id, since).unwrap_or_else(|refusal| self.reset(id, refusal));
        }
        if matches!(part, Part::Reset) {
            return self.remove(id).map_or((), |_| tracing::warn!("a connection is reset: the far side has reset it"));
        }
        match part {
            Part::Credit(credit) => self.with(id, |connection, _| connection.handle_credit(credit)),
            Part::Gone => self.with(id, |connection, _| connection.handle_gone()),
            Part::Closed => self.with(id, |connection, _| connection.handle_closed()),
            part => {
                let piece = self.piece_of(part, since);
                self.try_with(id, |connection, _| connection.handle_piece(piece?))
            }
        };
        self.attend(id);
    }

    fn piece_of(&self, part: Part, since: Time) -> Result<Piece> {
        let is_first_urgent = matches!(part, Part::Urgent(_));
        let bytes = match part {
            Part::End => Vec::new(),
            Part::Bytes(bytes) | Part::Urgent(bytes) if !bytes.is_empty() => bytes,
            _ => bail!("the far tunnel has broken the protocol"),
        };
        check_age(since.elapsed(), self.link.max_delay())?;
        let memory = self.unwritten.clone().try_acquire_many_owned((bytes.len() + PIECE_COST) as u32);
        Ok(Piece { bytes, is_first_urgent, since, _memory: memory.context("the far tunnel has overrun its windows")? })
    }

    fn dial(&mut self, id: ConnectionId, since: Time) -> Result<()> {
        let max_delay = self.link.max_delay();
        check_age(since.elapsed(), max_delay)?;
        ensure!(self.connections.len() < 2 * CONNECTIONS_MAX, "this tunnel opens no more");
        self.dialler.as_mut().context("this tunnel does not connect")?.push(id, since + max_delay);
        self.connections.insert(id, Connection::dialling(id, since, Window::new(self.pool.clone(), max_delay)));
        Ok(())
    }

    fn handle_answer(&mut self, id: ConnectionId, socket: Result<Socket>) {
        let socket = socket.and_then(|socket| Ok(self.poller.watch(&socket, id).map(|()| socket)?));
        self.try_with(id, |connection, link| socket.map(|socket| connection.handle_answer(socket, link)));
        self.attend(id);
    }

    fn admit_callers(&mut self) {
        while !self.callers.is_empty() && self.link.peer.is_some() {
            if self.connections.len() >= CONNECTIONS_MAX {
                if self.connections.values().any(Connection::is_ending) {
                    return;
                }
                self.callers.pop_front();
                tracing::warn!("a connection is reset: there are {CONNECTIONS_MAX} already");
                continue;
            }
            let (Caller { socket, since }, id) = (self.callers.pop_front().expect("one waits"), rand::random());
            if let Err(error) = self.poller.watch(&socket, id) {
                tracing::warn!("a connection is reset: {error}");
                continue;
            }
            let window = Window::new(self.pool.clone(), self.link.max_delay());
            self.connections.insert(id, Connection::accepted(id, socket, since, window));
            self.link.send_part(Share::Commands, id, since.elapsed(), Part::Open);
            self.attend(id);
        }
    }

    /// Writes to the program, and sends or queues what it has written.
    fn attend(&mut self, id: ConnectionId) {
        self.try_with(id, Connection::write);
        self.written.insert(id);
        if !self.transfers.contains(&id) {
            self.read(id, false);
        }
        self.with(id, Connection::settle);
    }

    fn take_turns(&mut self) {
        while self.link.has_room(Share::Transfers)
            && let Some(id) = self.transfers.pop_front()
        {
            self.read(id, true);
            self.with(id, Connection::settle);
        }
    }

    /// Takes a command at once. Of a transfer it sends a piece if that has its turn, and more while no other waits.
    fn read(&mut self, id: ConnectionId, mut has_turn: bool) {
        let mut is_transfer = has_turn;
        while let Some(waiting_bytes) = self.with(id, Connection::offer).flatten() {
            let lined_up = self.link.lined_up_cost(id);
            is_transfer |= lined_up + waiting_bytes > COMMAND_BYTES_MAX;
            let is_due =
                std::mem::take(&mut has_turn) || self.transfers.is_empty() && self.link.has_room(Share::Transfers);
            if is_transfer && (lined_up > 0 || !is_due) {
                // One that has commands waiting is attended to when those have left.
                self.transfers.extend((lined_up == 0).then_some(id));
                self.link.note_transfer(id);
                return self.connections.get_mut(&id).into_iter().for_each(Connection::note_queued);
            }
            let share = if is_transfer { Share::Transfers } else { Share::Commands };
            let bytes_max = self.link.turn_bytes(self.transfers.len() + 1).min(waiting_bytes);
            self.try_with(id, |connection, link| connection.send(link, share, bytes_max));
        }
    }

    fn with<T>(&mut self, id: ConnectionId, step: impl FnOnce(&mut Connection, &mut Link) -> T) -> Option<T> {
        self.try_with(id, |connection, link| Ok(step(connection, link)))
    }

    /// Resets the connection if the step fails, and forgets it once it is finished.
    fn try_with<T>(
        &mut self,
        id: ConnectionId,
        step: impl FnOnce(&mut Connection, &mut Link) -> Result<T>,
    ) -> Option<T> {
        let connection = self.connections.get_mut(&id)?;
        let outcome = step(connection, &mut self.link);
        if outcome.is_ok() && connection.is_finished() && self.link.lined_up_cost(id) == 0 {
            self.remove(id);
        }
        outcome.map_err(|reason| self.reset(id, reason)).ok()
    }

    fn reset(&mut self, id: ConnectionId, reason: anyhow::Error) {
        tracing::warn!("a connection is reset: {reason:#}");
        if self.link.withdraw(id) {
            self.link.tell(id, Part::Reset);
        }
        self.remove(id);
    }

    fn remove(&mut self, id: ConnectionId) -> Option<Connection> {
        self.dialler.iter_mut().for_each(|dialler| dialler.cancel(id));
        self.transfers.retain(|queued| *queued != id);
        self.link.withdraw(id);
        self.connections.remove(&id)
    }
}

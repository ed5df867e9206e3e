//! Finds the far tunnel, and hands its frames to their connections. It never waits for a program.
//!
//! A run of the far tunnel becomes the peer by a greeting that names this run, and so cannot be from before it.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{self, StreamExt};
use scree_api::Reader;
use scree_api::v1::{Mark, Message};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};
use tonic::Status;

use crate::clock::Time;
use crate::connection::{self, Handle, Origin};
use crate::frame::{Body, ConnectionId, Frame, Part, Run};
use crate::limits::{BUSY_GREETING_GAP, CONNECTIONS_MAX, IDLE_GREETING_GAP, PIECE_COST, UNWRITTEN_BYTES_MAX};
use crate::link::{Link, Peer};
use crate::socket::Entrance;
use crate::window::Pool;

pub enum Side {
    Listen(Entrance),
    Connect(Arc<str>),
}

pub struct Switchboard {
    link: Arc<Link>,
    /// The far tunnel's producers have names that begin so. A site's rights go by those.
    far_prefix: String,
    max_delay: Duration,
    target: Option<Arc<str>>,
    peer: Option<Arc<Peer>>,
    /// `None` if the next greeting is due.
    greeted_at: Option<Time>,
    /// Those that have called before there was a peer.
    early: Vec<(TcpStream, Time)>,
    connections: BTreeMap<ConnectionId, Handle>,
    tasks: JoinSet<ConnectionId>,
    pool: Pool,
    unwritten: Arc<Semaphore>,
}

impl Switchboard {
    pub fn new(link: Arc<Link>, far_prefix: String, max_delay: Duration) -> Switchboard {
        Switchboard {
            link,
            far_prefix,
            max_delay,
            target: None,
            peer: None,
            greeted_at: None,
            early: Vec::new(),
            connections: BTreeMap::new(),
            tasks: JoinSet::new(),
            pool: Pool::default(),
            unwritten: Semaphore::new(UNWRITTEN_BYTES_MAX).into(),
        }
    }

    /// Until the stream cannot be read on. `progress` gets the mark of all that it has dealt with.
    pub async fn run(mut self, side: Side, mut reader: Reader, progress: watch::Sender<Mark>) -> Status {
        let entrance;
        (entrance, self.target) = match side {
            Side::Listen(entrance) => (Some(entrance), None),
            Side::Connect(target) => (None, Some(target)),
        };
        let accept = |mut entrance: Entrance| async { Some((entrance.next().await, entrance)) };
        let mut callers = pin!(stream::iter(entrance).flat_map(|it| stream::unfold(it, accept)).fuse());
        let mut ticks = interval(BUSY_GREETING_GAP);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                batch = reader.next_batch() => {
                    let messages = match batch {
                        Ok(messages) => messages.unwrap_or_default(),
                        Err(status) => return status,
                    };
                    for message in &messages {
                        self.handle_message(message).await;
                    }
                    messages.last().and_then(Message::mark).map(|mark| progress.send(mark));
                }
                Some((socket, since)) = callers.next() => self.handle_caller(socket, since),
                Some(id) = self.tasks.join_next() => drop(self.connections.remove(&id.expect("no connection panics"))),
                _ = ticks.tick() => self.handle_tick().await,
            }
        }
    }

    async fn handle_tick(&mut self) {
        for _ in self.early.extract_if(.., |(_, since)| since.elapsed() > self.max_delay) {
            tracing::warn!("a connection is reset: no tunnel of this name has answered from the far site");
        }
        if !self.tasks.is_empty() || self.greeted_at.is_none_or(|time| time.elapsed() >= IDLE_GREETING_GAP) {
            self.greet(self.peer.as_ref().map(|peer| peer.run)).await;
        }
    }

    fn handle_caller(&mut self, socket: TcpStream, since: Time) {
        match self.peer.clone() {
            _ if self.tasks.len() + self.early.len() >= CONNECTIONS_MAX => {
                tracing::warn!("a connection is reset: there are {CONNECTIONS_MAX} already");
            }
            Some(peer) => self.open(rand::random(), Origin::Accepted(socket, since), peer),
            None => self.early.push((socket, since)),
        }
    }

    async fn handle_message(&mut self, message: &Message) {
        if !message.producer.starts_with(&self.far_prefix) {
            return;
        }
        let Some(frame) = Frame::decode(&message.payload) else {
            tracing::warn!(message.position, "the far tunnel cannot be understood, and may be of another version");
            return self.reset_all("it may have missed some bytes");
        };
        let peer = self.peer.clone().filter(|peer| peer.run == frame.from);
        peer.iter().for_each(|peer| peer.note_heard(frame.sent_at));
        match (frame.to == Some(self.link.run), peer, &frame.body) {
            (false, None, Body::Greeting { .. }) => self.greet(Some(frame.from)).await,
            // It has taken another for this one. An answer at once would never end if that other is alive.
            (false, Some(_), _) => self.greeted_at = None,
            (true, None, &Body::Greeting { max_delay_ms }) => {
                let max_delay = self.max_delay.min(Duration::from_millis(max_delay_ms.into()));
                self.adopt(Peer::new(self.link.clone(), &frame, max_delay)).await;
            }
            (true, None, &Body::Part { connection, since, part: Part::Open }) => {
                self.link.send(Some(frame.from), Body::Part { connection, since, part: Part::Reset }).await;
            }
            (true, Some(peer), _) => {
                if let Body::Part { connection, since, part } = frame.body {
                    self.handle_part(peer, connection, since.elapsed(), part).await;
                }
            }
            (_, None, Body::Part { .. }) => {}
        }
    }

    async fn adopt(&mut self, peer: Arc<Peer>) {
        tracing::info!("the far tunnel has answered");
        self.reset_all("the far tunnel has restarted, or there are two of its name");
        self.greet(Some(peer.run)).await;
        self.peer = Some(peer);
        std::mem::take(&mut self.early).into_iter().for_each(|(socket, since)| self.handle_caller(socket, since));
    }

    async fn handle_part(&mut self, peer: Arc<Peer>, id: ConnectionId, age: Duration, part: Part) {
        let late = || format!("it was held up for {:.1} s, and the limit is {:?}", age.as_secs_f32(), peer.max_delay);
        let outcome = match (part, self.connections.get(&id)) {
            (Part::Open, None) => {
                let refusal = match self.target.clone() {
                    Some(_) if age > peer.max_delay => late(),
                    Some(target) if self.tasks.len() < 2 * CONNECTIONS_MAX => {
                        return self.open(id, Origin::Target(target), peer);
                    }
                    _ => "this tunnel opens no more".to_owned(),
                };
                tracing::warn!("a connection is refused: {refusal}");
                return peer.send(id, Time::now(), Part::Reset).await;
            }
            (_, None) => return,
            (Part::Reset, _) => Err("the far side has reset it".to_owned()),
            _ if age > peer.max_delay => Err(late()),
            (Part::Credit(credit), Some(handle)) => {
                return handle.window.send_modify(|window| window.note_credit(Time::now(), credit as usize));
            }
            (Part::End, Some(handle)) => self.pass(handle, Vec::new()),
            (Part::Bytes(bytes), Some(handle)) if !bytes.is_empty() => self.pass(handle, bytes),
            (Part::Open | Part::Bytes(_), _) => Err("the far tunnel has broken the protocol".to_owned()),
        };
        if let Err(reason) = outcome {
            self.connections.remove(&id).map(|handle| handle.reset.send(reason));
        }
    }

    fn pass(&self, handle: &Handle, bytes: Vec<u8>) -> Result<(), String> {
        let room = self.unwritten.clone().try_acquire_many_owned((bytes.len() + PIECE_COST) as u32);
        let room = room.map_err(|_| "the far tunnel has overrun its windows")?;
        Ok(handle.pieces.send((bytes, room)).map_err(|_| "bytes have come after its end")?)
    }

    fn open(&mut self, id: ConnectionId, origin: Origin, peer: Arc<Peer>) {
        let (handle, task) = connection::open(id, origin, peer, self.pool.clone());
        self.connections.insert(id, handle);
        self.tasks.spawn(task);
    }

    fn reset_all(&mut self, reason: &str) {
        std::mem::take(&mut self.connections).into_values().for_each(|it| _ = it.reset.send(reason.to_owned()));
    }

    async fn greet(&mut self, to: Option<Run>) {
        self.greeted_at = Some(Time::now());
        self.link.send(to, Body::Greeting { max_delay_ms: self.max_delay.as_millis() as u32 }).await;
    }
}

//! Runs each stream's Kafka front end behind a listener of its own, and lets it in at the API with each client's rights.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use scree_kafka::{
    API_REQUEST_BYTES_MAX, Caller, Extent, FrontEnd, Host, MEMORY_BYTES_MAX, Room, SPARE_BYTES, Seat, Settings,
};
use scree_node::{Config, KafkaConfig};
use scree_stream::{ConfirmError, Place, Revision, Revisions};
use tokio::io::DuplexStream;
use tokio::sync::{mpsc, oneshot, watch};

use super::access::{Access, Client, GuardedListener, Guests, Handles, Holder, Lease, Quota, Right, Rights, Threads};
use super::driver::{Driver, Role};
use super::service::{self, Budget};
use crate::receiving::readers;
use crate::site::peers::{Gossip, Peers};
use crate::stream::{Site, Stream};

/// So that one client's large batch, while it is decompressed, does not hold up all the others.
const THREADS: usize = 2;

pub struct Kafka {
    /// Empty for `main`.
    stream: String,
    front_end: Arc<FrontEnd>,
    crowding: Crowding,
}

/// When a newcomer was last turned away.
pub type Crowding = Arc<Mutex<Option<Instant>>>;

/// What all of a site's front ends share.
#[derive(Clone)]
pub struct Gate {
    pub listener: (Option<Arc<Access>>, Guests),
    /// Once the API listens.
    pub api: watch::Receiver<Option<mpsc::Sender<Client>>>,
    pub budget: Arc<Budget>,
}

/// It is taken before the stream is opened.
pub struct Port {
    threads: Threads,
    front_end: oneshot::Sender<Kafka>,
}

struct Endpoint<R> {
    driver: Arc<Driver<R>>,
    peers: Option<Arc<Peers>>,
}

struct Visitor {
    from: SocketAddr,
    rights: Rights,
    holder: Holder,
    /// The front end's share of the `budget`. What it holds is paid for out of both.
    memory: Quota,
    /// Unless it is `main`.
    stream: Option<Holder>,
    budget: Arc<Budget>,
    crowding: Crowding,
    api: mpsc::Sender<Client>,
}

impl Kafka {
    /// `None` unless the stream's config asks for it. A site that receives the stream has its `readers`.
    pub fn open(site: &Site, stream: &Stream<impl Role>, readers: Option<&readers::Service>) -> Result<Option<Kafka>> {
        let (endpoint, driver, disk) = (site.config.endpoint()?, &stream.driver, stream.lasting_disk.clone());
        let Some(kafka) = &endpoint.kafka else { return Ok(None) };
        let host = Arc::new(Endpoint { driver: driver.clone(), peers: site.peers.clone() });
        // A published growth leaves the config behind, and must not keep the stream from starting.
        if let Err(error) = kafka.check_members(host.seat().members) {
            tracing::error!("{error}; Kafka's clients are not served here while a missing one leads");
        }
        let name = endpoint.stream.declaration.as_ref().map(|it| it.name.clone());
        let settings = Settings {
            topic: kafka.topic.clone().or(name.clone()).unwrap_or_else(KafkaConfig::usual_topic),
            stream: name.clone().unwrap_or_default(),
            brokers: kafka.hosts_and_ports()?,
            allow_non_idempotent: kafka.allow_non_idempotent,
            readers: endpoint.stream.readers.iter().cloned().collect(),
        };
        let front_end = Arc::new(match readers {
            None => {
                FrontEnd::at_sender(settings, host, disk).context("cannot read which Kafka producers have failed")?
            }
            Some(service) => {
                let front_end =
                    FrontEnd::at_receiver(settings, host, disk).context("cannot read the consumer groups' offsets")?;
                // Kafka's clients give a search by time only so long. Nothing may fail once its thread has the log.
                service.timeline().context("cannot start the index of times")?;
                front_end
            }
        });
        if let Some(coordinator) = front_end.coordinator().cloned() {
            driver.inspect(|role, _| role.on_revision(Box::new(move || coordinator.wake())));
        }
        Ok(Some(Kafka { stream: name.unwrap_or_default(), front_end, crowding: Crowding::default() }))
    }

    pub fn front_end(&self) -> Arc<FrontEnd> {
        self.front_end.clone()
    }

    pub fn crowding(&self) -> Crowding {
        self.crowding.clone()
    }
}

impl Gate {
    /// `None` unless the stream's config asks for it.
    pub fn listen(&self, config: &Config) -> Result<Option<Port>> {
        let Some(KafkaConfig { listen, .. }) = config.endpoint()?.kafka else { return Ok(None) };
        let (Gate { listener, mut api, budget }, (front_end, opened)) = (self.clone(), oneshot::channel());
        let threads = service::start(listen, ("Kafka clients", THREADS), listener, |listener| async move {
            let api = api.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
            if let Some((api, kafka)) = api.zip(opened.await.ok()) {
                serve(listener, kafka, api, budget).await;
            }
        })?;
        Ok(Some(Port { threads, front_end }))
    }
}

impl Port {
    /// For as long as the process runs.
    pub fn serve(self, kafka: Kafka) -> Handles {
        for thread in self.threads.handles().0.iter().filter(|_| !kafka.stream.is_empty()) {
            let stream = kafka.stream.clone();
            thread.spawn(async { scree_node::process::dedicate_thread(stream) });
        }
        self.front_end.send(kafka).ok();
        Box::leak(Box::new(self.threads)).handles()
    }
}

async fn serve(
    mut listener: GuardedListener,
    Kafka { stream, front_end, crowding }: Kafka,
    api: mpsc::Sender<Client>,
    budget: Arc<Budget>,
) {
    tokio::spawn(front_end.clone().run());
    let memory = Quota::new(MEMORY_BYTES_MAX);
    loop {
        let client = listener.next().await;
        let (from, rights, holder) = (client.from, client.rights.clone().in_stream(&stream), client.holder.clone());
        let visitor = Arc::new(Visitor {
            from,
            rights,
            holder,
            memory: memory.clone(),
            stream: (!stream.is_empty()).then(|| Holder::Entitled(stream.as_str().into())),
            budget: budget.clone(),
            crowding: crowding.clone(),
            api: api.clone(),
        });
        if client.has_seat() {
            client.thread.clone().spawn(front_end.clone().serve(client, visitor));
        } else {
            visitor.note_refusal();
        }
    }
}

impl<R: Role> Host for Endpoint<R> {
    fn seat(&self) -> Seat {
        self.driver.inspect(|role, _| {
            role.leadership().seated.member().map_or(Seat::LONE, |member| {
                let report = member.report();
                Seat { own: member.seat(), members: report.members.len(), term: report.term, leader: report.leader }
            })
        })
    }

    fn is_admitted(&self) -> bool {
        self.driver.inspect(|role, _| role.leadership().subscribe().borrow().is_admitted)
            || self.extent().is_some_and(|it| it.is_serving)
            || self.peers.as_ref().is_some_and(|peers| peers.vetting().is_group_admitted)
    }

    fn extent(&self) -> Option<Extent> {
        let horizon = self.driver.inspect(|role, _| role.horizon())?;
        let end = horizon.caught_up.then_some(horizon.through);
        Some(Extent {
            start: horizon.first_kept() - 1,
            end,
            began_empty: horizon.began_empty(),
            is_serving: horizon.is_serving,
            rolled_back: horizon.needing_marks(),
        })
    }

    fn place(&self, reader: &str) -> Option<Place> {
        self.driver.inspect(|role, _| role.receiver()?.place(reader))
    }

    fn set_place(&self, reader: &str, offset: u64) -> Result<(), ConfirmError> {
        self.driver.drive(|role, _| role.receiver().ok_or(ConfirmError::CatchingUp)?.confirm_by_order(reader, offset))
    }

    fn fresh_date(&self, unix_s: u64) -> u64 {
        self.driver.inspect(|role, _| role.sender().map_or(unix_s, |sender| sender.fresh_date(unix_s)))
    }

    fn revisions(&self) -> Option<Revisions> {
        self.driver.inspect(|role, _| role.receiver()?.revisions())
    }

    fn send_revision(&self, revision: Revision) {
        self.driver.drive(|role, _| role.receiver().map(|receiver| receiver.handle_revision(revision)));
    }

    fn revise_deposit(&self, revise: &mut dyn FnMut(&Bytes) -> Option<Bytes>) {
        self.driver.drive(|role, _| role.sender_mut().map(|sender| sender.revise_deposit(revise)));
    }

    fn gossip(&self, message: Bytes) {
        if let Some(peers) = &self.peers {
            peers.gossip_to_all(&Gossip::Kafka(message));
        }
    }
}

impl Visitor {
    /// Of what the further streams share, so that together they leave room for `main`.
    fn share(&self, bytes: usize, spare_bytes: usize) -> Option<Option<Lease>> {
        let Some(stream) = &self.stream else { return Some(None) };
        let mut share = self.budget.further_kafka.empty_lease(stream);
        share.resize_leaving(bytes, spare_bytes).map(|()| Some(share))
    }
}

impl Caller for Visitor {
    fn note_refusal(&self) {
        *self.crowding.lock().expect("nothing panics under this lock") = Some(Instant::now());
    }

    fn connect_api(&self, pipe: DuplexStream) {
        let (mut client, api) =
            (Client::in_memory(pipe, self.from, self.rights.clone(), self.holder.clone()), self.api.clone());
        client.submit_bytes_max = Some(API_REQUEST_BYTES_MAX);
        tokio::spawn(async move { api.send(client).await.ok() });
    }

    fn may_submit(&self, producer: &str) -> bool {
        self.rights.require(Right::Submit(producer)).is_ok()
    }

    fn may_read(&self) -> bool {
        self.rights.require(Right::Read).is_ok()
    }

    fn may_confirm(&self, name: &str) -> bool {
        self.rights.require(Right::Confirm(name)).is_ok()
    }

    fn reserve(&self, bytes: usize) -> Option<Room> {
        Some(Box::new((
            self.memory.take(&self.holder, bytes)?.with(self.share(bytes, 0)?),
            self.budget.for_kafka_request(&self.holder, bytes)?,
        )))
    }

    fn admit(&self, bytes: usize) -> Option<Room> {
        // A stranger's whole share is less than that.
        let spare_bytes = if matches!(self.holder, Holder::Stranger(_)) { 0 } else { SPARE_BYTES };
        let mut lease = self.memory.empty_lease(&self.holder);
        let pay =
            |()| Some(self.budget.for_kafka(&self.holder, bytes, spare_bytes)?.with(self.share(bytes, spare_bytes)?));
        let Some(seat) = lease.resize_leaving(bytes, spare_bytes).and_then(pay) else {
            self.note_refusal();
            return None;
        };
        Some(Box::new((lease, seat)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::service::Allowance;

    #[test]
    fn the_backlogs_of_further_streams_leave_room_for_mains_clients() {
        let budget = Arc::new(Budget::default());
        let visitor = |stream: Option<&str>| Visitor {
            from: ([127, 0, 0, 1], 1).into(),
            rights: Rights::All,
            holder: Holder::Anybody,
            memory: Quota::new(MEMORY_BYTES_MAX),
            stream: stream.map(|name| Holder::Entitled(name.into())),
            budget: budget.clone(),
            crowding: Crowding::default(),
            api: mpsc::channel(1).0,
        };
        let fill = |name| {
            let producers = visitor(Some(name));
            Vec::from_iter(std::iter::from_fn(|| producers.reserve(1 << 20)))
        };
        let backlogs = ["history", "pictures", "logs"].map(fill);
        assert_eq!(backlogs[0].len(), MEMORY_BYTES_MAX >> 20);
        assert!(!backlogs[2].is_empty());
        assert!(Allowance::new(budget.clone(), Holder::Anybody).connection(0).is_some());
        assert!(visitor(None).admit(256 << 20).is_some());
    }
}

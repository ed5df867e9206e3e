//! Whether this process speaks for its end, and the calls that wait to know. A lone end always does.

use std::collections::VecDeque;
use std::sync::Arc;

use scree_base::NodeId;
use scree_group::Seat;
use scree_stream::{Endpoint, Machine, ReadIndex, Report, Seated, State};
use tokio::sync::{Notify, oneshot, watch};

use super::call_error::{CallError, Cause};
use crate::site::peers::{Gossip, Peers};

pub struct Leadership<E> {
    pub seated: Seated<E>,
    /// The far end waits to hear how this end's copies are.
    pub asked: Arc<Notify>,
    /// When a call was last refused for lack of a bookmark or a mark.
    pub plain_refused_at: Option<scree_base::Instant>,
    /// Its key has been withdrawn, so nothing that it told a client would hold. That can be undone.
    is_retired: bool,
    /// Another member leads the site, and so has the way into the mesh and the clients.
    is_aside: bool,
    /// The site has let its clients in. Until then the stream is only being opened.
    is_hosted: bool,
    /// For the log, unless it is `main`.
    pub stream: Option<String>,
    node: NodeId,
    pub peers: Option<Arc<Peers>>,
    /// Of the roster that `peers` go by.
    roster_serial: Option<u64>,
    /// By seat, as the member last knew them.
    signs_of_life: Vec<u64>,
    lead: watch::Sender<Lead>,
    /// Oldest first. They are dropped at the end of the term, which a leader without a majority soon reaches.
    reads: VecDeque<(ReadIndex, oneshot::Sender<()>)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Lead {
    /// While it leads.
    pub term: Option<u64>,
    /// Rises whenever `term` changes, which can come back to what it was.
    pub period: u64,
    /// It leads, and has caught up. A later failure of the disk, or a stop, shows only from the next report on.
    pub is_running: bool,
    /// The same, but for a disk that is full or failing. Only its readers can cure a full one.
    pub is_admitted: bool,
}

impl<E: Machine> Leadership<E> {
    pub fn new(node: NodeId, seated: Seated<E>, peers: Option<Arc<Peers>>) -> Leadership<E> {
        let lead = watch::Sender::new(Lead { term: seated.term(), ..Lead::default() });
        Leadership {
            seated,
            asked: Arc::default(),
            plain_refused_at: None,
            is_retired: false,
            is_aside: false,
            is_hosted: false,
            stream: None,
            node,
            peers,
            roster_serial: None,
            signs_of_life: Vec::new(),
            lead,
            reads: VecDeque::new(),
        }
    }

    pub fn subscribe(&self) -> watch::Receiver<Lead> {
        self.lead.subscribe()
    }

    /// The site calls it first as it takes the stream in.
    pub fn set_retired(&mut self, is_retired: bool) {
        (self.is_retired, self.is_hosted) = (is_retired, true);
        self.tell_machine();
    }

    pub fn set_aside(&mut self, is_aside: bool) {
        self.is_aside = is_aside;
        self.tell_machine();
    }

    /// Each term has a new one, which knows nothing of the calls of the last.
    pub fn machine(&mut self, term: u64) -> Result<&mut E, CallError> {
        if self.served_term() != Some(term) {
            return Err(self.term().err().filter(|_| self.is_retired).unwrap_or_else(stepped_down));
        }
        self.seated.leader_mut().ok_or_else(stepped_down)
    }

    pub fn term(&self) -> Result<u64, CallError> {
        self.served_term().ok_or_else(|| {
            Cause::Unavailable.with(match self.leader().filter(|&leader| leader != self.node) {
                _ if self.is_retired => format!("this machine has been retired as {}", self.node),
                Some(leader) => format!("{} does not lead its group; {leader} does", self.node),
                None if self.seated.term().is_some() => format!("{} does not lead its group", self.node),
                None => format!("{} does not lead its group, and knows of no leader", self.node),
            })
        })
    }

    /// As far as this member knows.
    pub fn leader(&self) -> Option<NodeId> {
        Some(member_at(self.node, self.seated.member()?.leader()?))
    }

    /// Is answered once a majority has confirmed the lead, and dropped if the term ends first.
    pub fn ask_group(&mut self, term: u64) -> Result<oneshot::Receiver<()>, CallError> {
        self.machine(term)?;
        let (answer, answered) = oneshot::channel();
        self.reads.push_back((self.seated.ask_group(), answer));
        Ok(answered)
    }

    pub fn report(&self) -> Report {
        let report = self.seated.report();
        let is_running = report.state == State::Running && self.served_term().is_some();
        let is_admitted = is_running || report.state == State::StorageFailed && report.sessions > 0 && !self.is_retired;
        // First, since those whom the change wakes ask for it.
        if let Some(peers) = self.peers.as_ref().filter(|_| is_admitted)
            && !std::mem::replace(&mut peers.vetting().is_group_admitted, true)
        {
            peers.gossip_to_all(&Gossip::Admitted);
        }
        let now = Lead { is_running, is_admitted, ..*self.lead.borrow() };
        self.lead.send_if_modified(|lead| std::mem::replace(lead, now) != now);
        report
    }

    /// Precedes each timeout.
    pub fn pass_on_signs_of_life(&mut self, now: scree_base::Instant) {
        let Some((peers, member)) = self.peers.as_ref().zip(self.seated.member()) else { return };
        let seats = &member.roster().seats;
        self.signs_of_life.resize(seats.len(), 0);
        let counts =
            seats.iter().zip(&mut self.signs_of_life).map(|(it, known)| (it.key, peers.signs_of_life(&it.key), known));
        let alive = Vec::from_iter(
            counts.filter_map(|(key, count, known)| (count > std::mem::replace(known, count)).then_some(key)),
        );
        if !alive.is_empty() {
            self.seated.with_member(now, |member| alive.iter().for_each(|key| member.handle_sign_of_life(key)));
        }
    }

    /// Tells peers and calls what has changed. Returns whether the term has.
    pub fn publish(&mut self) -> bool {
        self.send_to_peers();
        let (before, term) = (*self.lead.borrow(), self.served_term());
        if term != before.term {
            before.term.inspect(|term| tracing::info!(term, stream = self.stream, "stepped down"));
            term.inspect(|term| tracing::info!(term, stream = self.stream, "leading"));
            self.reads.clear();
            self.lead.send_replace(Lead { term, period: before.period + 1, ..Lead::default() });
        }
        if term.is_some() && !self.lead.borrow().is_running {
            self.report();
        }
        while let Some((_, answer)) = self.reads.pop_front_if(|(read, _)| self.seated.is_confirmed(*read)) {
            answer.send(()).ok();
        }
        if self.seated.unanswered_query().is_some() {
            self.asked.notify_one();
        }
        term != before.term
    }

    fn tell_machine(&mut self) {
        self.seated.set_served(self.is_hosted && !self.is_retired && !self.is_aside);
    }

    fn served_term(&self) -> Option<u64> {
        self.seated.term().filter(|_| !self.is_retired && !self.is_aside)
    }

    fn send_to_peers(&mut self) {
        let Some((peers, member)) = self.peers.as_ref().zip(self.seated.member()) else { return };
        let roster = member.roster();
        if self.roster_serial != Some(roster.serial) && peers.set_roster(roster).is_ok() {
            self.roster_serial = Some(roster.serial);
        }
        std::iter::from_fn(|| self.seated.poll_transmit()).for_each(|transmit| peers.send(transmit));
    }
}

pub fn member_at(node: NodeId, seat: Seat) -> NodeId {
    node.seats().nth(seat).expect("a roster has no more seats than an end")
}

pub fn stepped_down() -> CallError {
    Cause::Unavailable.with("this member leads its group no longer")
}

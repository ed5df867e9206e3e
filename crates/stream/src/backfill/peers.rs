//! Backfills between the members of a group. A snapshot brings none of the batches before it.
//!
//! Each member tells the others what it holds. One that has a hole asks one peer at a time, for one fetch at a time, so
//! that little is ever queued ahead of the group's appends. Any message may be lost, and is then asked for again.
//! An answer counts however late it is, and teaches the asker how long to wait for the next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use scree_base::{Incarnation, Instant, decode, encode};
use scree_group::{Member, Seat};
use scree_log::{Span, Spans};

use crate::Role;
use crate::job::{Chore, Inventory};
use crate::limits::{FETCH_BYTES_MAX, FILL_BYTES_MAX, PEER_DELAY_MAX, PEER_PATIENCE, PEER_SPANS_MAX};
use crate::recovery::base::{Base, BaseTip};
use crate::retention::{Age, Retention, Watermarks};
use crate::wire::Backfill;

/// The first blob of a direct message between members.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    /// After each tending.
    Stock(Stock),
    /// `id` is the asker's clock, in milliseconds.
    Ask { id: u32, first: u64, last: u64 },
    /// The further blobs are consecutive batches, from `first` to `last`. There are none if the first is not held.
    Give {
        id: u32,
        base: BaseTip,
        first: u64,
        last: u64,
        /// With the first answer to each incarnation.
        ages: Vec<Age>,
    },
    /// From a sender's leader, ahead of the stock with that serial: all that the receiver lacks and was not given.
    Owed { serial: u64, spans: Vec<(u64, u64)> },
    /// From a sender's member that has missed messages up to there, which the addressee has pruned.
    AskChecksums { through: u64 },
    /// The further blob has those of all that it has pruned.
    Checksums { through: u64 },
}

/// What one member's folder has.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Stock {
    /// Rises within an incarnation.
    pub serial: u64,
    pub base: BaseTip,
    pub held: Vec<(u64, u64)>,
    /// What it may have too, and cannot give for now.
    pub unreadable: Vec<(u64, u64)>,
    /// What it has only in files that are not known to be the stream's.
    pub untied: Vec<(u64, u64)>,
    pub watermarks: Watermarks,
    pub confirmations: BTreeMap<String, u64>,
    /// How many positions it has yet to get.
    pub missing: u64,
    /// The addressee's last base, and how far that is known to be this history. Only the one that is ahead can tell.
    pub shared: Option<(BaseTip, u64)>,
}

pub struct Peers {
    base: Arc<Base>,
    /// All but this member's own seat.
    peers: BTreeMap<Seat, Peer>,
    outgoing: Vec<(Seat, PeerMessage, Vec<Bytes>)>,
    stocks: u64,
    asked: Option<Asked>,
    /// Where the last answer ended.
    next: u64,
    /// Until they are written.
    arrived: Vec<Arrival>,
    job: Option<PeerJob>,
    /// A fill has failed since the last tending.
    is_resting: bool,
    /// For the next tending.
    pub ages: Option<Vec<Age>>,
    pub owed: Option<Spans>,
}

/// One incarnation of another member.
#[derive(Default)]
struct Peer {
    incarnation: Option<Incarnation>,
    stock: Option<Stock>,
    /// How far its history is known to be this member's, and what it holds of that.
    shared: u64,
    offered: Spans,
    /// It has not answered when it was last asked, or only with nothing.
    has_failed: bool,
    /// Those that have failed take turns, or a lost frame would leave all to one whose disk hangs.
    asked_at: Instant,
    rests_until: Instant,
    /// How long its last answer took.
    delay: Duration,
    /// This member's last answer to it may still be on its way.
    is_line_busy: bool,
    /// What it has given does not fit this member's log.
    is_unfit: bool,
    want: Option<(u32, Span)>,
    has_had_ages: bool,
    checksums: ChecksumTrade,
}

/// With one peer.
#[derive(Default)]
struct ChecksumTrade {
    /// What it has asked for.
    wanted_through: Option<u64>,
    given_through: u64,
    /// Until they are stored.
    arrived: Option<Bytes>,
    ask_at: Instant,
}

struct Asked {
    seat: Seat,
    first: u64,
    at: Instant,
}

struct Arrival {
    seat: Seat,
    span: Span,
    batches: Vec<Bytes>,
}

/// The chore that is out.
#[derive(Clone, Copy)]
pub enum PeerJob {
    Fetch {
        seat: Seat,
        incarnation: Option<Incarnation>,
        id: u32,
        first: u64,
    },
    /// Of so many arrivals.
    Fill(usize),
    GiveChecksums {
        seat: Seat,
        through: u64,
    },
    TakeChecksums,
}

impl Peers {
    pub fn new(base: Arc<Base>) -> Peers {
        let (peers, outgoing, arrived) = Default::default();
        Peers {
            base,
            peers,
            outgoing,
            stocks: 0,
            asked: None,
            next: 0,
            arrived,
            job: None,
            is_resting: false,
            ages: None,
            owed: None,
        }
    }

    /// Takes in what has come. Peers raise the low watermarks and the confirmations, since any of them may lead next.
    pub fn receive(&mut self, now: Instant, end: Role, member: &mut Member, retention: &mut Retention, holes: &Spans) {
        for seat in (0..member.roster().seats.len()).filter(|&seat| seat != member.seat()) {
            let (peer, incarnation) = (self.peers.entry(seat).or_default(), member.incarnation_of(seat));
            if peer.incarnation != incarnation {
                *peer = Peer { incarnation, ..Peer::default() };
                self.asked.take_if(|asked| asked.seat == seat);
            }
            peer.is_line_busy = member.is_direct_under_way(seat);
        }
        while let Some((seat, blobs)) = member.poll_direct() {
            let mut blobs = blobs.into_iter();
            let peer = self.peers.get_mut(&seat).expect("each has a record");
            match blobs.next().and_then(|first| decode(&first).ok()) {
                Some(PeerMessage::Stock(stock))
                    if peer.stock.as_ref().is_none_or(|known| known.serial < stock.serial) =>
                {
                    // Only the receiver's settings name the readers.
                    if end == Role::Sender && member.leader() == Some(seat) {
                        let own = |name: &String| (name.clone(), *retention.confirmations.get(name).unwrap_or(&0));
                        retention.confirmations = stock.confirmations.keys().map(own).collect();
                    }
                    peer.stock = Some(stock);
                    peer.measure(&self.base);
                    peer.raise(&self.base, retention);
                }
                Some(PeerMessage::Owed { serial, spans: owed })
                    if member.leader() == Some(seat)
                        && peer.stock.as_ref().is_none_or(|known| known.serial <= serial) =>
                {
                    self.owed = Some(spans(&owed));
                }
                Some(PeerMessage::AskChecksums { through }) => peer.checksums.wanted_through = Some(through),
                Some(PeerMessage::Checksums { through }) if through > peer.checksums.given_through => {
                    (peer.checksums.given_through, peer.checksums.arrived) = (through, blobs.next());
                }
                Some(PeerMessage::Ask { id, first, last }) => peer.want = Some((id, Span::new(first.max(1), last))),
                Some(PeerMessage::Give { id, base, first, last, ages }) => {
                    peer.delay = Duration::from_millis(clock(now).wrapping_sub(id).into()).min(PEER_DELAY_MAX);
                    self.handle_given(now, seat, (base, Span::new(first, last)), ages, blobs.collect(), holes);
                }
                _ => {}
            }
        }
    }

    pub fn send(&mut self, member: &mut Member) {
        for (seat, message, batches) in self.outgoing.drain(..) {
            member.send_direct(seat, [encode(&message).into()].into_iter().chain(batches).collect());
            self.peers.entry(seat).and_modify(|peer| peer.is_line_busy = member.is_direct_under_way(seat));
        }
    }

    /// Asks for more of the `holes`, unless an answer is due or enough waits to be written. It begins at the first of the
    /// `urgent` positions that can be had, and otherwise goes on from the last answer.
    pub fn ask(
        &mut self,
        now: Instant,
        leader: Option<Seat>,
        holes: impl FnOnce() -> Spans,
        urgent: [u64; 3],
    ) -> Option<Span> {
        let patience = |seat| PEER_PATIENCE.max(2 * self.peers[&seat].delay);
        if let Some(Asked { seat, .. }) = self.asked.take_if(|asked| now - asked.at >= patience(asked.seat)) {
            self.peers.entry(seat).and_modify(|peer| peer.has_failed = true);
        }
        (self.asked.is_none() && self.has_room()).then_some(())?;
        let ready = || self.peers.iter().filter(|(_, peer)| peer.rests_until <= now);
        let offered: Spans = ready().flat_map(|(_, peer)| peer.offered.iter()).collect();
        let wanted = holes().within(&offered).without(&self.arrived.iter().map(|it| it.span).collect());
        let mut starts = urgent.into_iter().chain([self.next, wanted.iter().next()?.first]);
        let hole = starts.find_map(|first| Some(Span::new(first, wanted.around(first)?.last)))?;
        // The leader's connections carry the appends, and its disk serves the readers.
        let holders = ready().filter_map(|(&seat, peer)| {
            Some((peer.has_failed.then_some(peer.asked_at), seat, peer.offered.around(hole.first)?))
        });
        let (_, seat, held) = holders.min_by_key(|&(failed_at, seat, _)| (failed_at, Some(seat) == leader))?;
        self.peers.entry(seat).and_modify(|peer| peer.asked_at = now);
        let span = Span::new(hole.first, hole.last.min(held.last));
        self.asked = Some(Asked { seat, first: span.first, at: now });
        self.outgoing.push((seat, PeerMessage::Ask { id: clock(now), first: span.first, last: span.last }, Vec::new()));
        Some(span)
    }

    /// Asks each peer once it has pruned that far, since any of them may have missed those messages too.
    pub fn ask_for_checksums(&mut self, now: Instant, through: u64) {
        for (&seat, Peer { stock, checksums, delay, .. }) in &mut self.peers {
            let has_pruned = |it: &Stock| it.watermarks.sender >= through && it.spans().around(through).is_none();
            if checksums.given_through < through && checksums.ask_at <= now && stock.as_ref().is_some_and(has_pruned) {
                checksums.ask_at = now + PEER_PATIENCE.max(2 * *delay);
                self.outgoing.push((seat, PeerMessage::AskChecksums { through }, Vec::new()));
            }
        }
    }

    pub fn give_checksums(&mut self, seat: Seat, through: u64, checksums: Bytes) {
        self.outgoing.push((seat, PeerMessage::Checksums { through }, vec![checksums]));
    }

    /// Tells every peer what this member has.
    pub fn announce(&mut self, inventory: &Inventory, retention: &Retention, missing: u64, owed: Option<&Spans>) {
        let unreadable = inventory.unreadable.iter().chain(inventory.suspects.iter()).collect();
        let (held, unreadable) = (abridge(&inventory.held), abridge(&unreadable));
        self.stocks += 1;
        let (watermarks, confirmations) = (retention.watermarks, retention.confirmations.clone());
        let stock = Stock {
            serial: self.stocks,
            base: self.base.tip(),
            held,
            unreadable,
            untied: abridge(&inventory.untied),
            watermarks,
            confirmations,
            missing,
            shared: None,
        };
        for (&seat, peer) in &self.peers {
            // That nothing is owed matters only to one that has files which it may be sparing.
            let may_spare = peer.stock.as_ref().is_some_and(|it| it.has_files_through(watermarks.sender));
            if let Some(owed) = owed.filter(|owed| may_spare || !owed.is_empty()) {
                self.outgoing.push((seat, PeerMessage::Owed { serial: self.stocks, spans: abridge(owed) }, Vec::new()));
            }
            let shared = peer.stock.as_ref().map(|it| (it.base, self.base.shared_with(it.base)));
            self.outgoing.push((seat, PeerMessage::Stock(Stock { shared, ..stock.clone() }), Vec::new()));
        }
    }

    pub fn poll_job(&mut self) -> Option<Chore> {
        let mut reachable = self.peers.iter_mut().filter(|(_, peer)| !peer.is_line_busy);
        let want = reachable.find_map(|(&seat, peer)| Some((seat, peer.incarnation, peer.want.take()?)));
        if let Some((seat, incarnation, (id, span))) = want {
            self.job = Some(PeerJob::Fetch { seat, incarnation, id, first: span.first });
            return Some(Chore::Fetch { want: id, span, bytes: FETCH_BYTES_MAX });
        }
        for (&seat, peer) in &mut self.peers {
            if let Some(checksums) = peer.checksums.arrived.take() {
                self.job = Some(PeerJob::TakeChecksums);
                return Some(Chore::TakeChecksums(checksums));
            }
            if let Some(through) = peer.checksums.wanted_through.take_if(|_| !peer.is_line_busy) {
                self.job = Some(PeerJob::GiveChecksums { seat, through });
                return Some(Chore::GiveChecksums);
            }
        }
        let follows = |one: &Arrival, next: &Arrival| (one.seat, one.span.last + 1) == (next.seat, next.span.first);
        let run = self.arrived.chunk_by(follows).next().filter(|_| !self.is_resting)?;
        self.job = Some(PeerJob::Fill(run.len()));
        let batches = run.iter().flat_map(|arrival| &arrival.batches).cloned().collect();
        Some(Chore::Fill { batches, saved: self.base.mark, makes_room: false, far_ages: None })
    }

    /// A chore has ended, and the snapshot is now that one. Gives the chore, if it was for the peers.
    pub fn note_done(&mut self, base: Arc<Base>) -> Option<PeerJob> {
        if std::mem::replace(&mut self.base, base).mark != self.base.mark {
            self.peers.values_mut().for_each(|peer| peer.measure(&self.base));
        }
        self.job.take()
    }

    pub fn handle_fetched(&mut self, job: PeerJob, mut found: Vec<(Backfill, Bytes)>, ages: &[Age]) {
        let PeerJob::Fetch { seat, incarnation, id, first } = job else { return };
        let Some(peer) = self.peers.get_mut(&seat).filter(|peer| peer.incarnation == incarnation) else { return };
        found.retain(|(_, body)| !body.is_empty());
        let ages = if std::mem::replace(&mut peer.has_had_ages, true) { Vec::new() } else { ages.to_vec() };
        let given = PeerMessage::Give {
            id,
            base: self.base.tip(),
            first,
            last: found.last().map_or(0, |(it, _)| it.last),
            ages,
        };
        self.outgoing.push((seat, given, found.into_iter().map(|(_, body)| body).collect()));
    }

    /// The first `count` arrivals are written, or do not fit. Gives their positions.
    pub fn note_filled(&mut self, count: usize, do_fit: bool) -> Spans {
        if let Some(peer) = self.peers.get_mut(&self.arrived[0].seat).filter(|_| !do_fit) {
            (peer.is_unfit, peer.offered) = (true, Spans::default());
        }
        self.arrived.drain(..count).map(|arrival| arrival.span).collect()
    }

    pub fn set_resting(&mut self, is_resting: bool) {
        self.is_resting = is_resting;
    }

    /// What has arrived was for another snapshot.
    pub fn forget_arrivals(&mut self) {
        self.arrived.clear();
    }

    pub fn is_pulling(&self) -> bool {
        self.asked.is_some() || !self.arrived.is_empty()
    }

    /// What the peers that answer can give.
    pub fn offered(&self) -> Spans {
        self.peers.values().filter(|peer| !peer.has_failed).flat_map(|peer| peer.offered.iter()).collect()
    }

    /// A peer runs, and has yet to say what it has.
    pub fn awaits_stock(&self) -> bool {
        self.peers.values().any(|peer| peer.incarnation.is_some() && peer.stock.is_none())
    }

    /// Whether each peer that runs has this entry among its confirmations.
    pub fn do_all_list(&self, entry: &str) -> bool {
        let mut running = self.peers.values().filter(|peer| peer.incarnation.is_some());
        running.all(|peer| peer.stock.as_ref().is_some_and(|stock| stock.confirmations.contains_key(entry)))
    }

    pub fn unreadable(&self) -> impl Iterator<Item = Span> {
        self.listed(|stock| &stock.unreadable)
    }

    pub fn untied(&self) -> impl Iterator<Item = Span> {
        self.listed(|stock| &stock.untied)
    }

    fn listed(&self, list: fn(&Stock) -> &Vec<(u64, u64)>) -> impl Iterator<Item = Span> {
        let stocks = self.peers.values().filter_map(|peer| peer.stock.as_ref());
        stocks.flat_map(list).map(|&(first, last)| Span::new(first, last))
    }

    /// What every peer has said that it cannot give. One that is silent may have anything.
    pub fn denied(&self) -> Spans {
        let saved = |base: BaseTip| Span::new(1, base.mark.position);
        let lacked = |peer: &Peer| peer.stock.as_ref().map(|it| it.spans().gaps_in(saved(it.base))).unwrap_or_default();
        self.peers.values().fold(Spans::from_iter([saved(self.base.tip())]), |all, peer| all.within(&lacked(peer)))
    }

    pub fn missing_at(&self, seat: Seat) -> Option<u64> {
        Some(self.peers.get(&seat)?.stock.as_ref()?.missing)
    }

    fn handle_given(
        &mut self,
        now: Instant,
        seat: Seat,
        (base, span @ Span { first, last }): (BaseTip, Span),
        mut ages: Vec<Age>,
        batches: Vec<Bytes>,
        holes: &Spans,
    ) {
        let was_asked = self.asked.take_if(|asked| (asked.seat, asked.first) == (seat, first)).is_some();
        let (peer, shared) = (self.peers.get_mut(&seat).expect("each has a record"), self.base.shared_with(base));
        peer.has_failed = batches.is_empty() || !(first..=shared).contains(&last);
        if peer.has_failed {
            peer.rests_until = now + PEER_PATIENCE;
            return;
        }
        if !ages.is_empty() {
            ages.iter_mut().for_each(|age| age.position = age.position.min(shared));
            self.ages = Some(ages);
        }
        let is_new = holes.around(first).is_some() && !self.arrived.iter().any(|it| it.span.contains(first));
        if is_new && (was_asked || self.has_room()) {
            // Whoever was asked in its place will give the same.
            self.asked.take_if(|asked| span.contains(asked.first));
            self.next = last + 1;
            self.arrived.push(Arrival { seat, span, batches });
        }
    }

    fn has_room(&self) -> bool {
        let waiting_bytes: usize = self.arrived.iter().flat_map(|it| &it.batches).map(Bytes::len).sum();
        (waiting_bytes as u64) < FILL_BYTES_MAX
    }
}

impl Peer {
    fn measure(&mut self, own: &Base) {
        if let Some(stock) = self.stock.as_ref().filter(|_| !self.is_unfit) {
            self.shared = own.shared_with(stock.base);
            self.offered = stock.spans().within(&Spans::from_iter([Span::new(1, self.shared)]));
        }
    }

    fn raise(&self, own: &Base, retention: &mut Retention) {
        let Some(stock) = &self.stock else { return };
        let told = stock.shared.filter(|&(base, _)| base == own.tip() && !self.is_unfit);
        let shared = told.map_or(0, |(_, shared)| shared).max(self.shared);
        retention.watermarks.raise(stock.watermarks.at_most(shared));
        for (reader, position) in &mut retention.confirmations {
            *position = stock.confirmations.get(reader).map_or(0, |&it| it.min(shared)).max(*position);
        }
    }
}

impl Stock {
    fn spans(&self) -> Spans {
        spans(&self.held)
    }

    fn has_files_through(&self, position: u64) -> bool {
        [&self.held, &self.unreadable, &self.untied].iter().any(|it| it.first().is_some_and(|span| span.0 <= position))
    }
}

fn spans(pairs: &[(u64, u64)]) -> Spans {
    pairs.iter().map(|&(first, last)| Span::new(first, last)).collect()
}

fn clock(now: Instant) -> u32 {
    now.since_start().as_millis() as u32
}

/// If there are too many, the last that is listed covers all the rest.
fn abridge(spans: &Spans) -> Vec<(u64, u64)> {
    let mut spans = spans.iter().map(|span| (span.first, span.last));
    let mut listed: Vec<(u64, u64)> = spans.by_ref().take(PEER_SPANS_MAX).collect();
    listed.last_mut().zip(spans.next_back()).into_iter().for_each(|(kept, last)| kept.1 = last.1);
    listed
}

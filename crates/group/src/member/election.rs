//! When a member campaigns, whom it votes for, and when it has won.

use rand::Rng;
use scree_base::PublicKey;

use super::peer::{Grant, is_within};
use super::timeout::Timeout;
use super::{Member, Refusal};
use crate::entry::{Point, Rank};
use crate::limits::{
    ABSTAIN_TICKS, DEADLOCK_TICKS, ELECTION_DOUBLINGS_MAX, ELECTION_TICKS, NUMBER_MAX, STAND_ASIDE_TICKS, TURN_TICKS,
};
use crate::replica::{Barrier, Cargo, Id, Round};
use crate::roster::Seat;
use crate::wire::{Body, Campaign, Header};

#[derive(Default)]
pub struct Election {
    term: u64,
    /// The timer stands still until the term is synced, or slow disks would never finish an election.
    term_stored: Barrier,
    ticks_left: u64,
    pub timeout: Timeout,
    /// Since it last knew a leader.
    lost_campaigns: u32,
    leader_heard_at: Option<u64>,
    abstained_at: Option<u64>,
    /// For how long it has seen neither a leader nor a new term.
    idle_ticks: u64,
    /// The part of that since a majority has been sound.
    sound_ticks: u64,
    /// A bit for each seat that the operator has told this member to do without. It is never stored.
    excused: u8,
}

impl Election {
    pub fn new(term: u64) -> Election {
        Election { term, ..Election::default() }
    }

    pub fn excused(&self) -> u8 {
        self.excused
    }

    pub fn is_excused(&self, seat: Seat) -> bool {
        self.excused & 1 << seat != 0
    }

    pub fn withdraw_excuse(&mut self, seat: Seat) {
        self.excused &= !(1 << seat);
    }
}

impl Member {
    /// Lets a group that waits for a seat elect without it. **What only that seat has accepted is then lost.**
    /// Each of the others must be told. It lapses once the seat is heard from or the group has recovered.
    pub fn excuse(&mut self, seat: Seat) -> Result<(), Refusal> {
        let wait = self.wait().filter(|wait| wait.absent.contains(&seat)).ok_or(Refusal::NotAwaited)?;
        if seat == self.seat || self.peers[seat].is_heard(self.tick) {
            return Err(Refusal::StillRuns);
        }
        wait.may_excuse.then(|| self.election.excused |= 1 << seat).ok_or(Refusal::NoMajority)
    }

    /// A hint from the transport that a peer has closed its connection, as a process does that dies. If that was the
    /// leader, the election need not wait for a timeout. A wrong hint costs only a pre-vote.
    pub fn handle_hangup(&mut self, from: &PublicKey) {
        let Some(leader) = self.leader().filter(|&leader| leader != self.seat) else { return };
        if self.config.roster.seat_of(from) == Some(leader) {
            (self.election.leader_heard_at, self.election.ticks_left) = (None, self.ticks_until_turn(leader));
        }
    }

    /// A hint from the transport that a peer has just been heard, in whatever log. A process that is killed, paused or cut
    /// off falls silent in all at once. One that is silent only here is busy, and an election would add to its work.
    pub fn handle_sign_of_life(&mut self, from: &PublicKey) {
        let Some(seat) = self.config.roster.seat_of(from).filter(|&it| self.peers[it].may_be_starved(self.tick)) else {
            return;
        };
        self.peers[seat].starved_at = Some(self.tick);
        if self.leader() == Some(seat) && self.election.leader_heard_at.is_some() && self.election.ticks_left > 0 {
            self.election.ticks_left = self.election.timeout.ticks() + self.ticks_until_turn(seat);
        }
    }

    pub(super) fn is_term_synced(&self) -> bool {
        self.replica.writes.has_passed(self.election.term_stored)
    }

    pub(super) fn tick_election(&mut self) {
        if !self.is_term_synced() {
            return;
        }
        let is_sound = self.sound_members() >= self.config.roster.majority();
        self.election.idle_ticks += 1;
        self.election.sound_ticks =
            if is_sound { (self.election.sound_ticks + 1).min(self.election.idle_ticks) } else { 0 };
        self.election.ticks_left = self.election.ticks_left.saturating_sub(1);
        if self.election.ticks_left > 0 {
            return;
        }
        self.election.lost_campaigns += u32::from(self.replica.round().is_some_and(|round| !round.is_pre_vote));
        self.replica.stand_down();
        if self.replica.writes.is_idle() {
            self.restart_timer();
            self.peers.iter_mut().for_each(|peer| peer.grant = None);
            if self.could_win() && !is_within(self.election.abstained_at, ABSTAIN_TICKS, self.tick) {
                self.replica.campaign();
            }
        }
    }

    pub(super) fn abstain(&mut self) {
        self.election.abstained_at = Some(self.tick);
        self.replica.stand_down();
    }

    pub(super) fn note_leader(&mut self, leader: Seat) {
        (self.election.leader_heard_at, self.election.lost_campaigns) = (Some(self.tick), 0);
        self.election.idle_ticks = 0;
        self.election.ticks_left = self.election.timeout.ticks() + self.ticks_until_turn(leader);
        self.peers[leader].has_led = true;
    }

    pub(super) fn note_term(&mut self) {
        let term = self.replica.term();
        if std::mem::replace(&mut self.election.term, term) != term {
            (self.election.term_stored, self.election.idle_ticks) = (self.replica.writes.barrier(), 0);
            self.restart_timer();
        }
        if self.leader().is_some() && self.replica.is_current() && self.replica.committed().term == term {
            (self.election.excused, self.election.lost_campaigns) = (0, 0);
            self.mending = Default::default();
        }
    }

    pub(super) fn handle_election(&mut self, seat: Seat, header: Header, body: &Body) {
        match *body {
            Body::Vote { is_pre_vote, is_granted: true, excused, is_configured } => {
                let round = Round { term: header.term, is_pre_vote };
                if self.replica.round() == Some(round) {
                    let is_synced = excused & 1 << seat == 0;
                    let was_current = header.is_current && is_synced;
                    self.peers[seat].grant = Some(Grant { round, is_synced, was_current, excused, is_configured });
                }
                return;
            }
            Body::VoteRequest { campaign, .. } if campaign != Campaign::Handover && self.has_lease() => return,
            // An earlier incarnation may have voted in this term, and a restored candidate may have won it before.
            Body::VoteRequest { campaign, .. } if header.term <= self.replica.term() => {
                let refusal = Body::vote(campaign == Campaign::PreVote, false);
                return self.send(seat, refusal, Vec::new());
            }
            Body::VoteRequest { last_index, .. } if self.offer_stranded(seat, last_index) => return,
            Body::VoteRequest { campaign, rank, last_index, last_term }
                if self.stands_aside_for((rank, last_term, last_index)) =>
            {
                // The library would compare the log in memory.
                let rank = Rank { term: u64::MAX, index: u64::MAX };
                let request = Body::VoteRequest { campaign, rank, last_index, last_term };
                return self.replica.handle(Id::voter(seat), header.term, &request, Cargo::None);
            }
            Body::VoteRequest { campaign: Campaign::PreVote, rank, last_index, last_term } => {
                self.weigh_rival(seat, (rank, last_term, last_index));
            }
            _ => {}
        }
        self.replica.handle(Id::voter(seat), header.term, body, Cargo::None);
    }

    /// Raft sees no grant before there are enough: a majority of current members, or all that are not excused.
    pub(super) fn tally(&mut self) {
        let can_lead = self.replica.writes.is_idle() && self.replica.tail().end().index < NUMBER_MAX;
        let Some(round) = self.replica.round().filter(|_| can_lead) else { return };
        let grant = |seat: Seat| self.peers[seat].grant.filter(|grant| grant.round == round);
        let voters: Vec<Seat> = self.others().filter(|&seat| grant(seat).is_some_and(|it| it.is_synced)).collect();
        let is_warm =
            self.replica.is_current() && self.has_majority(|seat| grant(seat).is_some_and(|it| it.was_current));
        let excused = self.others().filter_map(grant).fold(self.election.excused, |by_all, it| by_all & it.excused);
        let is_unanimous = self.others().all(|seat| grant(seat).is_some() || excused & 1 << seat != 0);
        let are_configured = self.is_configured() && self.others().filter_map(grant).all(|it| it.is_configured);
        // A cold leader goes by what their statuses say of the past.
        let are_known = self.others().all(|seat| grant(seat).is_none() || self.peers[seat].status.is_some());
        if is_warm || is_unanimous && are_configured && are_known && self.has_majority(|seat| voters.contains(&seat)) {
            if !is_warm && !round.is_pre_vote {
                voters.iter().for_each(|&seat| self.peers[seat].elected_in = Some(round.term));
            }
            self.replica.win(round, &voters, !is_warm);
        }
    }

    /// The group went on from old or empty disks, and a better log has turned up before the far end has agreed. That one
    /// needs every vote.
    pub(super) fn must_make_way(&self) -> bool {
        self.others().any(|seat| self.is_outranked_by(seat))
            && self.others().all(|seat| self.peers[seat].may_vote(self.tick))
    }

    fn is_outranked_by(&self, seat: Seat) -> bool {
        self.end().is_provisional() && self.peers[seat].end().is_some_and(|end| end.rank() > self.end().rank())
    }

    /// A leader that the far end has yet to agree with replaces no log that may be better.
    pub(super) fn may_overwrite(&self, seat: Seat) -> bool {
        let is_known = self.peers[seat].status.is_some() || self.id_of(seat).is_voter;
        !self.end().is_provisional() || is_known && !self.is_outranked_by(seat)
    }

    /// A member that cannot write cannot lead. So it demands only what it may have acknowledged, or knows to be committed.
    fn stands_aside_for(&self, rival: (Rank, u64, u64)) -> bool {
        let owed = [self.replica.writes.synced(), self.replica.committed()];
        self.replica.writes.is_long_stalled() && owed.iter().all(|own| (own.rank(), own.term, own.index) <= rival)
    }

    fn has_lease(&self) -> bool {
        self.replica.leads() || is_within(self.election.leader_heard_at, self.election.timeout.lease_ticks(), self.tick)
    }

    /// A member with a better log need not wait for its own timeout. Of two that ask at once, one gives way.
    /// The better one asks again, since the other may have had a lease the first time.
    fn weigh_rival(&mut self, seat: Seat, rival: (Rank, u64, u64)) {
        let end = self.replica.tail().end();
        let own = (end.rank(), end.term, end.index);
        match self.replica.round() {
            None | Some(Round { is_pre_vote: true, .. }) if rival < own => self.election.ticks_left = 0,
            Some(round) if round.is_pre_vote && (rival, self.seat) > (own, seat) => {
                self.replica.stand_down();
            }
            _ => {}
        }
    }

    /// A cold election is the last resort, since the group then needs the far end before it takes a batch.
    fn could_win(&self) -> bool {
        if self.must_make_way() {
            return false;
        }
        let is_outranked = |end: Point| end.is_provisional() && end.rank() < self.end().rank();
        let mut sound = self.others().filter(|&seat| self.peers[seat].is_sound(self.tick));
        let outranks_them =
            !self.replica.is_current() && sound.all(|seat| self.peers[seat].end().is_some_and(is_outranked));
        if self.sound_members() >= self.config.roster.majority() && !outranks_them {
            // It may be the only one that hears them all.
            let has_waited = self.election.sound_ticks >= DEADLOCK_TICKS;
            return self.replica.is_current() || has_waited && self.may_elect_cold();
        }
        self.may_elect_cold()
    }

    /// Whatever its log, this member has not been elected, nor has any other.
    pub(super) fn is_deadlocked(&self) -> bool {
        self.leader().is_none() && self.election.idle_ticks >= DEADLOCK_TICKS
    }

    /// This leader can commit nothing, not even a newcomer's entry. After a cold election that one would count. If that
    /// has to wait for a member, only a group without a leader says so, and takes an excuse.
    pub(super) fn needs_cold_election(&self) -> bool {
        let stands_aside = |seat: Seat| self.peers[seat].stands_aside(self.tick);
        let runs = |seat: Seat| is_within(self.peers[seat].heard_at, STAND_ASIDE_TICKS, self.tick);
        let counts = |seat: Seat| self.id_of(seat).is_voter && runs(seat) && !stands_aside(seat);
        self.others().any(stands_aside)
            && !self.has_majority(counts)
            && !self.replica.writes.is_stalled()
            && self.has_majority(|seat| self.peers[seat].is_working(self.tick))
    }

    fn may_elect_cold(&self) -> bool {
        self.others().all(|seat| self.peers[seat].may_vote(self.tick) || self.election.is_excused(seat))
            && self.has_majority(|seat| self.peers[seat].is_working(self.tick))
    }

    /// The followers stand in the order of their seats after the leader's, so that they split no vote.
    fn ticks_until_turn(&self, leader: Seat) -> u64 {
        ((self.seat + self.peers.len() - leader - 1) % self.peers.len()) as u64 * TURN_TICKS
    }

    fn restart_timer(&mut self) {
        let doublings = self.election.lost_campaigns.min(ELECTION_DOUBLINGS_MAX);
        self.election.ticks_left = self.replica.rng.random_range(ELECTION_TICKS) << doublings;
    }
}

//! The receiver's course through one session: grant it, hear the sender's verdict, then take its items.

use scree_base::Instant;

use super::gate::Gate;
use super::ledger::Ledger;
use super::{Receiver, Target};
use crate::batch::Batch;
use crate::inbox::{Broken, Inbox};
use crate::job::Kinship;
use crate::limits::RETURN_PATIENCE;
use crate::recovery::admission::Assurance;
use crate::recovery::tenure::{Handoff, Leg, Tenure};
use crate::transfer::Assembly;
use crate::wire::{
    Claim, Echo, Extent, Grant, Holder, Item, Kind, Lineage, Partial, Remark, Session, Speaker, Standing, Testimony,
    Tip, Verdict,
};
use crate::{Mark, Revision, Role, Stop};

/// One session.
pub struct SessionState {
    leg: Leg,
    claim: Claim,
    holder: Holder,
    inbox: Inbox,
    /// As it was when the session began.
    partial: Option<Partial>,
    handover: Handover,
    bridge: Vec<Batch>,
    /// What this end has found.
    stop: Option<Stop>,
    pub far_stop: Option<Stop>,
    /// Another machine has served this folder since that one, and may be heard at any time. So readers are never told.
    pub is_stray: bool,
    /// Until then the sender of this incarnation's last session may still come back, so they are not told either.
    pub spares_readers_until: Option<Instant>,
    /// Once the sender has opened it.
    extent: Option<Extent>,
    /// The sender's count in the echo.
    asked: u32,
}

/// Of the checkpoint, to a sender that is behind.
enum Handover {
    Unasked,
    Asked { partial: Option<Partial>, saved: Option<Mark>, is_pairing_chosen: bool },
    Answered,
}

impl Receiver {
    pub(super) fn handle_standing(
        &mut self,
        now: Instant,
        standing: Standing,
        Speaker { stream, holder, .. }: Speaker,
    ) {
        self.follow_leg(standing.session);
        let Some(session_state) =
            self.session_state.as_mut().filter(|session_state| session_state.leg.session() == standing.session)
        else {
            self.is_left |= standing.is_anchored && standing.generation > self.anchoring.lineage.anchor;
            return;
        };
        (self.is_left, self.is_out_of_step, self.heard_at) = (false, false, now);
        self.outbox.handle_probed(standing.probed);
        session_state.asked = standing.echo.senders;
        standing.inquiry.into_iter().for_each(|inquiry| self.backfiller.handle_inquiry(inquiry));
        self.anchoring.state.follow_key(holder, self.identity.far_keys());
        // A session outlasts the replacement of a minority, and of no more.
        if holder.is_group() && self.anchoring.state.generation == session_state.claim.generation() {
            self.anchoring.state.partner = Some(holder);
        }
        let first = self.ledger.position() + 1;
        let unreadable = (first <= self.unread_through).then_some(Stop::Unreadable { is_senders: false, first });
        match standing.verdict {
            Verdict::Behind { partial, saved, is_pairing_chosen }
                if matches!(session_state.handover, Handover::Unasked) =>
            {
                session_state.handover = Handover::Asked { partial, saved, is_pairing_chosen };
                self.hand_over();
            }
            Verdict::Behind { .. } => {}
            Verdict::Rewind => self.rewind(),
            Verdict::GiveUp if unreadable.is_some() => session_state.stop = unreadable,
            Verdict::Stopped(stop, _) if stop.denies_saved() && unreadable.is_some() => session_state.stop = unreadable,
            Verdict::GiveUp => {
                self.ledger.queue_giving_up();
                self.end_session();
            }
            Verdict::Open(extent) => {
                session_state.extent = Some(extent);
                self.tenure.iter_mut().for_each(|tenure| tenure.granted = standing.recovery_epoch);
                agree(&mut self.gate, &mut self.ledger);
                self.join_generation_if_whole();
                if extent.is_far_old {
                    // The folder may catch up before this session is anchored, and the next will not find it old.
                    self.target = self.target.and(Some(Target::of(extent, self.tenure.is_none())));
                    if extent.has_far_forgotten() || !self.has_anchored_refusals {
                        self.backfiller.yield_refusals(standing.holdings.refusals_version);
                    }
                }
                self.backfiller.note_agreed(standing.holdings);
                if standing.is_anchored {
                    self.anchor();
                    self.backfiller.open_exchange();
                    self.backfiller.handle_holdings(standing.holdings);
                    if !standing.offers_confirmations {
                        self.backfiller.note_no_confirmations_offered();
                    }
                    let (generation, term) = (standing.generation, self.tenure.as_ref().map_or(0, |it| it.term));
                    let base = stream.map(|stream| Revision { stream, generation, term, count: 0 });
                    base.into_iter().for_each(|base| self.revisions.handle_heard(base, standing.revision));
                    self.readers.answered = self.readers.answered.max(standing.echo.receivers);
                    self.judge_earlier_claims();
                }
            }
            Verdict::Stopped(stop, shown) => {
                let Lineage { folder, anchor, .. } = self.anchoring.lineage;
                let latest = if self.anchoring.state.has_missed_sessions { folder } else { anchor };
                // The generations of two streams say nothing of each other.
                let is_overtaken = session_state.claim.anchor < latest && stop != Stop::OtherStream;
                session_state.is_stray = is_overtaken && !self.anchoring.lineage.is_old(Lineage::default());
                let is_newcomer = self.target.is_some() && session_state.claim.ballot.epoch > self.gate.agreed_epoch();
                if session_state.far_stop.replace(stop).is_none() && is_newcomer {
                    session_state.spares_readers_until = Some(now + RETURN_PATIENCE);
                }
                self.target.take_if(|_| matches!(stop, Stop::Outdated | Stop::Unvouched) && !session_state.is_stray);
                shown.into_iter().for_each(|shown| self.anchoring.state.overrule.note_stop(shown));
                self.backfiller.end_agreement();
            }
        }
    }

    /// The sender has anchored this session's generation. This end does so ahead of the first batch.
    fn anchor(&mut self) {
        let Some(SessionState { claim, holder, extent: Some(extent), .. }) = self.session_state else { return };
        let is_new = self.anchoring.state.generation != claim.generation();
        self.judge_progress(claim.generation(), extent, is_new);
        if is_new {
            self.anchoring.anchor(claim.generation(), holder, extent.output, extent.reused);
            (self.written, self.is_foreign) = (Tip::default(), false);
        }
        self.anchoring.state.follow_leave(extent.reused);
        self.anchoring.state.confirm();
        self.anchoring.state.note_senders_demand(extent.requires_bookmarks);
        let first = self.target.filter(|_| !extent.is_far_old).unwrap_or(Target::of(extent, self.tenure.is_none()));
        let [due, head, saved] = [first.due, first.head, first.saved].map(|position| position.min(extent.head));
        self.target = Some(Target { due, head, saved, last: extent });
    }

    pub(super) fn join_generation_if_whole(&mut self) {
        if let Some(SessionState { claim, extent: Some(extent), .. }) = self.session_state
            && (!extent.is_far_old || self.ledger.synced().is_some_and(|synced| synced.mark.position >= extent.head))
        {
            self.anchoring.join(claim.generation());
            self.unread_through = 0;
        }
    }

    /// Waits until the log has been searched for the sender's mark.
    pub(super) fn hand_over(&mut self) {
        let (Some(session_state), Some(synced)) = (&mut self.session_state, self.ledger.synced()) else { return };
        let Handover::Asked { partial, saved, is_pairing_chosen } = session_state.handover else { return };
        let Some(kinship) = saved.map_or(Some(Kinship::Same), |mark| self.backfiller.compare(mark)) else { return };
        session_state.handover = Handover::Answered;
        let is_too_old = |mark: Mark| mark != synced.mark && synced.counts.writer_epochs.are_silent_on(mark.position);
        match kinship {
            Kinship::Unknown if saved.is_some_and(is_too_old) && !is_pairing_chosen => {
                session_state.stop = saved.map(|Mark { position, .. }| Stop::TooOld { position });
            }
            Kinship::Same | Kinship::Unknown => {
                synced.send(&self.identity.key, session_state.leg.session(), partial, &mut self.outbox)
            }
            Kinship::Forked if self.ledger.has_unconfirmed_tail() => self.rewind(),
            Kinship::Forked => session_state.stop = saved.map(|Mark { position, .. }| Stop::Forked { position }),
        }
    }

    fn rewind(&mut self) {
        self.ledger.queue_rewind();
        self.end_session();
    }

    /// The stream may have grown since they were made.
    fn judge_earlier_claims(&mut self) {
        self.readers.judge(&mut self.backfiller, self.target.map(|target| target.head));
    }

    pub(super) fn exchange_confirmations(&mut self) {
        self.recount_confirmed();
        if let Some(SessionState { extent: Some(extent), .. }) = self.session_state
            && self.backfiller.recall_confirmations(self.ledger.position(), extent.head, extent.reused)
        {
            self.judge_by_senders_copy(extent);
            self.recount_confirmed();
        }
        let last_session = self.readers.is_leaving.then(|| self.generation()).flatten();
        let farewell = last_session.and_then(|generation| Some((generation, self.progress.settled()?)));
        self.backfiller.share_confirmations(&mut self.outbox, farewell, |name| {
            let (confirmed, holder) = self.progress.shared(name);
            (confirmed, holder, !self.progress.latest(name).is_rolled_back)
        });
    }

    pub(super) fn send_revision(&mut self) {
        let heard = self.revisions.heard.map(|heard| heard.base.generation);
        if let Some(session_state) = self.session_state.as_ref().filter(|it| Some(it.claim.generation()) == heard) {
            self.revisions.send_if_due(session_state.leg.session(), &mut self.outbox);
        }
    }

    pub(super) fn answer_depositor(&mut self) {
        self.session_state.iter().for_each(|it| self.depository.answer_if_due(it.leg.session(), &mut self.outbox));
    }

    pub(super) fn take_item(&mut self, item: Item) -> Result<(), Broken> {
        self.follow_leg(item.session);
        let Some(session_state) =
            self.session_state.as_mut().filter(|session_state| session_state.leg.session() == item.session)
        else {
            return Ok(());
        };
        // Only an open session has other items, and they can overtake the status that says so.
        if !matches!(item.kind, Kind::Bridge | Kind::Bridged(_) | Kind::Probe(_)) {
            agree(&mut self.gate, &mut self.ledger);
        }
        match item.kind {
            _ if !session_state.inbox.admit(&item)? => {}
            Kind::Batch(digest) => {
                self.anchor();
                self.assembly = Assembly::default();
                let batch = Batch::parse(item.body).ok().filter(|batch| batch.end.digest == digest);
                self.ledger.queue(batch.ok_or(Broken)?)?;
            }
            Kind::Piece(piece) => {
                if let Some(checkpoint) = self.assembly.add(piece, &item.body, self.identity.far_keys())? {
                    self.anchoring.state.has_missed_sessions |=
                        self.anchoring.state.generation < session_state.claim.confirmed;
                    match self.ledger.synced().and_then(|synced| synced.fork_before(&checkpoint)) {
                        Some(position) => self.backfiller.note_fork(position),
                        None => self.ledger.queue_adoption(checkpoint)?,
                    }
                }
            }
            Kind::Backfill(backfill) => self.backfiller.handle_backfill(backfill, item.body),
            Kind::Found(finds) => self.backfiller.handle_found(finds),
            Kind::Ages => self.backfiller.handle_ages(&item.body)?,
            Kind::Confirmations => self.backfiller.handle_senders_confirmations(&item.body)?,
            Kind::Deposit => self.depository.handle_request(item.session, item.body),
            Kind::Refusals => {
                self.backfiller.handle_refusals(&item.body)?;
                self.judge_earlier_claims();
            }
            Kind::Bridge => session_state.bridge.push(Batch::parse(item.body).map_err(|_| Broken)?),
            Kind::Bridged(stop) => match self.ledger.queue_bridge(&std::mem::take(&mut session_state.bridge)) {
                true => self.end_session(),
                false => session_state.stop = Some(stop),
            },
            Kind::Probe(_) | Kind::Withdrawn | Kind::Revision(_) => {}
        }
        Ok(())
    }

    pub(super) fn end_session(&mut self) {
        self.session_state = None;
        self.ledger.drop_unfinished_request();
        self.backfiller.set_session(None);
        self.outbox.clear();
    }

    /// Waits until all that earlier sessions brought is synced, so that the grant's receipt is their last word.
    pub(super) fn begin_session_if_ready(&mut self) {
        if self.ledger.is_settled()
            && self.anchoring.is_synced()
            && self.tenure.as_ref().is_none_or(|tenure| tenure.has_committed(None))
            && let Some((claim, holder)) = self.gate.admit()
        {
            self.begin_session(Leg::first(claim.challenge), claim, holder);
        }
    }

    /// Carries on where this group's last leader has left off. The sender follows as soon as it hears of that.
    pub(super) fn resume(&mut self, Handoff { leg, ballot, generation }: Handoff) {
        let (challenge, turn) = (leg.session(), generation.turn);
        let claim = Claim { ballot, challenge, turn, anchor: generation, confirmed: generation };
        self.gate.inherit(generation);
        self.begin_session(leg, claim, self.anchoring.state.partner.expect("the session is anchored"));
    }

    /// Goes over to the sender's next leader, if `heard` is from one. That sends the same chain, so the queue stays.
    fn follow_leg(&mut self, heard: Session) {
        let Some(session_state) = &mut self.session_state else { return };
        if let Some(leg) = session_state.leg.following(Role::Sender, heard).filter(|&leg| leg != session_state.leg) {
            (session_state.leg, session_state.inbox, session_state.asked) = (leg, Inbox::default(), 0);
            (session_state.far_stop, session_state.is_stray) = (None, false);
            self.ledger.drop_unfinished_request();
            self.outbox.clear();
            self.outbox.begin(leg.session());
            self.backfiller.set_session(Some(leg.session()));
        }
    }

    fn begin_session(&mut self, leg: Leg, claim: Claim, holder: Holder) {
        self.outbox.begin(leg.session());
        self.backfiller.set_session(Some(leg.session()));
        let (inbox, partial) = (Inbox::default(), self.assembly.resume());
        self.session_state = Some(SessionState {
            leg,
            claim,
            holder,
            inbox,
            partial,
            handover: Handover::Unasked,
            bridge: Vec::new(),
            stop: None,
            far_stop: None,
            is_stray: false,
            spares_readers_until: None,
            extent: None,
            asked: 0,
        });
    }

    /// The session, once both of this end's disks have it.
    pub(super) fn anchored_session(&self) -> Option<Handoff> {
        let &SessionState { leg, claim, .. } = self.session_state.as_ref()?;
        Some(Handoff { leg, ballot: claim.ballot, generation: claim.generation() })
            .filter(|it| it.generation.lineage() == self.anchoring.synced_lineage)
    }

    pub(super) fn grant(&self) -> Option<Grant> {
        let session_state = self.session_state.as_ref()?;
        let inquiry = self.backfiller.inquiry().map_or(Remark::None, Remark::Inquiry);
        let has_joined = self.anchoring.synced_lineage.folder == session_state.claim.generation();
        let is_agreed = self.gate.agreed_epoch() == session_state.claim.ballot.epoch;
        // A batch that finds no room bars the next session, so none may come before confirmations can be taken.
        let is_ready =
            is_agreed && !self.backfiller.awaits_refusals() && !self.tenure.as_ref().is_some_and(Tenure::is_cold);
        // Not for those that may yet come, since the backfill is longer by all that the sender keeps.
        let are_readers_waiting = !self.has_reached(|target| target.due) || self.backfiller.has_delayed_readers();
        let is_restrained = self.backfiller.cleared_through == 0 || self.backfiller.leeway.is_any();
        let output = self.anchoring.state.output.max(self.written);
        let has_caught_up = self.tenure.as_ref().is_some_and(|it| it.has_caught_up)
            || self.target.is_some_and(|target| self.ledger.position() >= target.head);
        let anchored_end = self
            .tenure
            .as_ref()
            .and_then(|it| it.anchored_end(session_state.claim.anchor, session_state.claim.confirmed));
        // A restored group's labels have seen later sessions than its log.
        let anchor = self.anchoring.synced_lineage.anchor;
        let labelled = self.tenure.as_ref().map(Tenure::lost_generation).unwrap_or_default();
        Some(Grant {
            session: session_state.leg.session(),
            receipt: self.ledger.receipt().cloned(),
            reach: self
                .ledger
                .cut_off()
                .map_or_else(|| self.backfiller.files_end(self.ledger.position()), |it| it.last),
            has_unconfirmed_tail: self.ledger.has_unconfirmed_tail(),
            writer_epoch: self.ledger.end().writer_epoch,
            is_hiding: self.ledger.is_hiding(),
            agreed_epoch: self.gate.agreed_epoch(),
            testimony: Testimony {
                lineage: Lineage { anchor: anchor.max(labelled), ..self.anchoring.synced_lineage },
                output,
                assurance: Assurance::of(has_caught_up, anchored_end == Some(output.position)),
                ..self.anchoring.testimony([session_state.claim.anchor, self.anchoring.synced_lineage.anchor])
            },
            is_open: is_ready && session_state.extent.is_some_and(|extent| extent.is_far_old || has_joined),
            recovery_epoch: self.recovery_epoch_given,
            predecessor: self.anchoring.state.predecessor_of(session_state.holder, self.identity.far_keys()),
            echo: Echo { senders: session_state.asked, receivers: self.readers.asked },
            confirmed: self.backfiller.confirmed,
            // A sender whose disk is full prunes although it is held, and by these it would prune for this end too.
            limits: if self.are_readers_disputed { Default::default() } else { self.backfiller.receivers_limits },
            holds_pruning: is_restrained && are_readers_waiting
                || !self.can_be_read()
                || self.is_backfill_cut_off
                || self.are_readers_disputed,
            remark: self
                .backfiller
                .stop()
                .or(session_state.stop)
                .or(session_state.far_stop)
                .map_or(inquiry, Remark::Stop),
            partial: session_state.partial,
            probed: session_state.inbox.probed(),
            holdings: self.backfiller.holdings(),
        })
    }
}

fn agree(gate: &mut Gate, ledger: &mut Ledger) {
    gate.note_agreed();
    ledger.trust_tail();
}

//! The receiver's course through one session: grant it, hear the sender's verdict, then take its items.

use scree_base::NodeId;

use super::Receiver;
use super::gate::Gate;
use super::ledger::Ledger;
use crate::batch::Batch;
use crate::inbox::{Broken, Inbox};
use crate::job::Kinship;
use crate::recovery::tenure::{Handoff, Leg, Tenure};
use crate::transfer::Assembly;
use crate::wire::{
    Claim, Echo, Extent, Grant, Holder, Item, Kind, Lineage, Partial, Session, Speaker, Standing, Testimony, Tip,
    Verdict,
};
use crate::{Mark, Revision, Stop};

/// One session.
pub struct Dialogue {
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
    /// Once the sender has opened it.
    extent: Option<Extent>,
    /// The sender's count in the echo.
    asked: u32,
}

/// Of the checkpoint, to a sender that is behind.
enum Handover {
    Unasked,
    Asked { partial: Option<Partial>, saved: Option<Mark> },
    Answered,
}

impl Receiver {
    pub(super) fn handle_standing(&mut self, standing: Standing, Speaker { stream, holder, .. }: Speaker) {
        self.follow_leg(standing.session);
        let Some(dialogue) = self.dialogue.as_mut().filter(|dialogue| dialogue.leg.session() == standing.session)
        else {
            self.is_left |= standing.is_anchored && standing.generation > self.anchoring.lineage.anchor;
            return;
        };
        (self.is_left, self.is_out_of_step) = (false, false);
        self.outbox.handle_probed(standing.probed);
        dialogue.asked = standing.echo.senders;
        self.anchoring.state.follow_key(holder, self.identity.far_keys());
        // A session outlasts the replacement of a minority, and of no more.
        if holder.is_group() && self.anchoring.state.generation == dialogue.claim.generation() {
            self.anchoring.state.partner = Some(holder);
        }
        match standing.verdict {
            Verdict::Behind { partial, saved } if matches!(dialogue.handover, Handover::Unasked) => {
                dialogue.handover = Handover::Asked { partial, saved };
                self.hand_over();
            }
            Verdict::Behind { .. } => {}
            Verdict::Rewind => self.rewind(),
            Verdict::Open(extent) => {
                dialogue.extent = Some(extent);
                self.tenure.iter_mut().for_each(|tenure| tenure.granted = standing.incarnation);
                agree(&mut self.gate, &mut self.ledger);
                self.join_generation_if_whole();
                if extent.is_far_old {
                    // The folder may catch up before this session is anchored, and the next will not find it old.
                    self.target = self.target.and(Some(extent));
                    if extent.has_far_forgotten || !self.has_anchored_refusals {
                        self.keeper.yield_refusals(standing.holdings.refusals_version);
                    }
                }
                self.keeper.note_agreed(standing.holdings);
                if standing.is_anchored {
                    self.anchor();
                    self.keeper.open_exchange();
                    self.keeper.handle_holdings(standing.holdings);
                    if !standing.offers_confirmations {
                        self.keeper.note_no_confirmations_offered();
                    }
                    let (generation, term) = (standing.generation, self.tenure.as_ref().map_or(0, |it| it.term));
                    let base = stream.map(|stream| Revision { stream, generation, term, count: 0 });
                    base.into_iter().for_each(|base| self.revisions.handle_heard(base, standing.revision));
                    self.readers.answered = self.readers.answered.max(standing.echo.receivers);
                    self.judge_earlier_claims();
                }
            }
            Verdict::Stopped(stop) => {
                let Lineage { folder, anchor, .. } = self.anchoring.lineage;
                let latest = if self.anchoring.state.has_missed_sessions { folder } else { anchor };
                // The generations of two streams say nothing of each other.
                let is_overtaken = dialogue.claim.anchor < latest && stop != Stop::OtherStream;
                dialogue.is_stray = is_overtaken && !self.anchoring.lineage.is_old(Lineage::default());
                dialogue.far_stop = Some(stop);
                self.target.take_if(|_| matches!(stop, Stop::Outdated | Stop::Unvouched) && !dialogue.is_stray);
                self.anchoring.state.note_stop(dialogue.claim.anchor);
                self.keeper.end_agreement();
            }
        }
    }

    /// The sender has anchored this session's generation. This end does so ahead of the first batch.
    fn anchor(&mut self) {
        let Some(Dialogue { claim, holder, extent: Some(extent), .. }) = self.dialogue else { return };
        if self.anchoring.state.generation != claim.generation() {
            self.anchoring.anchor(claim.generation(), holder, extent.output, extent.reused);
            self.anchoring.state.confirm();
            (self.written, self.is_foreign) = (Tip::default(), false);
        }
        self.anchoring.state.note_senders_demand(extent.requires_bookmarks);
        let Extent { due, head, .. } = self.target.filter(|_| !extent.is_far_old).unwrap_or(extent);
        self.target = Some(Extent { due: due.min(extent.head), head: head.min(extent.head), ..extent });
    }

    pub(super) fn join_generation_if_whole(&mut self) {
        if let Some(Dialogue { claim, extent: Some(extent), .. }) = self.dialogue
            && (!extent.is_far_old || self.ledger.synced().is_some_and(|synced| synced.mark.position >= extent.head))
        {
            self.anchoring.join(claim.generation());
        }
    }

    /// Waits until the log has been searched for the sender's mark.
    pub(super) fn hand_over(&mut self) {
        let (Some(dialogue), Some(synced)) = (&mut self.dialogue, self.ledger.synced()) else { return };
        let Handover::Asked { partial, saved } = dialogue.handover else { return };
        let Some(kinship) = saved.map_or(Some(Kinship::Same), |mark| self.keeper.compare(mark)) else { return };
        dialogue.handover = Handover::Answered;
        let is_too_old = |mark: Mark| mark != synced.mark && synced.counts.seams.are_silent_on(mark.position);
        match kinship {
            Kinship::Unknown if saved.is_some_and(is_too_old) && self.anchoring.state.overrule.is_none() => {
                dialogue.stop = saved.map(|Mark { position, .. }| Stop::TooOld { position });
            }
            Kinship::Same | Kinship::Unknown => {
                synced.send(&self.identity.key, dialogue.leg.session(), partial, &mut self.outbox)
            }
            Kinship::Forked if self.ledger.has_doubtful_tail() => self.rewind(),
            Kinship::Forked => dialogue.stop = saved.map(|Mark { position, .. }| Stop::Forked { position }),
        }
    }

    fn rewind(&mut self) {
        self.ledger.queue_rewind();
        self.end_session();
    }

    /// The stream may have grown since they were made.
    fn judge_earlier_claims(&mut self) {
        self.readers.judge(&mut self.keeper, self.target.map(|target| target.head));
    }

    pub(super) fn exchange_confirmations(&mut self) {
        if let Some(Dialogue { extent: Some(extent), .. }) = self.dialogue
            && self.keeper.recall_confirmations(self.ledger.position(), extent.head)
        {
            self.readers.has_recalled = true;
            self.recount_confirmed();
        }
        self.keeper.share_confirmations(&mut self.outbox);
    }

    pub(super) fn send_revision(&mut self) {
        let heard = self.revisions.heard.map(|heard| heard.base.generation);
        if let Some(dialogue) = self.dialogue.as_ref().filter(|it| Some(it.claim.generation()) == heard) {
            self.revisions.send_if_due(dialogue.leg.session(), &mut self.outbox);
        }
    }

    pub(super) fn take_item(&mut self, item: Item) -> Result<(), Broken> {
        self.follow_leg(item.session);
        let Some(dialogue) = self.dialogue.as_mut().filter(|dialogue| dialogue.leg.session() == item.session) else {
            return Ok(());
        };
        // Only an open session has other items, and they can overtake the status that says so.
        if !matches!(item.kind, Kind::Bridge | Kind::Bridged(_) | Kind::Probe(_)) {
            agree(&mut self.gate, &mut self.ledger);
        }
        match item.kind {
            _ if !dialogue.inbox.admit(&item)? => {}
            Kind::Batch(digest) => {
                self.anchor();
                self.assembly = Assembly::default();
                let batch = Batch::parse(item.body).ok().filter(|batch| batch.end.digest == digest);
                self.ledger.queue(batch.ok_or(Broken)?)?;
            }
            Kind::Piece(piece) => {
                if let Some(checkpoint) = self.assembly.add(piece, &item.body, self.identity.far_keys())? {
                    self.anchoring.state.has_missed_sessions |=
                        self.anchoring.state.generation < dialogue.claim.confirmed;
                    match self.ledger.synced().and_then(|synced| synced.fork_before(&checkpoint)) {
                        Some(position) => self.keeper.note_fork(position),
                        None => self.ledger.queue_adoption(checkpoint)?,
                    }
                }
            }
            Kind::Refill(refill) => self.keeper.handle_refill(refill, item.body),
            Kind::Found(finds) => self.keeper.handle_found(finds),
            Kind::Ages => self.keeper.handle_ages(&item.body)?,
            Kind::Confirmations => self.keeper.handle_senders_confirmations(&item.body)?,
            Kind::Refusals => {
                self.keeper.handle_refusals(&item.body)?;
                self.judge_earlier_claims();
            }
            Kind::Bridge => dialogue.bridge.push(Batch::parse(item.body).map_err(|_| Broken)?),
            Kind::Bridged(stop) => match self.ledger.queue_bridge(&std::mem::take(&mut dialogue.bridge)) {
                true => self.end_session(),
                false => dialogue.stop = Some(stop),
            },
            Kind::Probe(_) | Kind::Withdrawn | Kind::Revision(_) => {}
        }
        Ok(())
    }

    pub(super) fn end_session(&mut self) {
        self.dialogue = None;
        self.ledger.drop_unfinished_request();
        self.keeper.set_session(None);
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
        let Some(dialogue) = &mut self.dialogue else { return };
        if let Some(leg) = dialogue.leg.following(NodeId::SENDER, heard).filter(|&leg| leg != dialogue.leg) {
            (dialogue.leg, dialogue.inbox, dialogue.asked) = (leg, Inbox::default(), 0);
            (dialogue.far_stop, dialogue.is_stray) = (None, false);
            self.ledger.drop_unfinished_request();
            self.outbox.clear();
            self.outbox.begin(leg.session());
            self.keeper.set_session(Some(leg.session()));
        }
    }

    fn begin_session(&mut self, leg: Leg, claim: Claim, holder: Holder) {
        self.outbox.begin(leg.session());
        self.keeper.set_session(Some(leg.session()));
        let (inbox, partial) = (Inbox::default(), self.assembly.resume());
        self.dialogue = Some(Dialogue {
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
            extent: None,
            asked: 0,
        });
    }

    /// The session, once both of this end's disks have it.
    pub(super) fn anchored_session(&self) -> Option<Handoff> {
        let &Dialogue { leg, claim, .. } = self.dialogue.as_ref()?;
        Some(Handoff { leg, ballot: claim.ballot, generation: claim.generation() })
            .filter(|it| it.generation.lineage() == self.anchoring.synced_lineage)
    }

    pub(super) fn grant(&self) -> Option<Grant> {
        let dialogue = self.dialogue.as_ref()?;
        let has_joined = self.anchoring.synced_lineage.folder == dialogue.claim.generation();
        let is_agreed = self.gate.agreed_epoch() == dialogue.claim.ballot.epoch;
        // A batch that finds no room bars the next session, so none may come before confirmations can be taken.
        let is_ready =
            is_agreed && !self.keeper.awaits_refusals() && !self.tenure.as_ref().is_some_and(Tenure::is_cold);
        // Not for those that may yet come, since the refill is longer by all that the sender keeps.
        let are_readers_waiting = !self.has_reached(|target| target.due) || self.keeper.has_delayed_readers();
        Some(Grant {
            session: dialogue.leg.session(),
            receipt: self.ledger.receipt().cloned(),
            reach: self.ledger.reach(),
            has_doubtful_tail: self.ledger.has_doubtful_tail(),
            seam: self.ledger.end().seam,
            is_hiding: self.ledger.is_hiding(),
            agreed_epoch: self.gate.agreed_epoch(),
            testimony: Testimony {
                lineage: self.anchoring.synced_lineage,
                output: self.anchoring.state.output.max(self.written),
                has_caught_up: self.tenure.is_some()
                    || self.target.is_some_and(|target| self.ledger.position() >= target.head),
                ..self.anchoring.testimony()
            },
            is_open: is_ready && dialogue.extent.is_some_and(|extent| extent.is_far_old || has_joined),
            incarnation: self.incarnation_given,
            predecessor: self.anchoring.state.predecessor_of(dialogue.holder, self.identity.far_keys()),
            echo: Echo { senders: dialogue.asked, receivers: self.readers.asked },
            confirmed: self.keeper.confirmed,
            limits: self.keeper.receivers_limits,
            holds_pruning: self.keeper.cleared_through == 0 && are_readers_waiting,
            stop: self.keeper.stop().or(dialogue.stop),
            partial: dialogue.partial,
            probed: dialogue.inbox.probed(),
            holdings: self.keeper.holdings(),
        })
    }
}

fn agree(gate: &mut Gate, ledger: &mut Ledger) {
    gate.note_agreed();
    ledger.trust_tail();
}

//! What the receiver does for its clients: the short calls, and what those share with a read.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use scree_api::BootTime;
use scree_log::{Disk, Span};
use scree_stream::{ConfirmError, FencingToken, Horizon, Question, ReadError, Receiver, Seen, Store, WayBack};
use tokio::sync::{Semaphore, watch};

use super::Receiving;
use super::history::History;
use super::leases::{Leases, fenced};
use super::liveness::{Heartbeat, POLL_JITTER_MAX};
use super::time_searches::TimeSearches;
use super::timeline::Timeline;
use crate::access::{Right, Rights};
use crate::call_error::{CallError, Cause};
use crate::driver::Driver;
use crate::leadership::stepped_down;
use crate::term::Term;

/// Reads of the log under way at once, which bounds what is unpacked and not yet counted.
const LOG_READS_MAX: usize = 8;
/// A change of a reader's standing is answered once it is on disk. That is looked for this often, for 5 s.
const SYNC_CHECK_GAP: Duration = Duration::from_millis(10);
const SYNC_CHECKS_MAX: usize = 500;
const SYNC_WAIT_MAX: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Service {
    pub driver: Arc<Driver<Receiving>>,
    pub store: Store,
    history: Arc<History>,
    /// Each stream has its own, since its disk may hang.
    log_reads: Arc<Semaphore>,
    timeline: Arc<Mutex<Option<Arc<Timeline>>>>,
    pub(super) time_searches: Arc<TimeSearches>,
    /// Where the timeline is kept.
    lasting_disk: Arc<dyn Disk>,
}

pub struct Confirmation {
    pub reader: String,
    pub position: u64,
    pub after: Option<Seen>,
    pub token: Option<String>,
    pub is_done_earlier: bool,
    pub is_on_purpose: bool,
    pub is_from_store: bool,
}

impl Service {
    pub fn new(driver: Arc<Driver<Receiving>>, store: Store, lasting_disk: Arc<dyn Disk>) -> Service {
        Service {
            history: Arc::new(History::new(store.clone())),
            driver,
            store,
            log_reads: Semaphore::new(LOG_READS_MAX).into(),
            timeline: Arc::default(),
            time_searches: Arc::default(),
            lasting_disk,
        }
    }

    /// It reads the log from the first call on, so a stream that nobody searches pays nothing. That call blocks.
    pub fn timeline(&self) -> io::Result<Arc<Timeline>> {
        match &mut *self.timeline.lock().expect("nothing panics under this lock") {
            Some(timeline) => Ok(timeline.clone()),
            none => Ok(none.insert(Timeline::start(self.store.log().clone(), self.lasting_disk.clone())?).clone()),
        }
    }

    pub async fn confirm(&self, rights: &Rights, confirmation: Confirmation) -> Result<(), CallError> {
        let Confirmation { reader, position, after, token, is_done_earlier, is_on_purpose, is_from_store } =
            confirmation;
        rights.require(Right::Confirm(&reader))?;
        let call = Call::begin(self).await?;
        let token = token.as_deref().map(FencingToken::parse);
        let check_lease = |leases: &mut Leases, receiver: &mut Receiver| match token {
            None if is_done_earlier => Ok(receiver.check_done(&reader, position)?),
            None if position == 0 => Ok(()),
            None => leases.check_untaken(Instant::now(), &reader),
            Some(Some(token)) if receiver.is_holder(&reader, token)? => {
                if !is_done_earlier {
                    leases.renew(Instant::now(), &reader);
                }
                Ok(())
            }
            Some(Some(token)) => {
                receiver.note_token(&reader, token);
                (is_done_earlier && receiver.has_begun_after(&reader, position)).then_some(()).ok_or_else(fenced)
            }
            Some(None) => Err(fenced()),
        };
        if let Some(seen) = after {
            // The claim of a reader from another history is to be judged all the same.
            if token.is_some() || !is_done_earlier {
                call.with_leases(check_lease)??;
            }
            call.check_confirm(&reader, position, seen).await?;
        }
        // Under one lock, or a standby could take over in between and be given what this confirms.
        let confirm = |leases: &mut Leases, receiver: &mut Receiver| {
            check_lease(leases, receiver).map(|()| {
                if !is_on_purpose && receiver.check_reader(&reader, position).is_ok() {
                    receiver.check_shared_done(&reader, position, if is_from_store { position } else { 0 })?;
                }
                receiver.handle_confirm_after(&reader, position, after)
            })
        };
        retry_while(&[ConfirmError::Unsynced], || call.with_leases(confirm)?).await??;
        call.await_sync(|receiver| receiver.synced_confirmation(&reader) >= position).await
    }

    /// Gives a heartbeat if one is wanted, how far the reader has confirmed if one is named, and whether it is leased.
    pub async fn poll(
        &self,
        rights: &Rights,
        wants_heartbeat: bool,
        reader: &str,
    ) -> Result<(Option<Heartbeat>, u64, bool), CallError> {
        rights.require(Right::Read)?;
        if !reader.is_empty() {
            rights.require(Right::Confirm(reader))?;
        }
        let call = Call::begin(self).await?;
        let heartbeat = if wants_heartbeat { Some(call.heartbeat().await?) } else { None };
        if !reader.is_empty() {
            let confirmed = call.drive(|receiver| recall(receiver, reader))??;
            call.await_sync(|receiver| receiver.synced_confirmation(reader) >= confirmed).await?;
        }
        call.with_leases(|leases, receiver| {
            (heartbeat, receiver.synced_confirmation(reader), leases.check_untaken(Instant::now(), reader).is_err())
        })
    }

    /// Gives what the operator must know about a rollback, and about confirmations that may be lost.
    pub async fn reset_reader(&self, rights: &Rights, reader: &str) -> Result<String, CallError> {
        rights.require(Right::Admin)?;
        let passing = [ConfirmError::Unsynced, ConfirmError::CatchingUp];
        let call = Call::begin(self).await?;
        let repeated = call.once_past(&passing, |receiver| receiver.repeat_forgotten(reader)).await??;
        let outcome = call.once_past(&passing, |receiver| receiver.reset_reader(reader)).await?;
        let is_unshared = outcome == Err(ConfirmError::Unsynced)
            && call.drive(|receiver| receiver.check_reader(reader, 0).is_ok())?;
        if !is_unshared {
            outcome?;
        }
        call.await_sync(|receiver| receiver.is_reset_synced(reader)).await?;
        tracing::info!(client = rights.to_string(), reader, "an operator has reset a reader");
        let forgotten = match (call.drive(|receiver| receiver.forgotten_confirmations(reader))?, repeated) {
            (Some(Span { first, last }), _) => format!(
                "Positions {first} to {last} may have been confirmed already, so an exclusive reader that would get \
                 them stays refused. Run `scree confirm` with what is done, and reset again to have the rest delivered."
            ),
            (None, Some(Span { first, last })) => {
                format!("Positions {first} to {last} may have been confirmed already, and now count as unconfirmed.")
            }
            (None, None) => String::new(),
        };
        let notice = format!("{} {forgotten}", call.way_back(reader).await?).trim().to_owned();
        if is_unshared {
            let words = format!(
                "the reset is in effect, but the sender has yet to take it; until then, the refusal would come back \
                 with the loss of the receiver's disk. {notice}"
            );
            return Err(Cause::Unavailable.with(words.trim_end_matches(['.', ' '])));
        }
        Ok(notice)
    }
}

/// The service for one call.
pub struct Call {
    pub service: Service,
    pub term: Term,
}

impl Call {
    pub async fn begin(service: &Service) -> Result<Call, CallError> {
        let term = Term::current(&service.driver)?;
        term.confirm(&service.driver).await?;
        Ok(Call { service: service.clone(), term })
    }

    pub fn drive<T>(&self, feed: impl FnOnce(&mut Receiver) -> T) -> Result<T, CallError> {
        self.service.driver.drive(|receiving, _| receiving.leadership.machine(self.term.number).map(feed))
    }

    pub fn with_leases<T>(&self, feed: impl FnOnce(&mut Leases, &mut Receiver) -> T) -> Result<T, CallError> {
        self.service
            .driver
            .drive(|it, _| Ok(feed(it.leases.watching_for_stalls(), it.leadership.machine(self.term.number)?)))
    }

    pub async fn off_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, CallError> {
        let (turn, driver) = (self.service.log_reads.clone().acquire_owned().await, self.service.driver.clone());
        let done = tokio::task::spawn_blocking(move || (driver.time_read(work), turn)).await;
        done.map(|(outcome, _)| outcome).map_err(|error| Cause::Internal.with(error))
    }

    /// Asks again for a while if the answer is one of `passing`.
    pub async fn once_past<T>(
        &self,
        passing: &[ConfirmError],
        question: impl Fn(&mut Receiver) -> Result<T, ConfirmError>,
    ) -> Result<Result<T, ConfirmError>, CallError> {
        retry_while(passing, || self.drive(&question)).await
    }

    /// Waits for the receiver's anchor, or for a majority of its group.
    pub async fn await_sync(&self, is_synced: impl Fn(&mut Receiver) -> bool) -> Result<(), CallError> {
        let mut syncs = self.service.driver.inspect(|receiving, _| receiving.reader_syncs.subscribe());
        let synced = async {
            while !self.drive(&is_synced)? {
                syncs.changed().await.map_err(|_| stepped_down())?;
            }
            Ok(())
        };
        let late = |_| Cause::Unavailable.with("the receiver has yet to write this reader's progress to its disk");
        tokio::time::timeout(SYNC_WAIT_MAX, synced).await.map_err(late)?
    }

    /// Waits only if nobody has asked for the sender lately.
    pub async fn heartbeat(&self) -> Result<Heartbeat, CallError> {
        loop {
            let heartbeat = self.service.driver.drive(|Receiving { leadership, liveness, .. }, _| {
                let (now, receiver) = (BootTime::now(), leadership.machine(self.term.number)?);
                liveness.ask_if_due(now, POLL_JITTER_MAX, receiver);
                Ok::<_, CallError>(liveness.heartbeat(now, &receiver.horizon()))
            })?;
            match heartbeat {
                Some(heartbeat) => return Ok(heartbeat),
                None => tokio::time::sleep(SYNC_CHECK_GAP).await,
            }
        }
    }

    pub fn subscribe(&self) -> Result<(watch::Receiver<Horizon>, Question), CallError> {
        self.service.driver.drive(|Receiving { leadership, horizon, .. }, _| {
            let receiver = leadership.machine(self.term.number)?;
            Ok((horizon.get_or_insert_with(|| watch::Sender::new(receiver.horizon())).subscribe(), receiver.ask()))
        })
    }

    async fn check_confirm(&self, name: &str, position: u64, seen: Seen) -> Result<(), CallError> {
        let claimed = position.max(seen.position);
        let check =
            |receiver: &mut Receiver| receiver.check_running().and_then(|()| receiver.check_reader(name, claimed));
        self.once_past(&[ConfirmError::Unsynced], check).await??;
        let horizon = self.drive(|receiver| receiver.horizon())?;
        let (history, own_name) = (self.service.history.clone(), name.to_owned());
        match self.off_thread(move || history.check(&own_name, seen, &horizon)).await? {
            Ok(true) => Ok(()),
            // There is nothing left to compare with, and nothing left to prune.
            Err(ReadError::Pruned { position: pruned, .. }) if position <= pruned => Ok(()),
            Ok(false) => Err(ConfirmError::CatchingUp.into()),
            Err(error) => Err(self.turn_away(name, error).await),
        }
    }

    /// Empty unless a rollback bounds the name's next start.
    async fn way_back(&self, name: &str) -> Result<String, CallError> {
        let bound = |it: &mut Receiver| it.is_set_back(name).then(|| (it.way_back(name), it.horizon()));
        let Some((way_back, horizon)) = self.drive(bound)? else { return Ok(String::new()) };
        let store = self.service.store.clone();
        let place = self.off_thread(move || name_place(&store, &horizon, way_back.earliest)).await?;
        Ok(advise(way_back, &place))
    }

    /// A named reader from another history stays refused, whatever it says next.
    pub async fn turn_away(&self, name: &str, error: ReadError) -> CallError {
        if matches!(error, ReadError::NeedsMark(_)) {
            self.service.driver.inspect(|role, now| role.leadership.plain_refused_at = Some(now));
        }
        let ReadError::OtherHistory { position } = error else { return error.into() };
        match self.once_past(&[ConfirmError::Unsynced], |receiver| receiver.refuse_reader(name, position)).await {
            Ok(Err(refusal @ ConfirmError::Refused(_))) => refusal.into(),
            Ok(_) => error.into(),
            Err(deposed) => deposed,
        }
    }
}

/// What an operator is to do with a reader's store. `place` names the way's earliest position.
pub fn advise(way_back: WayBack, place: &str) -> String {
    match way_back.is_exact {
        true => format!("It is to go back to {place}, if it is further."),
        false => format!(
            "Only its store shows how far it has had the present stream: keep that up to the last of its marks that \
             `scree read --after` takes, and give that mark to `scree confirm`, without the fencing token after \
             its second colon. No message up to {place} is in doubt."
        ),
    }
}

/// In words, with the mark as `scree read --after` takes it, unless that is pruned. It blocks.
pub fn name_place(store: &Store, horizon: &Horizon, position: u64) -> String {
    match (position > 0).then(|| store.reader(position, true).mark(horizon, position)) {
        Some(Ok(Some(seen))) => format!("position {position} (mark {position}:{})", hex::encode(seen.digest.0)),
        _ => format!("position {position}"),
    }
}

/// How far that reader has confirmed.
pub fn recall(receiver: &Receiver, reader: &str) -> Result<u64, ConfirmError> {
    match receiver.confirmations().contains_key(reader) {
        true => receiver.recalled_confirmation(reader).ok_or(ConfirmError::CatchingUp),
        false => Err(ConfirmError::UnknownReader(reader.to_owned())),
    }
}

async fn retry_while<T>(
    passing: &[ConfirmError],
    ask: impl Fn() -> Result<Result<T, ConfirmError>, CallError>,
) -> Result<Result<T, ConfirmError>, CallError> {
    for _ in 0..SYNC_CHECKS_MAX {
        match ask()? {
            Err(error) if passing.contains(&error) => tokio::time::sleep(SYNC_CHECK_GAP).await,
            answer => return Ok(answer),
        }
    }
    ask()
}

impl From<ReadError> for CallError {
    fn from(error: ReadError) -> CallError {
        let cause = match error {
            ReadError::Pruned { .. } | ReadError::Ahead { .. } => Cause::OutOfRange,
            ReadError::Lost { .. } => Cause::Lost,
            ReadError::Stopped(..)
            | ReadError::OtherHistory { .. }
            | ReadError::NeedsMark(_)
            | ReadError::Unvouched { .. }
            | ReadError::Unproven { .. } => Cause::Refused,
            ReadError::Disk(..) | ReadError::Unreadable { .. } => Cause::Unavailable,
        };
        cause.with(error)
    }
}

impl From<ConfirmError> for CallError {
    fn from(error: ConfirmError) -> CallError {
        let cause = match error {
            ConfirmError::UnknownReader(_) => Cause::UnknownName,
            ConfirmError::CatchingUp | ConfirmError::Leaving | ConfirmError::Unsynced => Cause::Unavailable,
            ConfirmError::Refused(_)
            | ConfirmError::Stopped(_)
            | ConfirmError::NeedsMark(_)
            | ConfirmError::RolledBack
            | ConfirmError::Undone { .. }
            | ConfirmError::Forgotten { .. }
            | ConfirmError::MayBeFenced { .. } => Cause::Refused,
        };
        cause.with(error)
    }
}

//! What the two ends have in common, for whoever runs them.

use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use scree_base::{Charter, Instant, NodeId, SecretKey, Signed, Verified};
use scree_log::Disk;

use crate::backfill::Backfiller;
use crate::given_up::GivenUp;
use crate::identity::Identity;
use crate::recovery::anchored::Anchoring;
use crate::recovery::tenure::Tenure;
use crate::recovery::writer_epochs::WriterEpoch;
use crate::store::Recovered;
use crate::{Done, Job, MeshCall, OpenError, Receipt, Report, Role, Settings, Store, Worker};

/// A [`Sender`](crate::Sender) or a [`Receiver`](crate::Receiver).
///
/// Hand over all the inputs that are waiting, since those make up the next commit. Then drain `poll_mesh`, ask
/// `poll_job` for each worker, and sleep until the next input or `poll_timeout`.
pub trait Endpoint {
    /// `item` and `status` must have been written by the far end, but need not be fresh, in order or new.
    fn handle_item(&mut self, now: Instant, item: Bytes);
    fn handle_status(&mut self, now: Instant, status: Bytes);
    fn handle_done(&mut self, now: Instant, done: Done);
    fn handle_timeout(&mut self, now: Instant);
    /// Gives no further job for a worker until its last is done.
    fn poll_job(&mut self, now: Instant, worker: Worker) -> Option<Job>;
    fn poll_mesh(&mut self) -> Option<MeshCall>;
    fn poll_timeout(&self) -> Option<Instant>;
    /// `charter` must be of the same node and root, and accept `key`. Nothing on disk depends on either.
    fn reload(&mut self, charter: &Verified<Charter>, key: SecretKey);
    fn report(&self) -> Report;

    /// Panics if the state breaks a rule that holds between any two inputs. Only simulators call it, after every step.
    fn check_invariants(&self) {}

    /// Whether this process lets clients reach the stream. It holds until the next call, and before the first it does not.
    fn set_served(&mut self, _is_served: bool) {}

    /// The same for whether the members of a receiver's group differ in whom pruning waits for. Nothing is pruned then.
    fn set_readers_disputed(&mut self, _are_disputed: bool) {}

    /// The same for whether a probe of this end's disk fails or hangs. A full disk does neither.
    fn set_disk_dead(&mut self, _is_dead: bool) {}
}

/// What a [`Seated`](crate::Seated) needs of a sender or a receiver. None of it is of use outside this crate.
pub trait Machine: Endpoint + Sized {
    const ROLE: Role;
    /// Its site in the stream `main`.
    const END: NodeId = Self::ROLE.site(NodeId::SENDER);

    fn new(parts: Parts) -> Self;
    fn backfiller(&self) -> &Backfiller;
    fn backfiller_mut(&mut self) -> &mut Backfiller;
    fn shared(&mut self) -> Shared<'_>;
    fn into_backfiller(self) -> Backfiller;
    /// Of a leader's own disk, for as long as it lasts. The group tries its writes again by itself.
    fn set_disk_failure(&mut self, failure: Option<String>);
    fn saved_position(&self) -> u64;
    fn is_stopped(&self) -> bool;
    /// Messages have waited seconds for their receipts, as the sender last found.
    fn is_late(&self) -> bool;
    /// Asks the far end of this stream for a sign of life, unless a question is open already.
    fn ask_far_end(&mut self, now: Instant);
    /// When the question that is open was asked. Under a limit of age, a sender also asks by itself.
    fn unanswered_since(&self) -> Option<Instant>;

    /// How far it takes its log to be on disk.
    fn synced_position(&self) -> u64 {
        self.saved_position()
    }

    /// By a sender, since it was made.
    fn given_up(&self) -> Option<&GivenUp> {
        None
    }

    /// That of a sender's batches.
    fn writer_epoch(&self) -> Option<WriterEpoch> {
        None
    }

    /// A sender may call its messages accepted up to `position`. Says whether others wait for nothing else.
    fn note_vouched(&mut self, _position: u64) -> bool {
        false
    }

    /// Of a sender that steps down. No producer has heard of a higher one.
    fn last_receipt(&self) -> Option<Signed<Receipt>> {
        None
    }

    /// Gives that to the leader of the very next term, which then needs none from the receiver to take requests.
    fn inherit_receipt(&mut self, _: Instant, _: Signed<Receipt>) {}

    /// When it will have a commit without any further input.
    fn commit_due_at(&self) -> Option<Instant> {
        None
    }
}

/// The parts of a leader's machine that its group changes too.
pub struct Shared<'a> {
    pub backfiller: &'a mut Backfiller,
    pub tenure: &'a mut Tenure,
    pub anchoring: &'a mut Anchoring,
}

impl<'a> Shared<'a> {
    pub fn new(
        backfiller: &'a mut Backfiller,
        tenure: &'a mut Option<Tenure>,
        anchoring: &'a mut Anchoring,
    ) -> Shared<'a> {
        Shared { backfiller, tenure: tenure.as_mut().expect("it leads a group"), anchoring }
    }
}

/// What a machine starts from.
pub struct Parts {
    pub identity: Identity,
    pub settings: Settings,
    pub recovered: Recovered,
    pub backfiller: Backfiller,
    pub tenure: Option<Tenure>,
    pub rng: ChaCha20Rng,
}

/// Starts a lone end from its two disks.
pub fn open<E: Machine>(
    [disk, anchor]: [Arc<dyn Disk>; 2],
    charter: &Verified<Charter>,
    key: SecretKey,
    settings: Settings,
    seed: [u8; 32],
) -> Result<(E, Store), OpenError> {
    let identity = Identity::new(E::ROLE, &settings, charter, key)?;
    let mut rng = ChaCha20Rng::from_seed(seed);
    let (store, recovered) = Store::open(E::ROLE, disk, anchor, &settings, rng.random())?;
    let backfiller =
        Backfiller::new(E::ROLE, recovered.retention.clone(), recovered.held.clone(), recovered.holes.clone());
    Ok((E::new(Parts { identity, settings, recovered, backfiller, tenure: None, rng }), store))
}

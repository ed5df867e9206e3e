//! One log on 1, 3 or 5 members, by Raft, on disks that may come back old or empty.
//!
//! A [`Member`] is the protocol, and does no IO. A [`Store`] runs its jobs against a disk. The application proposes
//! batches and notes at the leader, and applies the [`Event`]s at every member.
//!
//! Raft assumes that a disk keeps what it has synced. Here no member trusts its disk after a start:
//!
//! 1. Each start, an *incarnation*, begins as *recovering*. It is *current* once it has synced a committed entry that
//!    names it.
//! 2. A current candidate wins with a majority of current members. Any candidate wins with all members, which is a
//!    *cold* election. Only a majority of those need sync the term.
//! 3. A recovering member's acknowledgements count only for a leader that it has helped to elect in a cold election.
//! 4. Each message is for one incarnation, and a member grants only a vote that raises its term.
//! 5. After a cold election the group takes no batch before it has elected a leader in a new *recovery epoch*, the
//!    upper half of the term. The number comes from outside, since all of the group's disks may be old.
//! 6. Members work together only under the same [`Roster`], and pass on the newest. That retires a key at once. A new
//!    key counts only for a member whose config has it, and a cold election needs that of every voter.
//! 7. The far end keeps a [`Witness`], and gives no session to a roster that it has seen replaced.
//! 8. Elections compare each log's [`Rank`] first, so terms that were won without the far end only break ties.
//! 9. A cut deletes only what was never committed. It sets all else aside, for the application to judge.
//! 10. A member whose log is damaged gives a candidate whatever of the rest follows that one's log, before it votes.
//!
//! So a committed batch lasts as long as the members that have lost data, and are not yet current again, are a minority.
#![forbid(unsafe_code)]

mod entry;
mod job;
mod limits;
mod member;
mod replica;
mod roster;
mod store;
mod stranded;
mod terms;
pub mod wire;
mod witness;

pub use entry::{Entry, Kind, Label, Point, Rank, Snapshot};
pub use job::{Done, Job, Worker};
pub use limits::{DIRECT_BYTES_MAX, FRAME_BYTES_MAX, NOTE_BYTES_MAX, SOFT_STATE_BYTES_MAX, STATE_BYTES_MAX, TICK};
pub use member::{
    BadFrame, Config, Event, Member, MemberReport, Read, Refusal, Report, Standing, Stranding, Transmit, Wait,
};
pub use roster::{BadRoster, Holder, Roster, Seat};
pub use store::{
    Hooks, OnDamage, OpenError, Recovered, Store, check_end, found, found_with_batches, has_served, is_founded,
    stored_recovery_epoch, stored_snapshot,
};
pub use stranded::Stranded;
pub use wire::Fitness;
pub use witness::{Introduction, RecoveryEpoch, Superseded, Witness};

//! Keeps the formats on the wire from changing unnoticed. The targets' seeds are the samples.

use scree_base::{Malformed, decode, encode};
use scree_fuzz::Target;
use scree_mesh::limits::STATUS_BYTES_MAX;
use scree_stream::wire::{ReceiverStatus, Remark, SenderStatus, Verdict};
use scree_stream::{Mark, Stop, StreamId};

/// If one of these has to change, so does the version of that format. `crates/mesh/FORMATS.md` says where each is.
const DIGESTS: [(&str, &str); 3] =
    [("connection", "4bfb23f81afd0ebe"), ("frame", "40552647672dc484"), ("stream", "8b85915c9486455c")];

#[test]
fn each_version_is_written_as_it_always_was() {
    let digest = |name| blake3::hash(&encode(&(Target::named(name).unwrap().seeds)())).to_hex()[..16].to_owned();
    assert_eq!(DIGESTS.map(|(name, _)| (name, digest(name))), DIGESTS.map(|(name, known)| (name, known.to_owned())));
}

/// The mesh endpoint asserts on that, so a longer one would end the process.
#[test]
fn the_longest_statuses_fit_the_mesh_endpoint() {
    let (mut senders, mut receivers) = (fullest(decode::<SenderStatus>), fullest(decode::<ReceiverStatus>));
    let grant = receivers.grant.as_mut().unwrap();
    grant.remark = Remark::Stop(Stop::Lost { first: 1, last: 2 });
    let saved = Some(Mark::origin(fullest(decode::<StreamId>)));
    senders.standing.as_mut().unwrap().verdict =
        Verdict::Behind { partial: grant.partial, saved, is_pairing_chosen: true };
    let lengths = [encode(&senders).len(), encode(&receivers).len()];
    println!("{lengths:?} bytes");
    assert!(lengths.iter().all(|&length| length <= STATUS_BYTES_MAX));
}

/// The carrier keeps the number of streams in the other bits.
#[test]
fn a_status_begins_with_0_or_1() {
    let [mut senders, mut receivers] =
        [encode(&fullest(decode::<SenderStatus>)), encode(&fullest(decode::<ReceiverStatus>))];
    (senders[0], receivers[0]) = (2, 2);
    assert!(decode::<SenderStatus>(&senders).is_err() && decode::<ReceiverStatus>(&receivers).is_err());
}

/// A byte of 1 makes each option `Some`, also one that is added later. The longest variants are left to the caller.
fn fullest<T>(decode: impl Fn(&[u8]) -> Result<T, Malformed>) -> T {
    (0..2 * STATUS_BYTES_MAX).find_map(|length| decode(&vec![1; length]).ok()).unwrap()
}

//! Keeps the formats on the wire from changing unnoticed. The targets' seeds are the samples.

use scree_base::encode;
use scree_fuzz::Target;

/// If one of these has to change, so does the version of that format. `docs/operations.md` says where each is.
const DIGESTS: [(&str, &str); 3] =
    [("connection", "2a10e026eb1e651f"), ("frame", "11c23d2d87a7f3b7"), ("stream", "c5a266b50a3bc730")];

#[test]
fn each_version_is_written_as_it_always_was() {
    let digest = |name| blake3::hash(&encode(&(Target::named(name).unwrap().seeds)())).to_hex()[..16].to_owned();
    assert_eq!(DIGESTS.map(|(name, _)| (name, digest(name))), DIGESTS.map(|(name, known)| (name, known.to_owned())));
}

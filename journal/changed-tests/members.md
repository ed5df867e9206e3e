# Tests that were changed for members in the mesh

| old | why | successor |
|---|---|---|
| `version_9_is_sealed_as_it_always_was` | The end-to-end version became 10 for the stream's sake. The seal for groups had passed with version 9's digest. | `version_10_is_sealed_as_it_always_was` |
| the other tests in `endpoint/seal.rs` | `Seal` now takes its readers, and each far key with its member. | the same, with the same assertions |

# A growth went ahead without one of the streams

**Found by** an independent test of several streams and groups.

**How it showed.** After a rotation, a growth beside an empty folder dropped five accepted messages with status 0. Beside a dead disk, that stream could never open again.

**Cause.** Only `main`'s anchor was told of the new key, so the other passed for a replaced machine's. The start skipped each stream that it could not read, and then asked only `main` whether the site had grown.

**Fix.** `folders/growth.rs` decides over the one list of streams. It is the same machine if any anchor names its key, or is away. It stays alone until every stream can grow, and is a member once any has.
An anchor that is retired unused first has its ring set aside, so the status names those messages.

**Test.** `several_streams/growth.rs`.

**Cost.** A dead disk of any stream delays the growth of all.

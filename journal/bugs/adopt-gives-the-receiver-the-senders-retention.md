# `stream adopt` gave the receiver the sender's retention

**Found by** an independent test of several streams and groups.

**How it showed.** After a change of the root key by the manual, both ends pruned 7,400 of 10,000 messages that a named reader had not confirmed.

**Cause.** One site's settings went into both configs, so the receiver lost its `readers`. `data`, `anchor` and `kafka` were dropped too.

**Fix.** It demands both sites' configs, and copies each one's section whole. Writing the defaults was rejected, since the stream would then open on empty folders.

**Test.** `a_new_root_key_leaves_each_site_its_own_settings` in `several_streams/commands.rs`.

**Cost.** The command takes a second `--config`.

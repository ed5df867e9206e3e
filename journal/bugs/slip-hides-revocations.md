# A slip in a config hid its revocations

**Found by** an independent test of the operator's tools.

**How it showed.** A reload is to revoke even beside a broken file. With an unclosed `[` above the list, a second `revoked` line or a Latin-1 letter, it failed aloud and revoked nothing.

**Cause.** The list was looked up in what the parser had recovered of the whole file.

**Fix.** Each line whose key is `revoked` is also parsed by itself, with those that follow. An independent test showed that a first form, which searched for the word, missed a quoted key and took `unrevoked`. A slip inside the list can still hide it.

**Test.** `no_slip_in_a_config_hides_its_revocations` in `crates/node/src/config.rs`.

**Cost.** In a broken file, a list under the wrong heading revokes too.

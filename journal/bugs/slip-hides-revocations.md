# A slip in a config hid its revocations

**Found by** an independent test of the operator's tools.

**How it showed.** A reload is to revoke even beside a broken file. With an unclosed `[` above the list, a second `revoked` line or a Latin-1 letter, it failed aloud and revoked nothing.

**Cause.** The list was looked up in what the parser had recovered of the whole file.

**Fix.** Each `revoked` outside a comment is parsed from where it begins.

**Test.** `no_slip_in_a_config_hides_its_revocations` in `crates/node/src/config.rs`.

**Cost.** In a broken file, a list under the wrong heading revokes too.

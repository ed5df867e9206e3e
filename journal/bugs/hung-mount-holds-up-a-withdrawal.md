# A mount that hung held up every revocation and withdrawal

**Found by** reading the code. It had been listed as a reload that waits for the node's own folder.

**How it showed.** With the anchor's copy of the membership log hanging, SIGHUP revoked nothing, and no published change was taken, for good.

**Cause.** One thread takes reloads and changes, and it read and wrote the config, the keys, the anchor and the data folder itself. Only the TLS files had a time limit. It also looks at its copies every 10 s, so it was stuck before anybody asked.

**Fix.** That thread touches no disk. It hands each job to `Errands`, one for each place that may be a mount of its own, and gives up after 10 s. While a job hangs, the next for that place fails at once.
The keys and the TLS policy now come before the labels and the notes. An endpoint that cannot store a change works under it, but does not confirm it.

**Tests.** `nor_does_an_anchor_that_hangs` in `crates/scree/tests/plain/withdrawals.rs`, and the one in `crates/node/src/errand.rs`.

**Cost.** A short-lived thread for each job. The first withdrawal after a mount has begun to hang can wait 10 s for each place. A config that hangs can of course revoke nothing, and the reload then fails.

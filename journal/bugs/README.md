# The bugs

One file for each bug that was known at 96a3072 or has been found since: how it showed, its cause, the fix, the test and the cost. A line that begins "Attacked" says how somebody
who did not write the fix tried to break it. [The promises](../../docs/promises.md) have the latest check, and [changed tests](../changed-tests.md) the verdict on each test that was changed.

## Open

Worst first. Each test runs, and is expected to fail.

| bug | what is left | test | next |
|---|---|---|---|
| [W1](w1-displaced-endpoints.md) | two displaced machines, or one and a far end that has lost its anchor, reuse saved positions | `two_displaced_machines...`, `a_displaced_sender_refills_no_receiver...` | no fix is possible at the two ends |
| [N8](n8-abandoned-history.md), [W6](w6-unvouched-commit.md) | a fork, or a backup's last commit, from over 65,536 starts ago or before format 3 | two in `seams.rs` | a chain of seams in place of a list; not tried |
| [W6](w6-file-put-back.md) | a later version of a file that has rotted displaces an intact earlier one | `a_file_is_not_dropped_for_a_later_version_that_has_rotted` | read both before dropping one; not tried |
| [W7](w7-deleted-while-down.md) | a last segment that is cut or zeroed while the sender is down passes for a backup; so may a deletion after a power cut | none | no fix is possible for the first, since the folders are the same. The second takes a sync |
| [G4](g4-stolen-keys.md), [G5](g5-moving-path-in-molasses.md) | stolen keys; a moving path under `molasses` | two in `progress/gangs.rs` | flooding in order, as a last resort; not built |
| [G1](g1-unjudged-guarantee.md) | a thin siege; every turn cut short, which is new with its fix | `a_thin_siege...`, `a_turn_outlasts_a_pause...` | credit the ladder with the bytes that it puts in order |
| [G7](g7-hinting-dropper.md) | in a siege the dropper does not stand out | `a_hinting_dropper..._in_a_siege` | not tried |
| [G8](g8-search-fills-a-line.md) | the search fills a narrow line, or the way back | two in `progress/lines.rs` | tried, and partly mended |
| [G9](g9-lossy-links.md) | lossy links, with real processes | `parity_mends_nine_full_groups...` | tried, and partly mended. Trace QUIC's window |
| [G9](g9-extreme-links.md) | slow, narrow, long and wide paths | those in `progress/links.rs`, one in `trickle.rs` | three tries failed. Doubling patience is f52c6ec |
| [G10](g10-gaps-in-the-proof.md) | a flooded line; gaps in the proof | `a_line_that_corrupt_neighbours_flood_is_used` | not tried |
| [C8](c8-common-bound.md) | junk over QUIC has a long honest link cut off | `junk_that_turns_over_faster...` | a bound for each direction |
| [W4](w4-full-disk-waits-for-room.md) | three ways for a full disk to wait for room to be made by hand | three in `recovery/pruning.rs` | not tried |
| [W6](w6-early-pruning.md) | a damaged sender stays stopped beside an old or empty receiver | `a_damaged_sender_goes_on...` | going on could reuse positions that were read |
| [S2](s2-refill-holds-up-stream.md) | a path that narrows in a refill; a refill that is slow behind a backlog, or under varying delay | two in `recovery/refills.rs`, one in `pace.rs` | a second queue in the port |
| [S4](w2-dead-branch.md) | a backup restored over a long log is read into memory | `a_backup_that_is_restored_over_a_long_log...` | not tried |
| [S5](s5-clients-that-hang.md) | a client's line that needs over 7 s for one message | `the_longest_message_gets_through...` | not tried |
| [a relay's charter](old-charter-at-a-relays-restart.md) | a restart takes an old one | `a_relay_that_restarts_refuses_an_old_charter` | whoever can put it back can remove any note |
| [T2](t2-drills.md) | the drill `shown-not-saved` times out, and CI runs no drill | `a_sender_that_restarts_with_a_backlog...`, for one cause | trace the 24% |
| [T3](t3-other-seeds.md) | two tests fail on other seeds, and break no promise | `..._in_another_mesh`, `..._on_other_seeds` | not tried |
| [S3](s3-takeovers.md) | a twin with the same key at another address never gets in | the drill `twins-on-shared-links` shows it; none is expected to fail | relays cannot tell it from a thief, so a standby there needs its own key |
| [the trial](t3-seeds-of-the-trial.md) | three seeds fail: two seem to be its own fault, and one stop of a restored sender is not diagnosed | three in `seeds.rs` | diagnose 9708162, and mend the trial |
| T4 | statements and figures in the documents that are of earlier code | none | not begun, but for what the fixes changed |

**Not yet attacked by anybody but their authors:** [the sync of a torn register](s4-checkpoint-went-back.md), [the scanner's last mend](w7-batch-unreadable-after-failing-syncs.md), [cancelled calls](c4-cancelled-calls.md),
and the last mend of [G3](g3-slow-router.md). [W2's second restore](w2-restored-twice.md), [the note's place](w1-note-ahead-of-the-log.md), [the floors](w6-floor-beyond-a-rollback.md) and many other sequels were attacked by reading only.

**Suspected, and not shown:** replayed timed packets may cost a relay two signatures each while its budget is full. A gRPC client that never empties its table of headers is charged
up to 108 MiB for a connection; only tonic, grpcio and Node were tried. A bad sector under the anchor's note may fail each commit on some file systems.
A start in doubt fails if the disk's quota, and not its room, is used up. A sealed file that is moved out of a folder in doubt passes for vouched.

**Seen, and without a test:** on overloaded cores, a reader that a restored receiver held was overtaken by `keep_bytes`, and got `OUT_OF_RANGE` (the drills `empty-after-pruning` and `old-after-pruning`, once each).

## What the fixes cost

The endpoints speak version 7, and must be upgraded together. Data folders become format 3, which the earlier program refuses. Each endpoint needs a folder for its anchor, on another disk that is as quick.
Without the sender, a read ends only with `--allow-behind`. Each file has its own costs.

96a3072 against caa434a, in three alternating runs on a machine of 32 cores. All held the full rate, with no violation. The top rate was not measured.

    bench/audit --seed 8101 'calm --seconds 10' 'corvane --seconds 20' 'field --seconds 20'

| | median wait, ms | | p99, ms | | cores | |
|---|---|---|---|---|---|---|
| | before | after | before | after | before | after |
| `calm` | 34 | 36 | 38-39 | 41-42 | 5.5-5.6 | 5.6-5.7 |
| `corvane` | 42-44 | 45-49 | 51-52 | 55-66 | 8.7-8.8 | 9.1-9.9 |
| `field` | 72-95 | 86-125 | 184-400 | 321-417 | 10.0-11.1 | 11.2-12.5 |

## All files

A bug is fixed unless it is [listed above](#open).

### W: lost data and wrong answers

- [W1, sequel: a crash stopped a matching pair of backups](w1-crash-after-a-rollback.md)
- [W1: a displaced endpoint gave saved positions to other messages](w1-displaced-endpoints.md)
- [W1, sequel: the anchor noted a commit that the log then dropped](w1-note-ahead-of-the-log.md)
- [W1, sequel: after a power cut a recent backup passed for current](w1-note-lost-in-a-power-cut.md)
- [W1, sequel: `scree reinstate --overrule` did not work as the guide has it](w1-overruling-as-root.md)
- [W1, sequel: with saved messages lost, two receivers took turns for ever](w1-two-receivers-with-a-loss.md)
- [W2: a dead branch in a restored folder was output](w2-dead-branch.md)
- [W2, sequel: a second restore made a dead write look vouched for](w2-restored-twice.md)
- [W2, sequel: another start's files vouched for a dead write](w2-vouched-by-another-start.md)
- [W3: `keep_seconds` deleted messages that were seconds old](w3-clock-step.md)
- [W4: another stream's folder had the only copy pruned](w4-foreign-folder.md)
- [A full disk waited for an agreement that needed room](w4-full-disk-waits-for-room.md)
- [W5: a restored receiver answered for named readers](w5-readers-before-catch-up.md)
- [A sender pruned the backup that was restored to mend a loss](w6-backup-pruned-before-it-mends.md)
- [W6: the sender pruned early, and a rewind could delete the last copy](w6-early-pruning.md)
- [A start deleted the longer version of a file](w6-file-put-back.md)
- [A floor from a slow backup passed new messages off as pruned](w6-floor-beyond-a-rollback.md)
- [A folder from several times made pruning early](w6-mixed-folders.md)
- [A rewind deleted the last copy of a saved commit](w6-unvouched-commit.md)
- [W7: accepted messages went from a disk that was kept](w7-accepted-on-a-kept-disk.md)
- [W7, sequel: the sender could not read a batch that it had synced](w7-batch-unreadable-after-failing-syncs.md)
- [W7: the sender's last segment was deleted while it was down](w7-deleted-while-down.md)
- [W8: a reader went on in another history](w8-reader-in-another-history.md)
- [W8, sequel: three waits of readers that never ended, or gave no reason](w8-waits-with-a-mark.md)
- [W9: after an error, readers claimed the end of the stream](w9-false-end.md)
- [W10: `scree read` printed one message as two commands](w10-one-message-as-two.md)
- [W11: `CATCHING_UP` carried a false number, and a receipt could be empty](w11-false-numbers-and-empty-receipts.md)
- [W11: a crash accepted the front of a request](w11-front-of-a-request.md)
- [W11, sequel: a plain producer stalled for good after `CATCHING_UP`](w11-plain-producer-stalls.md)
- [W12: a signal ended `send` without its name](w12-send-without-its-name.md)
- [W13: "healthy" with a hung thread, a hung disk or a window of 0](w13-healthy-while-hung.md)
- [W13: four more ways to be "healthy" while something hangs](w13-healthy-while-idle.md)
- [W13: the receiver said "healthy" while the sender was dead](w13-hoarded-signs-of-life.md)
- [W14: an ended exclusion was shown for ever](w14-ended-terms.md)
- [W14: the status blames a sound disk, an honest producer or a router that is turned off](w14-false-blame.md)
- [W14: above 5 MB/s the scrubber never ended a pass](w14-scrubber-under-load.md)
- [W15: `scree member`, run again after a failure, leaves the endpoints out](w15-member-run-again.md)

### C: crashes, hangs and holes

- [C1: a long TLS cookie aborted any node](c1-long-cookie.md)
- [C1: a connection that QUIC closed by itself aborted the node](c1-worn-out-key.md)
- [C2: a long retry token hung any node](c2-retry-token.md)
- [C2: one acknowledgement stopped an endpoint for 49 s](c2-unacknowledged-answers.md)
- [C3: closed connections kept megabytes each in the kernel](c3-closed-sockets.md)
- [C3: invented paths made the sender grow](c3-invented-paths.md)
- [C3: resends made the receiver hold many times the window](c3-overlapping-resends.md)
- [C3: a neighbour made QUIC hold memory without bound](c3-retired-ids.md)
- [C3: a trickle of pongs made the receiver grow](c3-slow-pongs.md)
- [C4, sequel: calls that were cancelled at once cost their connection](c4-cancelled-calls.md)
- [C4: a client takes all calls, all memory or all file descriptors](c4-clients-exhaust-an-endpoint.md)
- [C4: frames make an endpoint hold memory that no quota counts](c4-unpaid-frames.md)
- [C4: honest producers on one connection block each other](c4-waiting-requests-block-their-connection.md)
- [C5: a producer forges lines in the log, and a neighbour floods it](c5-forged-and-flooded-log.md)
- [C5: a log that nobody drains hangs a node](c5-log-hangs-a-node.md)
- [C6: a trickle starved the honest links](c6-dear-bytes.md)
- [C6: stalled handshakes kept a long link from connecting](c6-stalled-handshakes.md)
- [C6: three ways to take time that nobody was charged for](c6-uncharged-time.md)
- [C7: the admin address answers any `Host`](c7-admin-answers-any-host.md)
- [C7: the data is readable by all](c7-data-readable-by-all.md)
- [C7: a refused reader reads on without its name](c7-refused-reader-with-a-star.md)
- [C7: a revoked client keeps its connection](c7-revoked-connection-stays.md)
- [C7: a stolen key used up the epochs](c7-stolen-key-spoils-epoch.md)
- [C8: an honest backlog of short frames was cut off](c8-backlog-of-frames.md)
- [C8: hoarders can have a long honest link cut off (partly mended)](c8-common-bound.md)
- [C8: a rush on the API's port keeps new clients out](c8-rush-on-the-api.md)
- [C8: a flood of datagrams held up QUIC links](c8-udp-flood.md)

### G: promise 4, and the dropper

- [G1: the guarantee took the turn from a router that worked, and kept it](g1-unjudged-guarantee.md)
- [G2: a fast router that delivered nothing kept the turn](g2-idle-router.md)
- [G3: the fast router stayed slow, and choked narrow links](g3-slow-router.md)
- [G4: a gang with the keys of healed relays holds the only honest path at next to nothing (open)](g4-stolen-keys.md)
- [G5: neither layer follows a moving path under `molasses` (open)](g5-moving-path-in-molasses.md)
- [G6: a key rotation stopped the guarantee](g6-rotation.md)
- [G7: a dropper that hinted at a stall first was never found (open in a siege)](g7-hinting-dropper.md)
- [G8: a link never went back from QUIC to TCP](g8-back-to-tcp.md)
- [G8: the search fills a narrow line, or the way back (open)](g8-search-fills-a-line.md)
- [G9: honest chains that are slow, narrow, long or wide get under a third (open)](g9-extreme-links.md)
- [G9: a lossy link got under a third (fixed in the simulator, open with real processes)](g9-lossy-links.md)
- [G10: gaps in the proof of promise 4 (open)](g10-gaps-in-the-proof.md)

### S: stoppages

- [S1: on a slow disk the refill never ran](s1-refill-starved.md)
- [S2: a refill held up the live stream](s2-refill-holds-up-stream.md)
- [S3: a takeover left the stream with no sender](s3-takeovers.md)
- [S4, sequel: a start on a full disk let a checkpoint go back](s4-checkpoint-went-back.md)
- [S4: rot at both ends, in different places, stopped the stream](s4-rot-at-both-ends.md)
- [S4: an endpoint would not start or serve, with nothing lost](s4-starts.md)
- [S5: clients hung](s5-clients-that-hang.md)
- [S5, sequel: a Python reader on a long line fell behind the stream](s5-python-reader-on-a-long-line.md)
- [S6: producers waited in vain, or gave up for nothing](s6-producers-that-wait-in-vain.md)
- [S7: `read --allow-behind` waited for ever at a hole](s7-allow-behind-at-a-hole.md)
- [S8: small faults in the commands, the units and the guide](s8-small-faults.md)

### T: tests

- [T1: the test of an expired charter failed on busy cores](t1-first-finding.md)
- [T1: the `mob` tests failed now and then](t1-mob-memory.md)
- [T1: a test of the lab's disk failed once in 55 runs](t1-unseeded-power-cuts.md)
- [T2: drills that failed (partly open)](t2-drills.md)
- [Three seeds of the trial that fail (open)](t3-seeds-of-the-trial.md)
- [T3: seeded tests that failed on other seeds, and one that was ignored (partly open)](t3-other-seeds.md)

### N: found by the check of the promises

N1, N6 and N7 were mended with W3 to W5, N4 with W7, and N9 with W2. [The promises](../../docs/promises.md) describe all ten.

- [N2: a term that began under a wrong clock came back at every start](n2-term-after-clock-step.md)
- [N3: a quiet stream gave receipts under a retired key](n3-receipt-after-rotation.md)
- [N5, N8: an end that was restored from an abandoned history was believed](n8-abandoned-history.md)
- [N10: another stream's receiver fenced the sender](n10-fenced-by-another-stream.md)

### Others

- [The earlier program opened folders that it would misread](format-3.md)
- [A relay that restarts takes an old charter (open)](old-charter-at-a-relays-restart.md)

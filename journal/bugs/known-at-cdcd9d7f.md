# The bugs and limits that were known at cdcd9d7f

A reading of that commit's documents, journal and tests gave 98 rows. K50 to K74 are about paths, and have their own files. This is what has become of the rest.
Each verdict is **by reading** the journal, the manual or the code, unless it says **Run**. [Those runs](../siblings-ops.md) used real processes.

| row | what it was | now |
|---|---|---|
| K1 | A clone's skipped message is called saved | [mended](cloned-sender-calls-a-skipped-message-saved.md) |
| K2 | Old Kafka offsets | [mended](kafka-group-replays-after-the-senders-revision-is-lost.md) for lost or damaged anchors. A limit if both are restored: nothing remembers the commit |
| K3 | A replaced majority accepts | [A limit of any system](replaced-majority-accepts-what-is-never-saved.md). What it accepts can be [salvaged](../salvage.md). Its old counts are mended with K1 |
| K4 | A replaced sender accepts | [mended](replaced-sender-knows-it-and-goes-on-accepting.md) once it hears. While it is cut off, as K3 |
| K5 | An upgrade hides intact messages | [mended](upgrade-hides-intact-messages-before-a-gap.md), at [a price](abandoned-old-files-are-served.md). A like case of format 3 is [partly mended](unproven-last-copy-is-called-lost.md) |
| K6 | An old backup loses its last commit | [mended](old-backup-loses-its-last-commit.md) |
| K7 | Rot in the only copy | A limit for what the sender has pruned: no copy is left. The scan [now ends](scan-never-reaches-the-end.md); rot behind it is [open](status-ok-for-a-copy-that-is-gone.md) |
| K8 | A standby repeats confirmed commands | [mended](standby-repeats-acknowledged-confirmations.md) |
| K9 | Kafka replays | Late commits are [mended](late-commit-undoes-synchronous-commits.md). The read from 0 is [narrowed](librdkafka-restarts-a-partition-after-a-late-end.md); the rest is librdkafka's, with any broker |
| K10 | A false end of the stream | [mended](proxys-own-ok-passes-for-the-end.md) |
| K11 | UTF-16 is sent as lines | [mended](../siblings-clients.md) |
| K12 | Half a line, or a stale one | Stale lines are [mended](lines-go-stale-in-a-pipe.md). A cut one is [open](killed-read-cuts-a-line-in-a-file.md) for a file and SIGKILL |
| K13 | A drain is forgotten | [mended](group-forgets-a-drain.md). [Open](group-forgets-a-drain-with-its-folders.md) for a cold group, before `drain` has succeeded |
| K14 | Both sites are restored | [mended](restored-groups-give-saved-positions-away.md) for groups' folders. A limit for whole machines: nothing remembers |
| K15 | Snapshots of memory | A limit by assumption, in `docs/security.md`. [No fix was tried](../siblings-stream.md) |
| K16 | Unsaved messages go with the sender | A limit where no disk is left. Where one is, they are [named](returning-group-drops-accepted-messages.md), and [can be salvaged](../salvage.md) |
| K17 | The front of a request | [mended](w11-front-of-a-request.md), and the promise has no exception now |
| K18 | A Kafka retry gets the offset -1 | [mended](kafka-retry-of-a-pruned-record.md) |
| K19 | Rolling maintenance stops a group | [mended](rolling-restart-by-the-guide-stops-a-group.md) |
| K20 | A trickle on starved cores | [partly mended](search-starves-the-mesh.md), if the search was its cause |
| K21 | Endless elections on starved cores | [open](../last-check.md), and not explained. It has no test, and did not repeat: in five cold starts of two groups and 58 relays on one shared core, a send was saved within 4 s, in the first term. The storm itself was not replayed |
| K22 | Three runs that never ended | [open](../final-figures.md), and not explained. It has no test, and may have been the rig |
| K23 | No Kafka offsets without the sender | A limit: the receiver alone [cannot tell that it was restored](../offset-revisions.md) |
| K24 | A deaf QUIC connection | [mended](new-quic-connection-goes-deaf.md) |
| K25 | A restart during a replacement stops both ends | A limit: [a restore has the same bytes](../siblings-stream.md). `so_it_is_beside_one_that_restarts_meanwhile` is expected to fail |
| K26 | A stray sender holds up the stream | Partly mended; [open](stray-sender-holds-up-the-stream.md) for two handshakes |
| K27 | A second receiver is not fenced | [mended](n40-receiver-off-the-ladder.md) |
| K28 | A twin at another address never catches up | [open](s3-takeovers.md). The status [now warns](status-is-ok-at-a-sender-that-cannot-be-backfilled.md) at an address that nobody calls |
| K29 | A trickle after a takeover | Does not repeat: `twins-on-own-paths` and `twins-reinstated`, the drills that it made run out of time, passed all four rounds in 123 and 115 s, once each. Which fix ended it is not known. **Run** |
| K30 | A backup with a gap stops a new anchor | A limit: [it has the bytes of a damaged disk](s4-backup-with-a-gap.md). An overrule now keeps what is intact |
| K31 | A full receiver holds its readers | Partly mended; [open](restored-full-receiver-holds-its-reader.md) if the sender has restarted too |
| K32 | Clients hang behind a proxy | [mended](calls-hang-on-an-endpoint-that-is-silent-behind-a-proxy.md) |
| K33 | Slow runs at an MTU of 576 | [mended](black-holes-and-small-segments.md) |
| K34 | `--links quic` and small packets or no route | [mended](black-holes-and-small-segments.md) down to 521 bytes, and [so is the route](calls-leave-from-the-wrong-address.md) |
| K35 | Small segments stay | [mended](black-holes-and-small-segments.md) |
| K36 | A wildcard listener's source address | [mended](calls-leave-from-the-wrong-address.md) once it has been called |
| K37 | Python clients in a forked child | A limit before grpcio 1.82, which cannot serve one. The child gets an error |
| K38 | kafkajs waits at a frozen leader | A limit of that client's timeouts, in `docs/clients.md`. [Not tried again](../siblings-kafka.md) |
| K39 | A member's long restore, many names, needless bookmarks | Open, and [not tried](../siblings-groups.md). For the first, `a_member_starts_although_more_follows_its_snapshot_than_it_may_read` is expected to fail. It tests the store alone, and the others have no test |
| K40 | Retired keys count after the log is lost | [mended](retired-key-counts-after-the-log-is-lost.md). [Open](restored-endpoint-trusts-a-retired-key.md) for a whole restore, where no fix is possible |
| K41 | Stolen endpoint keys; no forward secrecy | A limit: the promises assume honest endpoints |
| K42 | A thief gets a cleaned relay excluded | A limit: nothing tells two holders of one key apart. Each term ends, and the relay is used if needed |
| K43 | Floods of UDP | A limit for the volume, which arrives before any check. Spoofed repair symbols are open, and only in `docs/security.md` |
| K44 | An eavesdropper uses up handshakes | Open, and only in `docs/security.md`. No fix was tried |
| K45 | The membership is readable on a link | A limit: only the stream is promised to be secret |
| K46 | Clients crowd each other out | A limit: no fair share is promised, and clients can be revoked |
| K47 | Neighbours use up shared budgets | Open, and only in [the mesh's reference](../../crates/mesh/DEFENCES.md). They cost speed |
| K48 | Gossip and replays cost CPU | [open](../attacking-the-fleet.md), but bounded |
| K59 | Gaps on slow, long or narrow paths | [open](gaps-on-slow-paths.md), after six more attempts |
| K62 | The proof's bounds | [open](g10-gaps-in-the-proof.md#the-proofs-bounds): the share and the trickle trade against each other |
| K64 | A vast mesh | The lone path is [mended](long-lone-path-in-a-vast-mesh.md). Control traffic is bounded only for each relay. The full stream outlived a roll call. **Run** |
| K75 | The list of bugs was untrue | [The known issues](../../docs/known-issues.md) now have the losses and wrong answers |
| K76 | A good status after a member has exited | [mended](rolling-restart-by-the-guide-stops-a-group.md) |
| K77 | A restarting member reports `group_waits` | [mended](rolling-restart-by-the-guide-stops-a-group.md). **Run** |
| K78 | `publish --force` reports 0 of 8 | Mended: it goes on to a member that keeps its key. **Run** |
| K79 | An old roster is called another anchor | [mended](old-roster-is-called-another-anchor.md). **Run** |
| K80 | `scree check` misses things | Mended for the user and the port. Rot in older files is a limit: it stops no start, and the manual says that they are not read. **Run** |
| K81 | No Kubernetes, and no units' limits | Still not run |
| K82 | A clock that leaps ahead refuses TLS clients | A limit: an endpoint cannot tell that from a clock that is put right, after which expired certificates must fail. **Run.** `EXPIRED` in `tests/test_clocks.py` is expected to fail |
| K83 | Two exclusive readers overlap | [mended](../siblings-clients.md) for plain clients. A frozen holder is a limit of any lease, and its token fences it |
| K84 | "Going back is safe" | Mended: both documents say what it gives up |
| K85 | Names, old rows and figures | The operator's names are a limit: evidence names what the root has signed. P30 is K5, P84 is K95, and P102 is [open](g10-gaps-in-the-proof.md). The headline figures are still of [an earlier commit](../final-figures.md) |
| K86 | Expected failures | [open](README.md) |
| K87 | Two cases became expected failures | The dropper's is [mended](honest-relays-are-named-like-droppers.md). The throttles' is [open](../changed-tests/stalls.md) |
| K88 | The quick model is kinder than the product | [open](../changed-tests/second-review.md) |
| K89 | A failure became a pass on fewer seeds | [mended](g9-a-fifth-lost.md), by a thin margin. It has its 40 seeds again |
| K90 | A test hid K24 | [mended](new-quic-connection-goes-deaf.md) |
| K91 | Tests of K3 and K5 were withdrawn | [restored](../changed-tests/restored.md). K3's is expected to fail |
| K92 | Five kinder tests | [restored](../changed-tests/restored.md), but for one mob and the long pauses |
| K93 | 47 seeds became 24 | [open](t3-lucky-router.md) |
| K94 | Tests that hold only on their seeds | [open](README.md) |
| K95 | Tests fail on crowded cores | [open](t1-starved-cores.md) |
| K96 | Long checks are ignored | A limit of CI's time. They still have to be run by hand |
| K97 | The last check was not whole | [open](../last-check.md) |
| K98 | Never checked against a record | Partly done: [Kafka's groups](../siblings-kafka.md) and [gateways](../storms-at-the-plant.md). The rest is [open](../last-check.md) |

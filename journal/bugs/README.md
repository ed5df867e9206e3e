# The bugs

One file for each bug that was known at 96a3072 or has been found since: how it showed, its cause, the fix, the test and the cost. A line that begins "Attacked" says how somebody
who did not write the fix tried to break it. [Checking the promises](../checking-the-promises.md) has the latest check, and [changed tests](../changed-tests.md) the verdict on each test that was changed.

## Open

Worst first: **14 losses, 8 wrong answers and 8 security holes,** with those that are filed as limits, and then the stops and the paths. Each test that is named is expected to fail. Scripts are in `tests/open_bugs`.
[The lesser ones, case by case](case-by-case.md), have their figures. [Where the mending stands](../mending-0.6.0.md) says what has been checked since 0.6.0, and what has not.

| kind | bug | test | next |
|---|---|---|---|
| loss | [a restored receiver keeps a displaced holder](restored-receiver-has-two-holders.md), if its successor took over unseen and died | `UNSEEN` in `tests/test_handovers.py` | two mends failed: no disk knows of the takeover. The libraries repeat, and `scree read` [waits](../the-last-nine.md#a-takeover-that-a-restore-forgets) |
| loss | [damage beyond parity, or in the open file, counts as a copy until the scan](status-ok-for-a-copy-that-is-gone.md) | `nor_does_it_without_one` | mended [within parity's reach](../local-parity.md), and by `scree scan` |
| loss | [the newest evidence goes with a single sender's machine](evidence-goes-with-the-senders-disk.md) | `and_those_that_it_has_listed_while_the_receiver_was_away` | only under a warning, since [the silent cases are mended](evidence-is-lost-without-a-warning.md) |
| loss | [a Kafka consumer that reconnects while it asks for the latest offset begins late](../readers-starts.md) | `test_a_kafka_consumer_that_reconnects_is_told...` | nothing in its second question shows that it is a repeat |
| loss | [after a rollback, a look still frees a pipeline whose client is of 0.6.0](look-frees-a-pipeline.md), or plain gRPC without `from_store` | **none** | mended for this version's clients, at the cost of a refusal before the first confirmation |
| loss | [unproven messages age, so a late `scree vouch` prunes their only copy](late-vouch-prunes-the-only-copy.md) | `storage/vouch-after-keep-seconds-deletes-the-only-copy.py` | not tried |
| loss | [what only a single receiver keeps has one copy while the status is 0](single-copy-passes-for-redundant.md) | **none** that fails | the status names it, and the scan fails |
| loss, as a limit | [a cut-off sender, or a replaced majority, accepts what is never output](replaced-majority-accepts-what-is-never-saved.md) | `nor_should_it_if_a_config_goes_back_too` | it was never reported as saved, and can be salvaged |
| loss, as a limit | [both ends are restored together](../../docs/promises.md#limits-of-any-system), and give saved positions to other messages | `operator/both-ends-restored-whole-reuse-positions.py` | [designed](both-ends-restored-whole.md), and not built |
| loss, as a limit | [kafka-python goes on behind an expired record](kafka-producer-goes-on-after-a-failed-record.md) | `test_kafka_python_saves_nothing_behind...` | the record never reaches Scree |
| loss, by an option | [with `allow_plain_counts`, another program's message passes for a caller's own](plain-counts-pass-for-the-callers-own.md) | `nor_is_it_if_plain_counts_are_allowed` | the option is off by default |
| loss, as a limit | [SIGKILL cuts the last line in a file](killed-read-cuts-a-line-in-a-file.md) | `test_sigkill_leaves_no_part_of_a_line_in_a_file` | the next read refuses to append |
| loss, as a limit | [the only copy goes](../../docs/promises.md#limits-of-any-system), as an unsaved message with a single sender's machine | **none** | groups keep a second |
| loss, as a limit | a sender's new site lists only the newest 32 convictions of a key | **none** | not tried |
| wrong | [a program of another user outlives a killed read](programs-slip-from-the-warden.md), and so does a process group that is under 0.1 s old when the warden is killed too | **none** | mended for both processes together; the rest takes privileges |
| wrong | [a filter, a stop of both processes or another writer defeats the take-back from a pipe](beyond-the-pipe.md) | `BEYOND_THE_PIPE` in `tests/test_leases.py` | exclusive reads have no pipe any more |
| wrong | [kafkajs reorders overlapping sends under long retry times](kafkajs-retry-reorders-records.md) | `test_a_send_that_sleeps_through_the_probe...` | a refusal would end every correct kafkajs producer |
| wrong | [a new librdkafka group that loses its partition jumps to an end](librdkafka-restarts-a-partition-after-a-late-end.md) | `LATE_END` in `tests/test_kafka_starts.py` | mended for groups in `readers` |
| wrong | [a consumer with a new Kafka group's `client.id` is told that group's older end](new-kafka-group-gives-others-an-old-end.md); **new with a fix** | `readers/kafka-new-group-gives-others-an-old-end.py` | a mend made groups skip, and was undone; the old bug, [a skipped backlog](new-kafka-group-skips-an-outages-backlog.md), was worse too |
| wrong | [a tunnel that is frozen with its clock delivers old bytes](tunnel-delivers-old-bytes.md) | **none** | no program can see such a freeze |
| wrong | [the backup of a member that lags passes](backup-of-a-lagging-member-passes.md), if it hears its leader | `operator/backup-of-a-lagging-member-passes.py` | not tried; it must wait for what the leader had committed |
| wrong | [a backup of format 6 that lacks `main` passes `--verify`](verify-passes-a-damaged-backup.md) | **none** | it looks like one of a single stream |
| security | [an endpoint from a snapshot, or from a backup of 0.6.0, trusts retired keys](restored-endpoint-trusts-a-retired-key.md), if no honest neighbour answers in 3 s | `nor_if_it_comes_from_a_snapshot_meanwhile` | mended for copies; a snapshot has a restart's bytes |
| security | [a fork of 0.4.0 stays if it was taken before the upgrade](fork-without-digests-revives-a-key.md) | `an_upgrade_ends_a_fork_that_the_endpoint_had_taken` | only a warning, `membership_unproven` |
| security | [a producer's checksums confirm guesses at pruned messages](../comparing-repeats.md#guesses-at-pruned-messages) | `nor_does_a_names_last_one` | `checksums` heeds `keep_seconds`; to compare a repeat is to test a guess |
| security | [a node that is resumed from a snapshot of its memory repeats itself](memory-snapshot-repeats-serials.md) until its clock is right | **none** that fails | partly mended |
| security | [a restored group shares its stored messages with a member that was withdrawn by hand](restored-group-shares-its-log-with-a-retired-member.md), if all who know are silent | `nor_if_they_are_silent_and_it_has_never_stopped` | mended if any of them answers; the rest looks like a move beside a dead relay |
| security | [an end without the `revoked` list admits revoked clients](end-without-the-list-admits-revoked-clients.md) | `an_end_without_the_list_should_refuse...` | it warns now; obeying the other end's list was a worse hole, and a list that the offline CA signs is untried |
| security, as a limit | [no forward secrecy](../membership-lineage.md) | **none** | not tried; it needs a fresh exchange in the ends' handshake |
| security, as a limit | [spoofed repair symbols, copied passes and a shared UDP port](spoofed-datagrams-and-copied-passes.md) | three, named there | tags and a guard on the port were tried as prototypes, and changing passes were not |
| slow | [memory still grows after 30 minutes of a moving attack, lone stalls reach 0.7 s, and a robbed sender falls behind](../steady-state.md#the-targets) | **none**; `bench/soak` measures it | trace the stalls near 400, 820 and 1,640 s |
| slow | [a restart under attack stops a single end's stream for 4 to 5 s](../restart-as-a-pause.md) | **none**; `bench/limits restarts` measures it | 0.7 to 1.0 s was built, and let a retired key in |
| slow | [packets that wait in the sender's own line are sent again](../repeats.md#drawn-meshes) | **none** | traced on three drawn meshes; not tried |
| slow | [the busiest producer waits longest at a full window](../line-at-a-full-window.md) | **none** | the sender cannot see its backlog |
| stop | a member that returns beside a dead link between the others is not elected, if it crashed as leader, is far behind or has lost its disk | `operator/crashed-leader-beside-a-dead-link-stops-a-group.py` | mended for a clean stop; `sound_after` can neither cut a replaced end nor fill from beyond the tail |
| stop | [a moved member cannot excuse another beside a dead relay](restored-group-shares-its-log-with-a-retired-member.md); **new with a fix** | `operator/moved-member-cannot-excuse-beside-a-dead-relay.py` | it heeds no frames, and so hears no majority |
| stop | a retired end that still runs draws Kafka's clients and HAProxy, and after a new root key Scree's own; that is **worse with a fix** | `operator/new-root-key-sends-clients-to-a-retired-sender.py` | compare serials only under one root |
| stop | [after a rollback, a pipeline that confirms each mark by a command of its own is refused](look-frees-a-pipeline.md); **new with a fix** | `operator/one-new-command-has-a-pipeline-refused.py` | the old bug was a skip, and each mend that was thought of allows that again |
| stop | a tunnel resets transfers on the slowest lines | `operator/tunnel-resets-transfers-on-a-busy-line.py` | eased |
| stop | [Kafka reads nothing from a receiver that has restarted without a sender](kafka-reads-nothing-without-a-sender.md), and [new groups are refused needlessly](new-kafka-groups-are-refused-needlessly.md) | in `tests/test_kafka_offsets.py` and `tests/test_kafka_starts.py` | |
| stop | [further streams wait for `main`](../streams-in-groups.md#a-site-without-main) while it has no leader, and for 10 s if its volume hangs at a start | **none** | needs an election for the site itself |
| stop | [kafkajs with its default `maxRetryTime` waits up to 70 s](kafkajs-retry-reorders-records.md) | `test_a_chained_producer_with_the_default_pauses...` | going on could reorder |
| stop | [a gateway that hangs keeps its lease](frozen-pipeline-keeps-its-lease.md), unless it has `--exec --time-limit` | `test_a_program_that_hangs_makes_way...` | it looks like a slow one |
| stop | [a consumer is refused beside a group with its `client.id`, and a vanished one keeps its place behind a TCP proxy](../kafka-asks-or-refuses.md) | **none** | |
| stop | [a move while the sender is away, or of all members at once, passes for a lost site](../planned-moves.md) | **none** | `scree reset-reader` ends it |
| stop | [a salvage refuses messages whose successors are pruned](../salvage.md) | **none** | |
| stop | [gateways on the earlier library are refused](earlier-gateways-stop-at-the-new-leases.md) if displaced, or without a mark; **new with a fix** | `test_a_lone_gateway_that_gives_no_done_through...` | serving them could skip commands |
| stop | [kafka-python stays at an evacuated sender](kafka-python-stays-at-evacuated-sender.md) | the script of that name | it follows to a listed spare |
| stop | [labels that lag stop both ends](labels-that-lag-pass-for-old-anchors.md) | **none** that fails | the stop now names this cause too; two restored sites look the same |
| stop | [a full receiver on an old folder holds its readers](restored-full-receiver-holds-its-reader.md), if the sender has restarted too | `so_it_is_by_any_other_reader` | partly mended |
| stop | [a backup over a long log with damaged milestones is refused](s4-restore-over-a-long-log.md) | `such_a_folder_starts_without_a_remedy` | it was read into memory before |
| stop | [a restart during a replacement stops both ends](known-at-cdcd9d7f.md) (K25) | `so_it_is_beside_one_that_restarts_meanwhile` | a restore has the same bytes |
| stop | [a member refuses a backup over a long log](known-at-cdcd9d7f.md) (K39) | `a_member_starts_although_more_follows...` | not tried |
| stop | [a clock that leaps ahead refuses TLS clients](known-at-cdcd9d7f.md) (K82) | `EXPIRED` in `tests/test_clocks.py` | it looks like a clock that is put right |
| stop | [a backup that is too old to be checked stops both ends](../../docs/known-issues.md#recovery) | `a_true_backup_that_is_too_old_to_judge_stops_nothing` | nothing in it can tell |
| stop | needless [stops](true-folders-stop-after-a-failed-anchor.md) and [demands for bookmarks](first-session-demands-bookmarks-needlessly.md) | named in each | traced; lifting either would admit a real restore or twin |
| stop | [a restored sender warns `set_aside` of messages that were saved and pruned](restored-member-reports-what-was-saved.md), and that holds up a drain | **none** | mended for a member's whole backup |
| small | [a corrupt neighbour adds 20 s to a start](../asking-at-each-start.md); **new with a fix** | **none** | |
| small | [a dead branch can be called unproven](../unproven-files.md#the-cost) if pruning cannot wait for its backfill; **new with a fix** | **none**; by reading | it was deleted unasked before |
| small | [files that were moved out at a follower stay "unproven" at the far end](../unproven-files.md) | **none** | its next session ends it |
| small | [droppers are suspected late, and a thief of its key can get a relay suspected](../accused-and-witnesses.md) | `every_such_dropper_is_suspected_by_its_fourth_drop` | partly mended |
| small | [the relays' states miss a lone lossy relay, a gang that serves checks, and a provider that has all of an end's neighbours](../whom-to-call.md) | **none** | |
| small | [an idle stream takes 6 GB a day while packets are being lost](../rest.md), and [a TCP flow beside a backlog gets 25 to 37%](../bad-links.md) | **none** | |
| small | [pruned files come back as unproven](pruned-files-come-back-as-unproven.md) | `a_backup_over_a_folder_brings_no_pruned_files_back_as_unproven` | a story did not show it |
| small | [the budgets and four million names exceed 2 GB](budgets-add-up-to-over-2-gb.md) | `the_budgets_leave_room_for_the_most_names` | mended up to 2.5 million; the checkpoints' copies must shrink |
| small | [a cold group's drain is lost with all its folders](group-forgets-a-drain-with-its-folders.md) | `an_order_to_a_cold_group_outlasts_its_data_folders` | |
| small | [a stray sender pauses the stream for two handshakes](stray-sender-holds-up-the-stream.md) | `nor_does_that_one_beside_a_sender_that_is_slow_to_claim` | partly mended |
| small | [groups have a median 2 to 6 ms longer than at c8e918b0](../election-timeout.md#on-a-quiet-machine) | **none**; `failover` measures it | not traced |
| small | [commands wait beside bulk at the full rate or on a line that narrows](../paced-bulk.md) | **none**; `bench/streams` measures it | resends in the router and the transports |
| small | [a tunnel's p99 under attack is two to three times its target](../tunnels.md#figures) | **none**; `bench/tunnel c104` measures it | not traced |
| path | [the scheduled mode's search fills crowded cores after an outage](../spare-time.md#what-failed-and-what-stands-in-the-way) | `and_only_ten_of_them`; twenty miss [on five seeds of eight](../repeats.md#not-in-a-vast-mesh) | the router's own floods are confined now |
| path | [in a vast mesh, a path that only a fallback can use waits 144 s more](../confining-the-fallback.md); **new with a fix** | **none** that fails | the price of confining those modes |
| path | [a start among traitors, a gang that strikes after serving, and stolen keys cost about a second](../runs-and-shadows.md#what-stands-in-the-way) | **none** | a report of a loss takes 120 to 180 ms |
| path | [a path of 12 s behind a lent acknowledgement pauses for 35 s on one seed in 48](../three-regressions.md) | **none** that fails | [no seed that was played shows it now](../changed-tests/strict-cases.md) |
| path | [an end's return from a pause starves relays that share cores](../endpoint-stages.md) | **none**; `bench/recovery` measures it | [eased in simulation](../spare-time.md) |
| path | [a flooder on a link in use is not shed](gangs-beside-a-node.md) | `a_flooder_is_shed_on_a_link_in_use_too` | a budget shed it, and gained nothing |
| path | [an end pings only its first 32 neighbours, so a gang that holds those can fake a full line](gangs-beside-a-node.md) | `nor_if_it_has_them_all` | a patch mends it, and has yet to be played on crowded cores |
| path | [the narrowest lines](narrowest-lines-are-overrun.md), [20 kbit/s](link-of-20-kbit.md) | scripts in `paths` | [eased](../bad-links.md), which mended [200 ms of jitter](jitter-passes-for-a-queue.md) on a single path |
| path | [stolen keys on shared lines](g4-pruned-flooding.md), if those are narrow or the leeches are quicker | `and_over_quic`, `lines_of_healed_relays_are_used_although...` | partly mended |
| path | [a cold start starves relays that share a core](search-starves-the-mesh.md) | `a_cold_start_does_not_starve_relays...` | pacing the dials mended it, and slowed healthy meshes |
| path | [some seeds wait too long among scapegoats](t3-lucky-router.md) | `among_scapegoats_on_every_seed` | partly mended |
| path | [a new path takes 2 s to find soon after relays were starved](outage-passes-for-starvation.md#still-open); **new with a fix** | `a_sudden_lone_path_is_found_within_a_second...` | mended from 25 s; a shorter wait starves them again |
| path | [under the scheduled mode, a backfill holds up live messages on a link that narrows](s2-refill-holds-up-stream.md) | `live_messages_pass_a_backfill_..._under_the_scheduled_mode` | |
| path | [five links with 200 ms of jitter leave under a third](../changed-tests/counts-jitter-and-streams.md#links) | `and_five_such_links` | mended for four |
| path | [narrowed paths are overfilled](narrowed-paths-are-overfilled.md) | `both_narrow_and_long_paths_are_used_on_every_seed` | three rules eased it, and none ended it |

**Suspected or seen once, and without a test:**

- Seeds 8589935233 ("pruned early", by 5 ms) and 8589935678 (stalled as `Unvouched`) of the trial failed at 218ece08. Neither was traced.
- By reading: `is_cramped` stays set after room returns, so a later stall of the backfill might let messages age. A receiver that cannot read its own only copy lets it age.
- By reading: a node that starts itself again takes a config that is cut short but parses. Spare UDP ports have no filter for floods. Behind a gRPC proxy, a client may stay at a former leader. `scree scan` judges the single copy by a status from before its reading.
- Seen once: two restarts during a growth from three to five stopped the group; an overrule of a second stream failed with "leads no group"; a stream stayed stopped after both ends were restored from before its `stream add`.
- `a_backup_under_load...` failed with "changes faster than it can be copied" at a load of over 100 on eight cores, before and after the fixes to backups.
- On an overloaded disk, `storm_of_disks`, `evacuation::of_a_single_sender` and `members_that_have_led_forget_the_window_that_was_full` each gave up after 60 s. They pass on a quiet one. So does `test_throwaway_groups_make_way...`, which failed twice on crowded cores. None had a fix of its own.
- Seed 8589934773 of the groups' trial stalls at [a needless demand for bookmarks](first-session-demands-bookmarks-needlessly.md#another-way-to-it). Seed 8589934592 once stopped as `Outdated`, and now passes, with no known cause.
- [A story about the time since a backup](../changed-tests/time-since-a-backup.md) failed before it was narrowed. That was not traced.
- A round trip of over 10 s between the ends earns messages no age, and the members of a group do not compare their `keep_seconds` and `keep_bytes`. Both are by reading.
- With no fault, the router "avoided" 7 to 11 of 12 relays within 20 s, on shared cores. The status no longer goes by that.
- [A roll call](../spare-time.md) makes messages wait 1 to 2 s where 400 relays share three cores.
- On cores with waits of 400 ms, a bulk stream got about 1 Mbit/s over loopback and fell behind for good, while `main` kept up. [That was not traced](../attacking-streams-in-groups.md).
- On two overloaded cores, a path that reorders was used to 19, 22 and 40%. That was not traced.
- Seeds 794 and 940530 of the groups' trial demand bookmarks needlessly. That looks like the known case, and was not traced.
- A storm of groups on real processes, on seed 940000, stalled at the refusal for lost confirmations. Whether a restore had caused that was not checked.
- Log files that are put back at a follower may stay "lost" until it leads.
- `scree publish` at a follower, or at a retired machine, may miss [a running end that cannot be called](publish-shuts-out-an-end-that-is-heard.md).
- A broken handshake with a blank receiver group stopped one seed as `Unvouched`.
- A late, slow stream makes each member of a group try the lead. The handovers end in the simulator, but that was not played in a mesh.
- [Rows K21, K22 and K39](known-at-cdcd9d7f.md) did not repeat, or were only read.
- [Two failovers on a busy host](../election-timeout.md) made a producer wait 1.1 s. That was probably the lookup of a repeat, which is quicker now.
- Beside a backfill on a link that narrows, a live message waits over 5 s on [3 seeds of 60](../changed-tests/counted-misses.md).
- [A restarted sender once shed an honest relay, and one in 1,024 beacons of an old endpoint looks confined](../attacking-quiet-datagrams.md).
- A load of 900,000 messages at a group stalled once on busy cores, and not in four more plays.

What was tried and held is in the journal's `siblings-*.md` files, and [each bug that was known at cdcd9d7f](known-at-cdcd9d7f.md) has a verdict.
Many of those verdicts come from reading alone.

The seven stalls of the last check were the rig's fault. [That check](../checking-the-promises.md), [the planted bugs](../planted-bugs.md) and [what the fixes cost](../cost-of-format-5.md) have their own entries.

**Still to do:** the rows that say "not tried", and tests for those that have none. Nobody else has attacked the bound on kernel buffers, the choice of the anchor's folder,
the deposit on a full anchor, or the doubt after a missed rollback.

Older ones:

| bug | what is left | test | next |
|---|---|---|---|
| [G8](../brake.md) | narrow or jittery links stay under a third beside bulk, or in a mesh of several paths that loses over 5% | **none** that fails | [patience](../bad-links.md) mends the rest, and harms a flapping siege |
| [G10](g10-gaps-in-the-proof.md) | a flooded line; the proof's bounds | `a_line_that_corrupt_neighbours_flood_is_used` | no node can order what comes in |
| [G4](g4-hubs.md) | over 56 live neighbours that race a hub's successor | `a_successor_keeps_its_seat...` | |
| [G4](g4-lent-floor.md), [G4](g4-stretched-turns.md) | long warm-ups: a lent floor beside a path of over 5 s, or a gang that carries 100 Mbit/s beside a wider path | `a_path_of_twelve_seconds_is_soon_used...`, `a_wide_path_is_soon_used...` | tried, and partly mended |
| [G8](g8-search-fills-a-line.md), [G9](g9-slow-first-message.md), [G9](g9-extreme-links.md) | gaps of 33 to 37 s on a narrow line, a slow path or 200 relays, and of 48 to 57 s where a round trip takes 30 | `a_narrow_line_that_is_not_stated_is_used`, `the_first_message_crosses_four_links...`, `a_path_of_200_relays_is_used` | [tried](gaps-on-slow-paths.md); what helps one path harms another |
| [G3](../truthful-simulator.md#what-it-found) | the search's handshakes stop 600 relays on two cores for 5 s or more | `sinkholes_hold_the_stream_up_only_briefly...` | not tried |
| [scale](../thousand-machines.md) | among flooders, the stream is at its limit with 200 relays on each core, and far behind with 400, or once the machines that carry it are lost | **none**: both now show only on real machines | [floods are shed](../shedding-floods.md), and [the rate has doubled](../hundred-machines.md) |
| [G3](../narrow-sender-line.md#three-tests) | among scapegoats, some seeds are slow to resume after a long pause of the receiver | `so_it_does_after_a_long_pause_on_every_seed` | partly mended; the rest is a cold search |
| [S2](s2-gang-slows-a-refill.md) | a refill still waits for each packet that a gang delays | **none** that fails | eased by a larger credit |
| [S2](s2-refill-holds-up-stream.md) | live messages wait beside a refill on a link that narrows: [over QUIC](../changed-tests/second-review.md#what-the-quick-model-hid) 14 s under the guarantee | `..._narrows_under_the_scheduled_mode` | mended from 24 s in the simulator, but not over the kernel's TCP |
| [S3](s3-takeovers.md) | a twin with the same key at another address gets no items | `a_twin_at_another_address...` | relays cannot tell it from a thief |
| [G9](g9-extreme-links.md) | ten slow links that pass only floods, which the promise does not cover | `the_answer_to_a_flood_counts...` | |
| [T1](t1-starved-cores.md) | some tests fail when many more run at once than there are cores | **none**: it depends on the machine | |

**Tests that hold by a thin margin:** a change to the mesh draws their runs anew. `calm_on_a_real_network` misses on some seeds, `a_path_with_a_round_trip_of_half_a_minute_is_used` did on 6 of 12, and `a_slow_backfill_ends` has about two seconds to spare. Others [count their misses](../changed-tests/counted-misses.md).

**Suspected, and not shown,** so without a test:

- A real link of 8 Mbit/s and 100 ms that lost 1% got 27% from 40 to 80 s, which may have been its warm-up.

## What the fixes cost

This is about the fixes up to 5d7c667. [Those of format 4](../cost-of-format-4.md) have their own entry.

The endpoints speak version 9, and must be upgraded together. Relays must be upgraded for [spreading](g4-stolen-keys.md) to cross them. Data folders become format 3, which the earlier program refuses. Each endpoint needs a folder for its anchor, on another disk that is as quick.
Without the sender, a read ends only with `--allow-behind`. "Saved" [waits for a sync of the anchor](n11-dead-history-before-a-checkpoint.md), and more restores need `--overrule`. A data folder has [one more register](w2-history-of-the-ties.md).
A plain call that begins by resending *other* messages [is refused](w11-displaced-senders-counts.md), where they were skipped. Each file has its own costs.

96a3072 against 0e458c7, in three alternating runs on a machine of 32 cores. All held the full rate, with no violation. The top rate was not measured.

    bench/audit --seed 10101 'calm --seconds 10' 'corvane --seconds 20' 'field --seconds 20'

| | median wait, ms | | p99, ms | | cores | |
|---|---|---|---|---|---|---|
| | before | after | before | after | before | after |
| `calm` | 33-35 | 37 | 37-41 | 42 | 5.2-5.6 | 5.6 |
| `corvane` | 41-42 | 46-48 | 50-52 | 57-60 | 8.6-9.4 | 9.0-9.5 |
| `field` | 72-83 | 78-105 | 238-585 | 285-708 | 10.4-11.7 | 10.7-11.4 |

## All files

A bug is fixed unless it is [listed above](#open).

### Found since 2c3666fd

- [Links that had become longer passed for a queue](longer-links-pass-for-a-queue.md)
- [A gang on an end's first neighbours, forged fronts, and a flooder on a link in use](gangs-beside-a-node.md)
- [Removed relays still counted](removed-relays-still-count.md)
- [An idle stream missed a dark provider](idle-stream-misses-a-dark-provider.md)
- [After a pause, a node shed its honest neighbour](pause-has-an-honest-neighbour-shed.md)
- [One refused datagram ended UDP offload](one-refused-datagram-ends-offload.md)
- [A stale mapping in a NAT kept a link on TCP](stale-mapping-keeps-a-link-on-tcp.md)
- [Neighbours held a start for one wait after another](neighbours-hold-a-start-in-turns.md)
- [Handovers and restarts took an endpoint with eight streams past its memory](freed-memory-adds-up.md)
- [Messages aged while no backfill could bring them, and in frozen followers](ages-run-behind-a-stuck-backfill.md)
- [Pruning a long backlog stopped a group](pruning-a-backlog-stops-a-group.md)
- [After a lost disk, both logs outgrew their sizing](log-outgrows-its-sizing-after-a-catch-up.md)
- [After a failover, each ticket waited for a read of a whole log file](tickets-wait-for-a-file-read-each.md)
- [A read from a time never began if its search took over 15 s](read-from-a-time-never-begins.md)
- [A long request starved at a full window, and so did one whose producer had been away](long-request-starves-in-the-line.md)
- [Calls held memory that nothing counted, or that they no longer used](calls-leave-memory-behind.md)
- [The sender's count of questions would have wrapped](questions-wrap-at-32-bits.md)
- [One tending listed the whole folder, however long the log](listing-a-long-log-holds-the-worker.md)
- [A backup over a receiver's folder brings pruned files back as unproven](pruned-files-come-back-as-unproven.md)
- [A producer that retried slowly never got into a full window](slow-retrier-starves-in-the-line.md)
- [A stall at the end of flooding's turn added to the next turn's](a-stall-outlasts-floodings-turn.md)
- [`Describe` named an end short of what had been read](describe-names-too-short-an-end.md)
- [A read from "now" replayed old commands](now-drifts-back-to-the-receivers-start.md)
- [The status was 0 while a growing receiver still ran alone on the only copy](growth-hides-the-only-copy.md)
- [A revoked root's clients stayed in beside a new root of the same name](revoked-root-with-a-namesake.md)
- [A slip in a config hid its revocations](slip-hides-revocations.md)
- [`add-stream.yml` stopped halfway at a group that had grown](add-stream-fails-at-a-grown-group.md)
- [`stream adopt` gave the receiver the sender's retention](adopt-gives-the-receiver-the-senders-retention.md)
- [Messages were pruned up to some seconds early](ages-run-ahead-by-seconds.md)
- [Backfilled messages stayed for twice `keep_seconds`](backfilled-messages-outlast-keep-seconds.md)
- [The backup of a member failed while a named reader confirmed](backup-of-a-busy-member-fails.md)
- [The backup of a member that was cut off passed for whole](backup-of-a-cut-off-member-passes.md)
- [A backup shared its blocks with the log](backup-shares-its-blocks-with-the-log.md)
- [Lines that `scree read` cannot take back](beyond-the-pipe.md)
- [A viewer's roll call could hide an objection to a change](census-hides-an-objection.md)
- [The checks went by `main` alone](checks-go-by-main-alone.md)
- [A client with an expired or revoked certificate waited for ever](client-waits-with-a-dead-certificate.md)
- [A clock that is years ahead refuses clients, and nothing named the clock](clock-ahead-refuses-clients.md)
- [A daemon could not make a client, or lost bytes of its own socket](daemon-cannot-make-a-client.md)
- [A stream was judged by its site's traffic](dead-far-stream-passes-for-healthy.md)
- [A disk of the manual's size had no parity, and a brief full disk barred it for an hour](disk-sized-by-the-guide-has-no-parity.md)
- [One stream's downtime counted as age](downtime-of-one-stream-counts-as-age.md)
- [The drain, the scan and the status overlooked what a stream lacked](drain-and-status-overlook-what-a-stream-lacks.md)
- [Evidence could be lost without a warning](evidence-is-lost-without-a-warning.md)
- [Q60: the status was seldom 0 while convictions went on](evidence-uncopied-never-clears.md)
- [One of two example consumers failed when both began on a new database](example-consumers-start-together.md)
- [`--exec` hung when its program asked on the terminal](exec-hangs-at-a-prompt.md)
- [`--exec` hid why the read had failed](exec-hides-why.md)
- [An expired authority still admitted its clients](expired-authority-still-admits.md)
- [A Kafka record that had failed entered the stream behind newer ones](failed-kafka-record-lands-behind-newer-ones.md)
- [One fenced command stopped both gateways for good](fenced-line-holds-the-lease.md)
- [A limit on the size of files killed a read into a pipe](file-size-limit-kills-a-read.md)
- [The floors of further streams misjudged the room](floors-misjudge-the-room.md)
- [A forked child hung in its name lookup](forked-child-hangs-in-a-lookup.md)
- [A name's fresh checksums expired with its oldest](fresh-checksums-expire-with-the-oldest.md)
- [A full receiver could grant no session](full-receiver-grants-no-session.md)
- [A growth went ahead without one of the streams](growth-after-a-rotation-drops-accepted-messages.md)
- [Heartbeats dried up behind a backlog, and put off the time limit](heartbeats-in-the-way.md)
- [A mount that hung held up every revocation and withdrawal](hung-mount-holds-up-a-withdrawal.md)
- [The IEC 104 example's first call hung now and then](iec-104-example-hangs.md)
- [Kafka's backlogs on further streams shut out `main`'s clients](kafka-backlogs-shut-out-mains-clients.md)
- [A Kafka producer hung after a rollback](kafka-producer-hangs-after-a-rollback.md)
- [Kafka's consumers read nothing from a receiver that has restarted without a sender (open)](kafka-reads-nothing-without-a-sender.md)
- [A large open file went unscanned for minutes](large-open-file-is-not-scanned.md)
- [A later charter's note closed only one stream](later-charter-closes-only-one-stream.md)
- [A healthy gateway lost its lease with a command in hand](lease-ends-in-mid-command.md)
- [A lease outlasted a suspend](lease-outlasts-a-suspend.md)
- [Q41: a long attack left the router one lane](long-attack-thins-out-the-mesh.md)
- [A volume of `main` that hung held up the start of all streams](mains-hung-volume-holds-up-a-start.md)
- [A member that was restored from before a growth blamed the mesh](member-from-before-a-growth-blames-the-mesh.md)
- [A member that was down could not compare repeats](member-that-was-down-cannot-compare-repeats.md)
- [A node that is resumed from a snapshot of its memory repeats itself](memory-snapshot-repeats-serials.md)
- [A Kafka group in `readers` had two places](named-kafka-group-has-two-places.md)
- [A named reader with a start hung without a sender, and was refused after a rollback](named-start-hangs-or-is-refused.md)
- [A new Kafka group with `latest` skipped what was sent while an outage held it up](new-kafka-group-skips-an-outages-backlog.md)
- ["Now" left out commands that were sent after the reader began](now-skips-what-came-during-an-outage.md)
- [An old ListOffsets got an error that its version lacks](old-list-offsets-gets-an-error-that-it-lacks.md)
- [A reader of "oldest" skipped pruned commands in silence](oldest-follows-pruning-without-a-bound.md)
- [One member's config dropped unconfirmed messages for its whole group](one-member-drops-unconfirmed-messages-for-all.md)
- [An outage during a backfill counted as age](outage-during-a-backfill-counts-as-age.md)
- [An overrule named too small a loss](overrule-names-too-small-a-loss.md)
- [A file that was set aside, renamed or away lost its parity](parity-does-not-follow-its-file.md)
- [A file that was once backfilled had no working parity](parity-is-dead-after-a-backfill.md)
- [The scan passed a rotten file, whose parity was then deleted](parity-of-a-rotten-file-is-deleted.md)
- [A pause of the receiver gave a healthy gateway's command to its standby](paused-receiver-ends-a-lease.md)
- [A call without a bookmark took another program's message for its own](plain-counts-pass-for-the-callers-own.md)
- [A planned move refused a name's first gateway](planned-move-refuses-a-names-first-gateway.md)
- [An end without the `revoked` list admitted revoked clients](end-without-the-list-admits-revoked-clients.md)
- [The runbooks did not work for groups, with TLS or under systemd](runbooks-fail-for-the-recommended-deployment.md)
- [`scree check` passed a key and a certificate that could not work](check-passes-a-useless-key-or-certificate.md)
- [The status called a member silent that had named its fault](status-calls-a-member-silent.md)
- [`plan` counted one provider as two Unicode forms](plan-counts-two-unicode-forms.md)
- [A replaced member admitted a revoked certificate](playbook-gives-a-new-member-no-revocations.md)
- [`deploy.yml` succeeded with a node that did not run, and started stopped ones](playbook-succeeds-with-a-node-that-does-not-run.md)
- [A producer hung after an undone withdrawal](producer-hangs-after-an-undone-withdrawal.md)
- [A program that was said to be killed worked on beside the standby](programs-slip-from-the-warden.md)
- [The Python client failed under eventlet](python-under-eventlet.md)
- [A read went on without its guard](read-without-its-guard.md)
- [A removed stream's receipt passed for its namesake](receipt-of-a-removed-stream-passes-for-its-namesake.md)
- [A relay could read the messages of an endpoint on its machine](relay-unit-sees-an-endpoints-messages.md)
- [A reload succeeded without the node having seen the config](reload-misses-a-swapped-config-folder.md)
- [`systemctl reload` sent no signal beside a dead disk](reload-revokes-nothing-beside-a-dead-disk.md)
- [A replaced receiver told Kafka's consumers an old end](replaced-receiver-tells-kafka-an-old-end.md)
- [A restored end trusted a key that was retired by hand](restored-end-trusts-a-key-retired-by-hand.md)
- [A restored member warned `set_aside` of messages that had been saved and pruned](restored-member-reports-what-was-saved.md)
- [A restart beside a dead link left a group without a leader](restart-beside-a-dead-link-stops-a-group.md)
- [The hint to resume did not survive a shell](resume-hint-does-not-survive-a-shell.md)
- [A retired group drew clients from the live one](retired-group-draws-clients.md)
- [A returning sender group set nothing aside](returning-group-sets-nothing-aside.md)
- [A look under a pipeline's name let it skip commands after a rollback](look-frees-a-pipeline.md)
- [A stopped program behind a wrapper kept its lease](stopped-program-behind-a-wrapper.md)
- [A graceful stop of a busy read killed the daemons of finished commands](graceful-stop-kills-daemons.md)
- [Clients stayed at a follower after HAProxy was reloaded](haproxy-reload-strands-clients.md)
- [Every call to a group bore its first member's name](calls-bear-the-first-members-name.md)
- [A member that had lost power stayed unheard behind a gRPC proxy](rebooted-member-stays-unheard.md)
- [A tunnel cut a slow reader that acknowledged what it read](tunnel-cuts-a-steady-reader.md)
- [A tunnel delivered a command 16 s late behind other short writes](tunnel-forgives-a-commands-wait.md)
- [A tunnel resets transfers on a slow line (partly fixed)](tunnel-resets-transfers-on-a-slow-line.md)
- [The rollback's runbook made a gateway skip commands, and a refused gateway did not show](rollback-runbook-skips-commands.md)
- [The status gave out a lower bound as the way back, so commands were repeated](way-back-was-only-a-bound.md)
- [`scree salvage --config` missed a stopped sender's unsaved messages](salvage-by-config-misses-unsaved.md)
- [Steps of the manual failed at the way back, and could wipe the live senders](unsafe-steps-after-a-rollback-or-a-move.md)
- [`scree salvage` refused a member's anchor](salvage-refuses-a-members-anchor.md)
- [Rot after a file's last record was never mended](rot-after-the-last-record-is-never-mended.md)
- [A run of 3% was beyond a short file's parity](run-of-3-percent-in-a-short-file.md)
- [`scree send` renewed deadlines behind a backlog](send-renews-deadlines-behind-a-backlog.md)
- [A sender group forgot a receiver's farewell with its leader](sender-group-forgets-a-farewell.md)
- [Messages that only the receiver kept passed for redundant](single-copy-passes-for-redundant.md)
- [The status hid how long ago the log was last read](status-hides-an-old-scan.md)
- [The status was 0 just after an anchor's folder was moved away](status-is-ok-beside-a-moved-anchor.md)
- [A silent member held up the readers of a group that had started without the sender](silent-member-holds-up-readers.md)
- [Stopping a gateway killed the daemons that its commands had started](stop-kills-daemons.md)
- [A stopped helper gave a command to two gateways](stopped-helper-ends-a-lease.md)
- [A step of the clock ended a node whose config was being edited](clock-step-kills-a-node-whose-config-is-being-edited.md)
- [A stopped stream aged, and was pruned unread](stopped-stream-ages-and-is-pruned-unread.md)
- [A further stream aged while its site had no leader](stream-ages-while-its-site-has-no-leader.md)
- [Overloaded streams made a group change its leaders again and again](overload-changes-the-leaders.md)
- [A stream's secret could be open to all users](stream-file-open-to-all.md)
- [A stream that opened late took another path](stream-that-opens-late-takes-another-path.md)
- [A stream without a majority kept a broken leader in place](stream-without-a-majority-pins-a-broken-leader.md)
- [A timeout blamed a sender that had accepted the command](timeout-blames-a-sender-that-answers.md)
- [Six bugs of the rewritten tunnel](tunnel-after-its-rewriting.md)
- [A tunnel delivered bytes that were older than its limit](tunnel-delivers-old-bytes.md)
- [A tunnel dropped an urgent byte](tunnel-drops-an-urgent-byte.md)
- [A tunnel dropped bytes when a socket failed](tunnel-drops-bytes-at-a-sockets-error.md)
- [A tunnel held callers and places that it could not serve](tunnel-holds-callers-and-places.md)
- [A tunnel reset connections that shared a narrow line](tunnel-overfills-a-shared-line.md)
- [A tunnel reordered the commands of successive connections](tunnel-reorders-connections.md)
- [The unit kept all streams down for one disk](unit-stops-what-the-program-would-serve.md)
- [`scree backup --verify` passed backups that were damaged or lacked `main`](verify-passes-a-damaged-backup.md)
- [A client that could only read moved a Kafka group's start](viewer-moves-a-kafka-groups-start.md)
- [A vouch at a sender group deleted the only copy](vouch-at-a-sender-group-deletes-the-only-copy.md)

### Found since c8e918b0

- [Readers unpacked whole batches before any budget was asked](readers-unpack-whole-batches.md)
- [A receiver that had found a fork was allowed to prune again](forked-receiver-may-prune.md)
- [A reader's lag began anew on a new disk](reader-lag-restarts-on-a-new-disk.md)
- [A plain call's refused messages were never compared](refused-messages-are-never-compared.md)
- [`systemctl reload` skipped a revocation beside a broken file](reload-skips-a-revocation.md)
- [A salvage passed over a damaged message, and took another stream's](salvage-passes-over-damage.md)
- [A `main` that could not open stopped its site](a-main-that-cannot-open-stops-its-site.md)
- [An overrule hit another stream](an-overrule-hits-another-stream.md)
- [A process that an `--exec` program had started outlived it](helper-outlives-its-program.md)
- [A read lost, tore, reordered and gave late lines in a pipe](../one-read-at-a-time.md)
- [Relays that offended in turn held up a drain, and two kinds of evidence did not cross](offenders-hold-up-a-drain.md)
- [Six tests failed once each: five on a stalled disk, and one by a race of its own](tests-that-failed-once.md)
- [A former leader kept a further stream's window in its status](former-leader-keeps-its-window.md)

### Found since cdcd9d7f

- [A deposit on a full anchor stopped the stream](deposit-on-a-full-anchor-stops-the-stream.md)
- [Gaps of over 30 s on slow, long or narrow paths (open)](gaps-on-slow-paths.md)
- [A sender group that restarted just after an overrule hid its rollback](interrupted-overrule-hides-a-rollback.md)
- [A new Kafka group that had only looked at the end skipped to it](kafka-group-that-looks-at-the-end-skips.md)
- [The lease of `scree read` does not always follow its program](lease-and-the-program-behind-a-read.md)
- [Long paths that have narrowed are overfilled again and again (open)](narrowed-paths-are-overfilled.md)
- [An outage passed for starvation, so the stream resumed late](outage-passes-for-starvation.md)
- [After the leave for plain clients, a rollback can pass for an earlier one](plain-leave-lets-a-rollback-repeat-its-name.md)
- [A published change made an empty folder pass for the anchor](publish-hides-the-anchor.md)
- [`scree publish` shut out a sender that was delivering](publish-shuts-out-an-end-that-is-heard.md)
- [Log files that were put back hung the readers](put-back-files-hang-the-readers.md)
- [A restarted sender aged its only copy beside a receiver's dead disk](restarted-sender-ages-beside-a-dead-disk.md)
- [A restored receiver group forgot that a rollback had refused its readers](restored-group-forgets-a-rollback.md)
- [The receiver missed one rollback, and took a crash for another](rollbacks-were-guessed.md)
- [`scree send` failed in the background, and at a full pipe that does not block](send-fails-at-a-terminal-or-full-pipe.md)
- [A forked child hung although its parent had closed its clients](child-hangs-after-its-parents-clients-are-closed.md)
- [Another stream's file was served in an old gap](another-streams-file-is-served-in-an-old-gap.md)
- [Any overrule lifted the stop for a log that is too old](any-overrule-lifts-the-stop-for-a-log-too-old.md)
- [The API chose HTTP/1.1](api-picks-http1-and-cannot-speak-it.md)
- [A producer that waits for each message cannot resume after pruning](bookmark-resume-fails-after-pruning.md)
- [Both clients hung on an endpoint that was silent behind a gRPC proxy](calls-hang-on-an-endpoint-that-is-silent-behind-a-proxy.md)
- [`scree check` passed nodes that could not start](check-passes-a-taken-kafka-port.md)
- [`scree check` passed TLS files that shut clients out](check-passes-tls-files-that-shut-clients-out.md)
- [A cloned sender called a skipped message saved](cloned-sender-calls-a-skipped-message-saved.md)
- [`send` and `read` failed on a non-blocking pipe](commands-fail-on-a-non-blocking-pipe.md)
- [Refused confirmations passed for successful](confirmations-after-a-handover-are-dropped.md)
- [A member started on the roster of a stale or damaged copy](crash-during-a-replacement-leaves-group-without-leader.md)
- [A disk sized by the manual filled without a fault](disk-sized-by-the-guide-fills-without-a-fault.md)
- [`scree drain` never ended after a torn request](drain-never-ends-after-a-torn-request.md)
- [Gateways by the earlier manual stopped at the new rules for leases](earlier-gateways-stop-at-the-new-leases.md)
- [An emptied sender group believed a restored receiver group](emptied-sender-group-believes-a-restored-receiver.md)
- [An entry under `[neighbours]` barred a restart](endpoint-cannot-restart-after-a-published-removal.md)
- [An order before the unit's first start was lost](evacuation-forgets-allow-plain-clients.md)
- [A Kafka commit that had failed released records for pruning](failed-kafka-commit-releases-records.md)
- [Files counted as a copy after a failed sync, or although they did not open](failed-sync-and-files-that-do-not-open.md)
- [A Fetch ignored the consumer's limit](fetch-ignores-the-consumers-size-limit.md)
- [`scree fleet` called relays silent that it had not called](fleet-calls-uncalled-relays-silent.md)
- [`scree fleet` refused a monitor](fleet-refuses-the-watch-right.md)
- [One member on a wrong folder wiped the others](foreign-folder-wipes-the-other-members.md)
- [Children aborted if they were forked beside a client of a group](forked-children-abort-beside-an-open-client.md)
- [A full anchor disk shut out the first reader](full-anchor-disk-shuts-out-the-first-reader.md)
- [A full btrfs could not truncate the reserve](full-btrfs-cannot-truncate-the-reserve.md)
- [A full btrfs disk barred the start](full-btrfs-disk-bars-the-start.md)
- [The shipped HAProxy dropped the leader](full-disk-locks-out-the-reader-behind-haproxy.md)
- [A full follower never pruned](full-follower-never-prunes.md)
- [A full receiver could not meet a sender that had restarted](full-receiver-and-sender-restart-lock-out-kafka-reader.md)
- [Giving up a damaged end by hand dropped intact messages](giving-up-by-hand-drops-intact-messages.md)
- [A group forgot a drain, or brought back one that was undone](group-forgets-a-drain.md)
- [A group named saved messages as lost](group-names-saved-messages-as-lost.md)
- [Kafka consumers jumped over pruned records, or back to the start](group-skips-pruned-records.md)
- [A Kafka group from before a rollback skipped new records](group-skips-records-after-rollback.md)
- [Growth lost messages if the new members began on a backup](growth-loses-messages-beside-seeded-members.md)
- [Heartbeats, renewals and confirmations waited behind messages](heartbeats-lie-behind-a-backlog.md)
- [A producer held commands back during an outage of the mesh](held-back-commands-pass-for-fresh.md)
- [Under attack, honest relays were shown like droppers](honest-relays-are-named-like-droppers.md)
- [A follower whose background job hung kept every entry in memory](hung-follower-grows-without-bound.md)
- [Other programs' names displaced an idle Kafka producer](idle-kafka-producer-is-fenced.md)
- [Jitter with a little loss leaves a tenth of the path (open)](jitter-passes-for-a-queue.md)
- [Sound Kafka batches were refused](kafka-batches-within-the-limits-are-refused.md)
- [Idle Kafka connections stopped all producers, and a consumer too many got silence](kafka-crowds-stop-those-who-are-served.md)
- [Members that served Kafka could not restart after a growth](kafka-endpoint-cannot-restart-after-a-growth.md)
- [A Kafka group replayed after the sender's revision was lost](kafka-group-replays-after-the-senders-revision-is-lost.md)
- [A Kafka group that had committed nothing skipped records at its next start](kafka-group-without-a-commit-skips.md)
- [Kafka groups waited for one dead member](kafka-groups-wait-for-one-dead-member.md)
- [A Kafka producer went on behind a failed record](kafka-producer-goes-on-after-a-failed-record.md)
- [kafka-python stayed at an evacuated sender](kafka-python-stays-at-evacuated-sender.md)
- [A named Kafka group could not join on a full disk](kafka-reader-cannot-join-on-a-full-disk.md)
- [A Kafka retry of a pruned record got no offset, or was fenced](kafka-retry-of-a-pruned-record.md)
- [kafkajs was told that a saved record had failed](kafkajs-retry-is-fenced.md)
- [kafkajs reordered sends that overlap](kafkajs-retry-reorders-records.md)
- [Datagrams that came late or twice counted as lost](late-and-doubled-datagrams-count-as-lost.md)
- [A late commit set a Kafka group back](late-commit-undoes-synchronous-commits.md)
- [A leader whose own link was narrow kept the lead](leader-behind-a-narrow-link-stays.md)
- [A leader that could not write or read kept the lead](leader-with-a-bad-disk-keeps-the-lead.md)
- [A leader whose only neighbour led nowhere kept the lead](leader-without-a-path-never-hands-over.md)
- [A frozen standby got a whole lease](lease-goes-to-a-frozen-standby.md)
- [librdkafka reported saved records without an offset](librdkafka-is-acknowledged-without-an-offset.md)
- [librdkafka never read after two assignments while the sender was away](librdkafka-stuck-after-a-second-assignment.md)
- [librdkafka never read after NOT_COORDINATOR](librdkafka-stuck-after-not-coordinator.md)
- [A link of 20 kbit/s carries next to nothing (open)](link-of-20-kbit.md)
- [A link left working TCP for dead QUIC, and missed a throttle on the way back](links-stay-on-throttled-udp.md)
- [Over a thousand named readers stopped a receiver group](many-named-readers-stop-a-receiver-group.md)
- [A member confirmed a replacement that it never took](member-confirms-a-replacement-and-never-takes-it.md)
- [A member behind a narrow line never caught up](members-time-transfers.md)
- [Mended damage let the log outgrow `keep_bytes`](mended-damage-lets-the-log-outgrow-keep-bytes.md)
- [`member remove R1` removed R2](name-in-capitals-signs-for-another-relay.md)
- [Lines with queues of one datagram get under a third (open)](narrowest-lines-are-overrun.md)
- [A needless overrule gave up a note that could not be read](needless-overrule-gives-up-an-unreadable-note.md)
- [Readers with heartbeats died at a receiver that was yet to be upgraded](new-clients-die-at-an-older-receiver.md)
- [A new holder died on its pruned mark](new-holder-dies-on-its-pruned-mark.md)
- [New Kafka groups were refused after an upgrade](new-kafka-groups-refused-after-an-upgrade.md)
- [A new producer took another's message for its own](new-producer-takes-anothers-message-for-its-own.md)
- [Plain producers were refused while the status was good](new-root-key-locks-out-plain-producers.md)
- [`scree status` took an older endpoint for no answer](new-status-cannot-read-old-endpoints.md)
- [The newest folder did not end the stop beside a group](newest-folder-does-not-end-the-stop.md)
- [Old or empty members had the newest one delete its log](newest-folder-is-wiped-when-it-is-put-back.md)
- [An old backup lost its last commit](old-backup-loses-its-last-commit.md)
- [A charter of another fork revived a key](older-charter-is-installed-and-revives-a-key.md)
- [One hung read made the next start load the log](one-hung-read-makes-the-next-start-load-the-log.md)
- [Another payload passed for saved during the sender's backfill](other-payload-is-called-saved-during-a-backfill.md)
- [An overrule for a lost anchor gave up saved messages](overrule-for-a-lost-anchor-gives-up-saved-messages.md)
- [A passing read error was told as a loss](passing-read-error-is-called-data-loss.md)
- [A reader without a mark skipped messages after a rollback](plain-reader-skips-after-a-rollback.md)
- [`plan` counted one provider three times](plan-counts-one-provider-twice.md)
- [`Poll` said that nothing was confirmed](poll-says-nothing-is-confirmed.md)
- [A power cut after `init` emptied the keys](power-cut-after-init-empties-the-keys.md)
- [Producers never finished behind nginx](producers-never-finish-behind-nginx.md)
- [A proxy's OK passed for the end of the stream](proxys-own-ok-passes-for-the-end.md)
- [All nodes confirmed a withdrawal that none had applied](publish-confirms-a-withdrawal-that-nobody-took.md)
- [A change on a full disk kept an endpoint from starting](publish-on-a-full-disk-keeps-endpoint-from-starting.md)
- [`publish` took five seconds of silence for consent](publish-shuts-out-a-running-receiver.md)
- [A published growth barred the start after a lost disk](published-growth-bars-the-start-after-a-lost-disk.md)
- [Python built a request that the sender refuses](python-builds-a-request-that-is-refused.md)
- [Python clients aborted behind nginx](python-clients-abort-behind-nginx.md)
- [`receipt verify` accepted a retired key](receipt-verify-accepts-a-retired-key.md)
- [The low watermark was taken for the first kept position](receivers-downtime-counts-as-age.md)
- [The receiver's status was good while it was far behind](receivers-status-ok-while-far-behind.md)
- [A member that was deployed afresh trusted a retired key](redeployed-member-trusts-a-retired-key.md)
- [A replaced majority accepts what is never saved](replaced-majority-accepts-what-is-never-saved.md)
- [A sender that knew of its replacement went on accepting](replaced-sender-knows-it-and-goes-on-accepting.md)
- [A restart took 2.7 times the window in memory](restart-takes-twice-the-window-in-memory.md)
- [`restate` brought a removed relay back](restate-merges-from-the-wrong-roster.md)
- [`restate` overwrote the offline CA's own withdrawals](restate-reverses-the-refused-withdrawal.md)
- [`restate` revived a key that `undo` had withdrawn](restate-revives-a-key-that-undo-withdrew.md)
- [`restate` skipped a retirement](restate-revives-a-retired-key.md)
- [A new volume replaced a log that it knew nothing of](restored-ca-is-published-without-restate.md)
- [An endpoint that is restored whole trusts a key that was retired since](restored-endpoint-trusts-a-retired-key.md)
- [Restored files counted as a copy before they were synced](restored-files-count-as-a-copy-before-they-are-synced.md)
- [A full receiver held the reader that had to make room](restored-full-receiver-holds-its-reader.md)
- [Restored groups gave saved positions away](restored-groups-give-saved-positions-away.md)
- [A restored receiver took a displaced gateway for the holder](restored-receiver-has-two-holders.md)
- [A resume with tickets never ended](resume-with-positions-hangs-after-pruning.md)
- [A resuming producer loaded a whole log file](resuming-producer-loads-a-whole-log-file.md)
- [A resuming producer waited for the sender's whole backfill](resuming-producer-waits-for-the-whole-backfill.md)
- [An endpoint claimed a next key that it had lost](retire-is-published-though-the-next-key-is-gone.md)
- [A retired endpoint drew clients away](retired-endpoint-switched-on-draws-clients-away.md)
- [An overruled endpoint trusted a retired key](retired-key-counts-after-the-log-is-lost.md)
- [A returning group dropped accepted messages without naming them](returning-group-drops-accepted-messages.md)
- [A revoked intermediate authority still admitted clients](revoked-intermediate-still-admits.md)
- [A revoked Kafka connection stayed open](revoked-kafka-connection-stays-open.md)
- [A named Kafka group was set back into records that were then pruned](rewound-named-group-is-pruned.md)
- [A rollback of groups named the whole stream](rollback-of-groups-names-the-whole-stream.md)
- [The guide's rolling restart stopped a group](rolling-restart-by-the-guide-stops-a-group.md)
- [Scattered rot dropped accepted messages silently](scattered-rot-drops-accepted-messages-silently.md)
- [The scheduled mode sent a storm of copies](scheduled-mode-sends-a-storm-of-copies.md)
- [The search starves the mesh that it searches (open)](search-starves-the-mesh.md)
- [A second upgrade could not start after going back](second-upgrade-cannot-start-after-going-back.md)
- [A group's second upgrade passed the check and stopped the stream](second-upgrade-of-a-group-stops-beside-left-anchors.md)
- [A second upgrade passed the check and stopped the stream](second-upgrade-stops-the-stream.md)
- [`send` used up its input although it could not connect](send-eats-input-when-it-cannot-connect.md)
- [`send` signed several commands as one](send-joins-lines-that-end-in-cr.md)
- [The sender kept a dead handle to its ring](sender-keeps-a-dead-handle-to-its-ring.md)
- [The sender pruned the only copy after its disk had failed for a while](sender-prunes-the-only-copy-after-a-disk-outage.md)
- [Leave for plain producers made the sender forget a rollback](senders-allow-plain-forgets-the-rollback.md)
- [Nothing crossed a link with a round trip of over 5 s (partly fixed)](slow-handshakes-never-finish.md)
- [Nothing crossed a black hole with an MTU under 576 bytes](small-mtu-carries-nothing.md)
- [A small MTU between members stopped their group](small-mtu-stops-a-group.md)
- [An overrule that was never spent accepted a later loss](spent-overrule-lets-saved-messages-go.md)
- [A standby's pipeline lost its `scree confirm`](standby-pipeline-loses-its-confirm.md)
- [A standby repeated confirmed commands](standby-repeats-acknowledged-confirmations.md)
- [A standby skipped new commands after a rollback](standby-skips-new-commands-after-a-rollback.md)
- [The status was good before an empty disk was backfilled](status-is-ok-before-an-empty-disk-is-backfilled.md)
- [The status was good before an emptied member had anything](status-ok-before-an-emptied-member-is-refilled.md)
- [A follower with a dead disk, or far behind, counted as a spare](status-ok-beside-a-follower-with-a-dead-disk.md)
- [A file that came back short counted as a copy](status-ok-for-a-copy-that-is-gone.md)
- [TCP kept a lossy link after the policer was gone](tcp-keeps-a-link-after-the-policer-is-gone.md)
- [Throwaway Kafka groups shut out all new groups](throwaway-groups-shut-out-all-new-groups.md)
- [A search by time skipped records after the sender's clock had stepped back](time-search-after-a-clock-step.md)
- [A search by time never ended in a large segment](time-search-never-ends.md)
- [With two distant standbys, every other takeover takes 2.5 s](two-distant-standbys-take-over-late.md)
- [A gateway that got the lease back skipped commands](two-handovers-make-gateways-skip.md)
- [`undo` after `restate` went back to the backup](undo-after-restate-takes-back-missed-changes.md)
- [`undo` reached only 19 changes](undo-reaches-only-19-changes.md)
- [An interrupted `undo` was undone by its second run](undo-run-again-signs-the-mistake-again.md)
- [An upgrade hid the intact messages before a gap](upgrade-hides-intact-messages-before-a-gap.md)
- [`send --valid-for` began to count after an outage](valid-for-starts-only-after-the-outage.md)
- [A bad TLS file held up a withdrawal](withdrawal-waits-for-tls-files.md)
- [A wrong clock barred all new producers for good](wrong-clock-bars-all-new-producers-for-good.md)
- [Old files of an abandoned history are served](abandoned-old-files-are-served.md)
- [A backfill made downtime count as age](backfill-makes-downtime-count-as-age.md)
- [A backfill never ended beside an old backup](backfill-never-ends-beside-a-backup.md)
- [A certificate that was revoked by its fingerprint still admitted its client](certificate-revoked-by-fingerprint-still-admits.md)
- [`echo N | scree confirm` got past a running lease](confirm-passes-a-running-lease.md)
- [A damaged empty membership log barred the start](damaged-empty-membership-log-bars-the-start.md)
- [Expired messages were called lost](expired-messages-are-called-lost.md)
- [A file was pruned for its readable front, with the only copy of its end](file-is-pruned-for-its-readable-front.md)
- [A fork that 0.4.0 had signed brought a withdrawn key back](fork-without-digests-revives-a-key.md)
- [Children that were forked beside waiting Python clients aborted](forked-children-abort-beside-waiting-readers.md)
- [A follower on a small disk stayed full for good](full-follower-cannot-store-a-snapshot.md)
- [One full disk and one restart left a group without a leader for good](full-member-bars-every-election.md)
- [A full receiver group stopped taking confirmations](full-receiver-group-takes-no-confirmation.md)
- [A group did not name the last messages that it lost](group-does-not-name-its-last-messages.md)
- [A group forgot a drain with its data folders](group-forgets-a-drain-with-its-folders.md)
- [Growth blinded the anchors until the group had met](growth-blinds-the-anchors.md)
- [A holder that could get no messages kept its lease](holder-that-gets-no-messages-keeps-its-lease.md)
- [Kafka's clients were sent to a replaced member's old address](kafka-clients-are-sent-to-a-replaced-members-old-address.md)
- [A Kafka commit was acknowledged without its confirmation](kafka-commit-is-acknowledged-without-its-confirmation.md)
- [A new Kafka group was given a neighbour's start](kafka-group-gets-a-neighbours-start.md)
- [A Kafka group was never told its offset over a slow path](kafka-offset-is-never-told-over-a-slow-path.md)
- [Labels that lag passed for old anchors](labels-that-lag-pass-for-old-anchors.md)
- [librdkafka restarted a partition after a late answer about an end](librdkafka-restarts-a-partition-after-a-late-end.md)
- [The members' anchors forgot what was output while the group caught up](members-anchors-forget-while-catching-up.md)
- [Members dialled from the host's default address](members-dial-from-the-default-address.md)
- [A member's folder cost a single sender its ring](members-folder-costs-a-single-senders-ring.md)
- [Mended damage filled the disk for good](mended-damage-fills-the-disk.md)
- [The allowed names could outgrow a group's snapshot](names-outgrow-a-snapshot.md)
- [No order worked beside another stream's anchors](no-order-works-beside-another-streams-anchors.md)
- [A backup of 0.4.0 drained an upgraded group](old-backup-drains-an-upgraded-group.md)
- [The status blamed an anchor for an old roster](old-roster-is-called-another-anchor.md)
- [The order for a restart gave up saved messages](order-for-a-restart-drops-messages.md)
- [A read error made the receiver's anchor forget saved messages](read-error-makes-the-anchor-forget.md)
- [Read errors at a start were called a loss](read-errors-at-a-start-are-called-a-loss.md)
- [The heartbeats of `scree read --json` had no time](read-json-heartbeats-lie-behind-a-backlog.md)
- [Many readers' confirmations outgrew a member's reserve](readers-notes-outgrow-the-reserve.md)
- [A relay's restart made a quiet leader yield](relay-restart-makes-a-quiet-leader-yield.md)
- [`restate` sent a returned endpoint to the spare's address](restate-sends-a-returned-endpoint-to-the-spares-address.md)
- [A restored member made a group with retired machines](restored-member-joins-retired-machines.md)
- [A retired machine drew Kafka's clients](retired-machine-draws-kafka-clients.md)
- [Rot dropped accepted messages beside a laggard, or after a second restart](rot-beside-a-laggard-drops-accepted-messages.md)
- [Rot is not mended beside a member that has missed an election](rot-is-not-mended-beside-a-dead-tail.md)
- [With restarts, the scan never reached the end of a long log](scan-never-reaches-the-end.md)
- [A sealed file kept the size of a spare](sealed-file-keeps-the-size-of-a-spare.md)
- [A start that borrowed the reserve repeated its seed](second-start-repeats-its-seed.md)
- [`scree send` saved the front of UTF-32](send-saves-the-front-of-utf-32.md)
- [A standby died on the loss of messages that were long confirmed](standby-dies-on-a-long-confirmed-loss.md)
- [The status was good after the log's files had gone](status-is-ok-after-a-live-disk-swap.md)
- [A stray file hid that an endpoint had been deployed again](stray-file-hides-a-redeployment.md)
- [A stray sender held up the stream and sent readers away](stray-sender-holds-up-the-stream.md)
- [A search by time in an outage skipped every record](time-search-in-an-outage-skips-everything.md)
- [`drain --undo` left the followers of 0.4.0 closed](undo-of-a-drain-leaves-old-followers-closed.md)
- [`undo --to` went back to a roster that the mesh never had](undo-to-a-serial-of-the-other-fork.md)
- [A newer backup passed for a second upgrade](newer-backup-passes-for-a-second-upgrade.md)
- [An overrule covered a stop that was never shown](overrule-covers-a-stop-that-was-never-shown.md)
- [The sender pruned the only copy for the receiver's downtime](an-empty-receivers-downtime-counts-as-age.md)
- [Tiny black holes were not found, and small segments never grew (K33, K34, K35)](black-holes-and-small-segments.md)
- [The budgets for clients added up to more than an endpoint's memory](budgets-add-up-to-over-2-gb.md)
- [Calls left from an address that got no answer (K34, K36)](calls-leave-from-the-wrong-address.md)
- [`scree check` passed an anchor inside the data folder](check-passes-an-anchor-in-the-data-folder.md)
- [Evidence went with a single sender's disk](evidence-goes-with-the-senders-disk.md)
- [A former single machine never joined its group](former-single-machine-never-joins-its-group.md)
- [Four million names and a full window took over 2 GB](four-million-names-exceed-the-memory.md)
- [A pipeline kept its lease although its program was frozen, dead or failing at each start](frozen-pipeline-keeps-its-lease.md)
- [G4, sequel: healed relays on shared lines got 5 to 8% among leeches (partly mended)](g4-pruned-flooding.md)
- [Healed relays stayed shunned for minutes, and a second last neighbour went unused](healed-relays-stay-shunned.md)
- [Honest relays were suspected on full or lossy links](honest-relays-are-suspected-on-full-links.md)
- [A healthy holder gave up its lease on an idle stream](idle-holder-yields-its-lease.md)
- [The kernel's send buffers had no common bound (K69)](kernel-buffers-have-no-bound.md)
- [`scree read` left half a command in a socket or a file](killed-read-cuts-a-line-in-a-file.md)
- [The bugs and limits that were known at cdcd9d7f](known-at-cdcd9d7f.md)
- [Heartbeats and verdicts of freshness went stale in the pipe of `scree read`](lines-go-stale-in-a-pipe.md)
- [The router missed a long lone path in a vast mesh](long-lone-path-in-a-vast-mesh.md)
- [New Kafka groups were refused where nothing could be skipped](new-kafka-groups-are-refused-needlessly.md)
- [A new QUIC connection went deaf (K24, K90)](new-quic-connection-goes-deaf.md)
- [An old rollback was announced again at a new receiver](old-rollback-is-announced-again.md)
- [One start without a reader's name had its standby repeat all commands](one-start-without-a-readers-name-repeats-all-commands.md)
- [The order for a restart gave up a group's saved messages](overrule-of-a-restart-drops-a-groups-saved-messages.md)
- [A call without a bookmark had repeats skipped by their numbers](pruned-repeats-are-skipped-by-number.md)
- [`publish` at the new machine shut out a running sender](publish-at-the-new-machine-shuts-out-a-running-sender.md)
- [A receiver group returned to a restored sender without a stop](receiver-group-returns-to-a-restored-sender-without-a-stop.md)
- [`scree send --positions` could hang](send-hangs-on-its-positions.md)
- [A shared read went on beside the holder of a lease](shared-read-outlives-a-renewed-lease.md)
- [The stream was slow to resume after an end's long pause (partly open)](slow-after-a-long-pause.md)
- [A group's backup brought back a spent overrule, and forgot a rollback](spent-overrule-returns-with-a-groups-backup.md)
- [Spoofed datagrams and copied passes (K43, K44; partly fixed)](spoofed-datagrams-and-copied-passes.md)
- [The status was good at a sender that could not be backfilled](status-is-ok-at-a-sender-that-cannot-be-backfilled.md)
- [The status was good before a cut was reported](status-is-ok-before-a-cut-is-reported.md)
- [The status was good while the followers could not reach each other](status-is-ok-while-followers-cannot-reach-each-other.md)
- [Relays that pass a trickle kept drawing the data](throttles-keep-drawing-data.md)
- [An intact last copy from 5d7c667 was called lost](unproven-last-copy-is-called-lost.md)
- [A displaced pipeline went on beside its standby](displaced-pipeline-goes-on-beside-its-standby.md)
- [A sender demands bookmarks needlessly after its first session (open)](first-session-demands-bookmarks-needlessly.md)
- [A forked child of a Python program with many threads crashed](forked-child-of-a-threaded-program-crashes.md)
- [A pipeline's opening mark raced with its own read](plain-pipeline-ends-its-own-read.md)
- [A resumed send failed if its input paused](resumed-send-fails-if-its-input-pauses.md)
- [A rollback at a restored receiver group took back confirmations](rollback-at-a-receiver-group-takes-back-confirmations.md)
- [The true folders stop after the receiver's anchor has failed (open)](true-folders-stop-after-a-failed-anchor.md)

### W: lost data and wrong answers

- [W1, sequel: a displaced receiver told a reader that both ends had lost messages](w1-ahead-at-a-displaced-receiver.md)
- [W1, sequel: a folder passed for current although it lacked the anchor's saved mark](w1-backup-without-the-saved-mark.md)
- [W1, sequel: a bad sector under the anchor's note failed each commit, and a lost note stayed lost](w1-bad-sector-under-the-note.md)
- [W1, sequel: a crash stopped a matching pair of backups](w1-crash-after-a-rollback.md)
- [W1: a displaced endpoint gave saved positions to other messages](w1-displaced-endpoints.md)
- [W1, sequel: the anchor noted a commit that the log then dropped](w1-note-ahead-of-the-log.md)
- [W1, sequel: after a power cut a recent backup passed for current](w1-note-lost-in-a-power-cut.md)
- [W1, sequel: `scree reinstate --overrule` did not work as the guide has it](w1-overruling-as-root.md)
- [W1, sequel: a standby on a backup gave saved positions to other messages](w1-standby-on-a-backup.md)
- [W1, sequel: with saved messages lost, two receivers took turns for ever](w1-two-receivers-with-a-loss.md)
- [W1, sequel: an overrule that was never used gave up saved messages later](w1-unused-overrule.md)
- [W2: a dead branch in a restored folder was output](w2-dead-branch.md)
- [W2, sequel: crashes filled the receiver's disk](w2-doubted-file-keeps-its-size.md)
- [W2 and W5, sequel: nothing said which history the ties and confirmations were of](w2-history-of-the-ties.md)
- [W2, sequel: a slow backup's ties vouched for an abandoned history](w2-late-ties.md)
- [W2, sequel: a second restore made a dead write look vouched for](w2-restored-twice.md)
- [W2, sequel: a sender's dead branch was output from the receiver's folder](w2-senders-file-at-the-receiver.md)
- [W2, sequel: another start's files vouched for a dead write](w2-vouched-by-another-start.md)
- [W3: `keep_seconds` deleted messages that were seconds old](w3-clock-step.md)
- [W3, sequel: under `keep_seconds` a replaced disk filled, and the stream stopped](w3-refill-resets-ages.md)
- [W4: another stream's folder had the only copy pruned](w4-foreign-folder.md)
- [A full disk waited for an agreement that needed room](w4-full-disk-waits-for-room.md)
- [W5, sequel: a confirmation of an abandoned history had unread messages pruned](w5-dead-confirmation.md)
- [W5: a restored receiver answered for named readers](w5-readers-before-catch-up.md)
- [A sender pruned the backup that was restored to mend a loss](w6-backup-pruned-before-it-mends.md)
- [W6: the sender pruned early, and a rewind could delete the last copy](w6-early-pruning.md)
- [A start deleted the longer version of a file](w6-file-put-back.md)
- [A floor from a slow backup passed new messages off as pruned](w6-floor-beyond-a-rollback.md)
- [W6: going back to the first sender deleted the last copy of saved messages](w6-going-back-deletes-the-last-copy.md)
- [W6, sequel: pruning overtook a reader that had been held for a catch-up](w6-held-reader-overtaken.md)
- [A folder from several times made pruning early](w6-mixed-folders.md)
- [A rewind deleted the last copy of a saved commit](w6-unvouched-commit.md)
- [W7: accepted messages went from a disk that was kept](w7-accepted-on-a-kept-disk.md)
- [W7, sequel: the sender could not read a batch that it had synced](w7-batch-unreadable-after-failing-syncs.md)
- [W7, sequel: a crash made a kept folder pass for a restored one](w7-crash-passes-for-a-restore.md)
- [W7: the sender's last segment was deleted while it was down](w7-deleted-while-down.md)
- [W8, sequel: a read that may be behind passed any mark beyond its end](w8-later-mark-while-behind.md)
- [W8: a reader went on in another history](w8-reader-in-another-history.md)
- [W8: a reader's refusal went with the receiver's disk while the sender was cut off](w8-refusal-on-one-disk.md)
- [W8, sequel: a true mark was called pruned after a crash in mid-commit](w8-true-mark-called-pruned.md)
- [W8, sequel: three waits of readers that never ended, or gave no reason](w8-waits-with-a-mark.md)
- [W9: after an error, readers claimed the end of the stream](w9-false-end.md)
- [W9, sequel: the Python reader skipped a message when a signal's handler raised](w9-reader-skips-on-a-signal.md)
- [W10, sequel: a `scree read` that was stopped left half a command in its pipe](w10-cut-line.md)
- [W10: `scree read` printed one message as two commands](w10-one-message-as-two.md)
- [W11: a displaced sender that was cut off gave old counts](w11-displaced-senders-counts.md)
- [W11, sequel: a displaced sender ended the rightful producer with a false conflict](w11-false-conflict.md)
- [W11: `CATCHING_UP` carried a false number, and a receipt could be empty](w11-false-numbers-and-empty-receipts.md)
- [W11: a crash accepted the front of a request](w11-front-of-a-request.md)
- [W11, sequel: a plain producer stalled for good after `CATCHING_UP`](w11-plain-producer-stalls.md)
- [W11, sequel: a producer with nothing to send was told that a wrong bookmark was saved](w11-wrong-bookmark-flushed.md)
- [W12: a signal ended `send` without its name](w12-send-without-its-name.md)
- [W13, sequel: an idle endpoint was "healthy" while its anchor's disk took no writes](w13-anchors-disk.md)
- [W13, sequel: a folder that was emptied under a running end was called a whole copy while it had no checkpoint](w13-emptied-folder-without-a-checkpoint.md)
- [W13, sequel: a folder that went back under a running end was called a whole copy](w13-folder-goes-back.md)
- [W13: "healthy", with two copies, beside an empty end that could not write](w13-healthy-beside-an-empty-end.md)
- [W13: "healthy" with a hung thread, a hung disk or a window of 0](w13-healthy-while-hung.md)
- [W13: four more ways to be "healthy" while something hangs](w13-healthy-while-idle.md)
- [W13: restored files that were read-only looked healthy, and a sparse reserve had no room](w13-restored-files.md)
- [W13: the receiver said "healthy" while the sender was dead](w13-hoarded-signs-of-life.md)
- [W13, sequel: the end with the only copy withdrew its warning when its disk filled](w13-one-copy-hidden-by-a-full-disk.md)
- [W14: an ended exclusion was shown for ever](w14-ended-terms.md)
- [W14: the status blames a sound disk, an honest producer or a router that is turned off](w14-false-blame.md)
- [W14: readers were told of a loss that was being refilled](w14-loss-during-its-refill.md)
- [W14: a read error that passed made intact messages "lost" until a restart](w14-passing-read-error.md)
- [W14: after a rollback, saved messages were called "never saved"](w14-saved-called-unsaved.md)
- [W14: above 5 MB/s the scrubber never ended a pass](w14-scrubber-under-load.md)
- [W15: `scree member`, run again after a failure, leaves the endpoints out](w15-member-run-again.md)
- [W16: a restored group showed `allow_behind` a write that it never committed](w16-a-groups-uncommitted-write.md)
- [W17: a loss of disks ended the demand for bookmarks](w17-forgotten-demand.md)
- [W18: a standby repeated the whole stream](w18-standby-repeats.md)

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
- [C4, sequel: one certificate's cancelled calls starved the other clients](c4-calls-fill-the-thread.md)
- [C4, sequel: calls that were cancelled at once cost their connection](c4-cancelled-calls.md)
- [C4: a client takes all calls, all memory or all file descriptors](c4-clients-exhaust-an-endpoint.md)
- [C4, sequel: readers that took no answers kept pruned files open, and filled the disk](c4-readers-hold-pruned-files.md)
- [C4, sequel: one certificate's settings starved the other clients](c4-settings-fill-the-thread.md)
- [C4: frames make an endpoint hold memory that no quota counts](c4-unpaid-frames.md)
- [C4: honest producers on one connection block each other](c4-waiting-requests-block-their-connection.md)
- [C5: a producer forges lines in the log, and a neighbour floods it](c5-forged-and-flooded-log.md)
- [C5: a log that nobody drains hangs a node](c5-log-hangs-a-node.md)
- [C6, sequel: a test of the time for parity failed now and then](c6-backdated-time.md)
- [C6: a trickle starved the honest links](c6-dear-bytes.md)
- [C6, sequel: parity that mends nothing filled a relay's thread](c6-parity-that-mends-nothing.md)
- [C6: replayed packets cost a relay two signatures each while its budget was full](c6-replayed-timed-packets.md)
- [C6: stalled handshakes kept a long link from connecting](c6-stalled-handshakes.md)
- [C6: three ways to take time that nobody was charged for](c6-uncharged-time.md)
- [C7: the admin address answers any `Host`](c7-admin-answers-any-host.md)
- [C7: the data is readable by all](c7-data-readable-by-all.md)
- [C7: a refused reader reads on without its name](c7-refused-reader-with-a-star.md)
- [C7: a revoked client keeps its connection](c7-revoked-connection-stays.md)
- [C7: a stolen key used up the epochs](c7-stolen-key-spoils-epoch.md)
- [A long start: a sender answered no producer until its backlog was saved](../backlogs-on-narrow-paths.md#a-sender-that-loses-its-disk-among-scapegoats)
- [Two losses in the core of groups](../groups.md#two-losses-that-were-closed)
- [C8: an honest backlog of short frames was cut off](c8-backlog-of-frames.md)
- [C8: hoarders could have a long honest link cut off](c8-common-bound.md)
- [C8, sequel: no bound had what kept TCP connections hold beside their queues](c8-kept-tcp-connections.md)
- [C8, sequel: neighbours took a relay over its 128 MB](c8-relay-over-128-mb.md)
- [C8, sequel: beside four million names a start took over 2 GB](c8-replay-beside-millions-of-names.md)
- [C8: a rush on the API's port keeps new clients out](c8-rush-on-the-api.md)
- [C8: a flood of datagrams held up QUIC links](c8-udp-flood.md)

### G: promise 4, and the dropper

- [G1: the guarantee took the turn from a router that worked, and kept it](g1-unjudged-guarantee.md)
- [G2: a fast router that delivered nothing kept the turn](g2-idle-router.md)
- [G3: the fast router stayed slow, and choked narrow links](g3-slow-router.md)
- [G4: a link that narrowed while the stream was spread stopped it for up to a minute](g4-clogged-feed.md)
- [G4: two relays with many links on the honest path left spreading 1 to 5% of it (open against neighbours that race)](g4-hubs.md)
- [G3: on crowded cores a backlog or a refill trickled for minutes, and hoarders or a longer path slowed the router](../trickle.md)
- [G3: the router was slow among hoarders and at 32 kbit/s, and one drop cost a copy](../out-of-a-stall.md)
- [G3: among scapegoats the guarantee lost its path for a minute](g3-lost-path.md)
- [G4: one lent chunk held spreading back on a slow path](g4-lent-floor.md)
- [G4: a gang with the keys of healed relays held the only honest path at next to nothing](g4-stolen-keys.md)
- [G4: a trickle put off the use of a new path for up to half an hour](g4-stretched-turns.md)
- [G5: neither layer followed a moving path under `molasses`](g5-moving-path-in-molasses.md)
- [G6, sequel: during a rotation, an old beacon that was replayed all but stopped the stream](g6-old-beacons.md)
- [G6: a key rotation stopped the guarantee](g6-rotation.md)
- [G7: a dropper that chooses its packets hid (partly open)](g7-choosing-dropper.md)
- [G7: a careful dropper was cleared for having been routed round](g7-dropper-cleared-by-detour.md)
- [G7: a dropper that hinted at a stall first was never found](g7-hinting-dropper.md)
- [G8: a link never went back from QUIC to TCP](g8-back-to-tcp.md)
- [G8: links move to QUIC on a full, narrow line, and then overrun it](g8-quic-overruns-a-line.md), mended by [a window and pace of our own](../quic-first.md), as were 200 relays in a row
- [G8: the search fills a narrow line, or the way back (fixed down to 0.5 Mbit/s, one long gap below)](g8-search-fills-a-line.md)
- [G9, sequel: a link that loses a fifth got under a third (fixed, but for a long warm-up at 600 ms)](g9-a-fifth-lost.md)
- [G9: honest chains that are slow, narrow, long or wide get under a third (partly fixed)](g9-extreme-links.md)
- [G9: a path with 200 ms of jitter has under a third for minutes (open)](g9-jitter.md)
- [G9: a lossy link got under a third](g9-lossy-links.md)
- [G9, sequel: the first message took 34 s on an honest path of 2.4 s (fixed up to some 3 s)](g9-slow-first-message.md)
- [G9, sequel: the router's trials held up the first message over 200 relays for 90 s (now 30)](g9-train-of-trials.md)
- [G10: gaps in the proof of promise 4 (one fixed, two open)](g10-gaps-in-the-proof.md)

### S: stoppages

- [S1, sequel: a failed commit was dropped, and came back as a fork](s1-failed-commit-dropped.md)
- [S1: live messages took the room that a refill needed, and the stream stood for good](s1-live-messages-take-the-refills-room.md)
- [S1: a second of read errors doubled the log, and filled the disk for good](s1-read-errors-double-the-log.md)
- [S1, sequel: a full disk in a refill waited for a reader that had not confirmed all that it had](s1-reader-that-seldom-confirms.md)
- [S1: on a slow disk the refill never ran](s1-refill-starved.md)
- [S2: a gang that delays packets held a refill to about 4 MB/s](s2-gang-slows-a-refill.md)
- [S2, sequel: a reader waited behind the refill of older messages](s2-reader-behind-a-refill.md)
- [S2: a refill held up the live stream](s2-refill-holds-up-stream.md)
- [S2: the refill's lane left saved messages on one disk for longer](s2-refill-starts-slowly.md)
- [S3: a takeover left the stream with no sender](s3-takeovers.md)
- [S4, sequel: a live backup of the sender stopped the stream](s4-backup-with-a-gap.md)
- [S4, sequel: a bad sector among a record's zeros kept an endpoint from starting](s4-bad-sector-among-zeros.md)
- [S4, sequel: a start on a full disk let a checkpoint go back](s4-checkpoint-went-back.md)
- [S4, sequel: read errors that passed, and a kill, left both copies of a small file zeroed](s4-mending-zeroes-both-copies.md)
- [S4, sequel: a start failed when the disk's quota was used up](s4-quota.md)
- [S4, sequel: a backup that was restored over a long log had it read into memory](s4-restore-over-a-long-log.md)
- [S4: rot at both ends, in different places, stopped the stream](s4-rot-at-both-ends.md)
- [S4, sequel: a second upgrade from 96a3072 stopped the stream](s4-second-upgrade.md)
- [S4: an endpoint would not start or serve, with nothing lost](s4-starts.md)
- [S5: clients hung](s5-clients-that-hang.md)
- [S5, sequel: a long message never got through a client's narrow line](s5-longest-message-on-a-narrow-line.md)
- [S5, sequel: a signal's handler could stop a Python producer for good](s5-producer-after-a-signal.md)
- [S5, sequel: a Python reader on a long line fell behind the stream](s5-python-reader-on-a-long-line.md)
- [S5, sequel: the Python client waited longer after a plain close](s5-python-wait-after-a-close.md)
- [S5, sequel: the Rust client never tried a name's second address](s5-second-address.md)
- [S6, sequel: the example consumer did not repeat a lost confirmation](s6-consumers-last-confirmation.md)
- [S6, sequel: a confirmation was forgotten, and a full disk waited for it for ever](s6-forgotten-confirmation.md)
- [S6, sequel: a standby producer was told neither "saved" nor "conflict"](s6-lagging-standby.md)
- [S6, sequel: a confirmation with a mark waited for ever at a full receiver that held its readers](s6-mark-at-a-held-receiver.md)
- [S6, sequel: a reader that confirmed for two names repeated only one](s6-only-the-last-name-is-repeated.md)
- [S6: producers waited in vain, or gave up for nothing](s6-producers-that-wait-in-vain.md)
- [S7: `read --allow-behind` waited for ever at a hole](s7-allow-behind-at-a-hole.md)
- [S7, sequel: without a sender a named read hung, and a reset hid that it had worked](s7-named-readers-without-a-sender.md)
- [S8, sequel: after a rollback the example consumer died at every start](s8-consumer-after-a-rollback.md)
- [S8: exclusions that were deleted under a running endpoint kept it from starting again](s8-exclusions-deleted-while-running.md)
- [S8: on a full disk a short copy of the exclusions kept the sender from starting](s8-short-archive-on-a-full-disk.md)
- [S8: small faults in the commands, the units and the guide](s8-small-faults.md)

### T: tests

- [T1: a test of thieves lost its first frame once in 40 runs](t1-call-before-the-voucher.md)
- [T1: a test of the Python reader failed whenever garbage was collected](t1-collected-calls.md)
- [T1: a test of the example consumer failed now and then](t1-consumers-ports.md)
- [T1: the test of an expired charter failed on busy cores](t1-first-finding.md)
- [T1: the `mob` tests failed now and then](t1-mob-memory.md)
- [T1: three more meshes would have made the tests' ports unsafe](t1-ports-near-the-kernels.md)
- [T1: some tests fail when many more run at once than there are cores](t1-starved-cores.md)
- [T1: the tests of thieves could wait for ever for one to get in](t1-thieves-shut-out.md)
- [T1: the test of a forgotten confirmation failed once in 30 runs](t1-unanswered-confirmation.md)
- [T1: the fuzz target `spread` never answered a dial](t1-unanswered-dial.md)
- [T1: a test of the lab's disk failed once in 55 runs](t1-unseeded-power-cuts.md)
- [T2: a sender that restarted with a backlog cut off its own link](t2-backlog-cuts-a-link.md)
- [T2: drills that failed](t2-drills.md)
- [T3: three tests of the fast router held by luck (partly open)](t3-lucky-router.md)
- [T3: seeded tests that failed on other seeds, and one that was ignored (partly open)](t3-other-seeds.md)
- [Seeds at which the trial was wrong](t3-seeds-of-the-trial.md)
- [T3: the ladder climbed too slowly on a slow path](t3-slow-climb.md)
- [T4: statements in the documents that were false](t4-documents.md)

### N: found by the check of the promises

[The checks](../checking-the-promises.md#bugs-that-the-check-found) describe them all. Those that have no file here were mended as sequels above.

- [N2: a term that began under a wrong clock came back at every start](n2-term-after-clock-step.md)
- [N3: a quiet stream gave receipts under a retired key](n3-receipt-after-rotation.md)
- [N5, N8: an end that was restored from an abandoned history was believed](n8-abandoned-history.md)
- [N10: another stream's receiver fenced the sender](n10-fenced-by-another-stream.md)
- [N11: an abandoned history displaced what was saved in the last second](n11-dead-history-before-a-checkpoint.md)
- [N13: backups of different ages passed for a matching pair](n13-backups-of-different-ages.md)
- [N14: another stream's anchor stopped a refill, and the reason named the wrong thing](n14-anchor-of-another-stream.md)
- [N15: a displaced receiver named a false end, once the sender had lost its anchor](n15-false-end-without-an-anchor.md)
- [N16: a receiver that the sender had left said that it was ready](n16-left-receiver-is-ready.md)
- [N17: a sender with an old folder fenced the only copy](n17-old-sender-fences-the-only-copy.md)
- [N17, sequel: the only sender stopped as if another had overtaken it](n17-only-sender-overtaken.md)
- [N18: two pauses of the newest receiver made its messages pass for lost](n18-receiver-paused-twice.md)
- [N37: live messages cut a refill on a long path to a tenth](n37-refill-on-a-long-path.md)
- [N40, sequel: without the fast router a second receiver was not heard](n40-receiver-off-the-ladder.md)
- [N40: two live machines with one key stalled the stream](n40-two-senders-without-the-fast-router.md)
- [N44: a thief that called just after an inquiry was never found out](n44-dropped-inquiry.md)

### Others

- [`send` signed byte order marks, a forked producer lost messages, a mark went back, and proxies ended clients](../clients-and-proxies.md)
- [An MTU black hole, calls and answers from the wrong address, and QUIC between address families](../addresses.md)
- [Misread hosts, a PEM file that lost its first block, a retired key behind a link, and a refused secret mount](../operators-input.md)
- [The earlier program opened folders that it would misread](format-3.md)
- [A relay that restarted took an old charter](old-charter-at-a-relays-restart.md)

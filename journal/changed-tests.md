# Tests that were changed

**In short.** The easiest way to pass a fault test is to change it. So our rule is that a test which is wrong is
replaced only by one as strict, and that somebody who did not write the change checks it. This is the record of those
checks. Once the check showed that the test had been right and the product wrong. Verdicts in bold mark a test that
became looser, or a model that became kinder.

[testing.md](../testing/README.md) describes the tools. The *trial* is the fault simulation of the two endpoints, and the
seeds are its own. A *story* is a hand-written scenario in it, and a *drill* is one of the witness's.

## The first review

| test | was it wrong? | what it demands now |
|---|---|---|
| A hail of tiny frames cuts its sender off | Yes. The bound is on one turn, and a reader that keeps up never meets it. Holding the reader still left a race with TCP, and asserted no cut | 4,096 frames in a turn all arrive, and 4,097 end the connection. 200 runs of 200 passed |
| Accepted never goes back (seeds 30, 40, 194, 217, 292) | Yes. A clone can give the positions of a disk's unsaved messages to others. But the change excused every disk that took the stream back | A disk is excused only if the receiver's log grew under another sender, and never within a process that has answered |
| A position never changes, under `allow_behind` (seed 5368) | **No. It found a wrong answer**, and the change stopped all such readers on a restored receiver | They run again with no excuse, and [the system was fixed](second-sync.md) |
| A disk is current again (seed 12307) | Yes. It missed a flipped bit in a commit not yet reported, so both copies were harmed, and the stream rightly named the loss | As changed: the log must be readable through its whole reach, also before a run may end |

Three more changes were found to be as strict: a test of repeated reports waits for a packet that has a next hop, the simulated dropper follows the busiest route until its first loss, and the trial
reads the receiver's synced position from its report, since the horizon now hides a doubtful commit. Four corrections to the
[witness](witness.md) were accepted, each a little looser in one respect. **One is a relaxation:** the fuzzed decoders may
use 1.25 MiB of heap and not 1 MiB, because Borsh reserves up to 1 MiB on reading a length.

The `bit-rot` drill could have passed without finding a file to damage, and now fails if it finds none. It also damages both
copies of each state file at each end, and demands a recovery, or a refusal that names the file and a remedy that works.

## Later changes

| test | the change | verdict |
|---|---|---|
| Fuzz `connection` (4d495e7) | A link's pass became two halves, and a call is admitted if either is genuine | As strict: still exactly those calls and no others. The secret that is checked is 16 bytes where it was 32 |
| `a_new_relay_takes_over_from_all_that_are_removed` (4d495e7) | It timed out before it was first committed, and now links before it unlinks | The test was wrong: it removed the only path that the sender knew, and then nothing is promised. No limit changed |
| `a_broken_config` (4d495e7) | Lost the case of a neighbour without an address | That mistake can no longer be made |
| `a_reload_cuts_off_a_revoked_client_and_no_other` | It waited for "expires in 29 days", and now for "expires in" | The test was wrong: within the second of issue it is 30 days. As strict about who is cut off, but the count of days is no longer checked |
| `only_a_valid_client_certificate_of_the_right_authority_gets_in` (69ff640) | It waits a second after issuing the expired certificate, and tries `read` too | The test was wrong: a certificate is valid through its last second. Stricter: every assertion stays, and four refused readers must now exit with `cannot reach` |
| The model of TCP (ffaf5f5) | A lossy connection has slow start until its first loss, and only then the window that loss allows | Truer, and **kinder** from about its third round trip until that loss. Figures on lossy links before and after do not compare |
| The model check's rewrite (1e76992) | Each write is a step; two properties and six left-out rules are new, and lives now both rise and fall | Stricter. All old properties, faults and bounds remain. Having no sender is excused only after the new fault, a lost clone |
| Its dead clone (bdabe60) | Four sessions where it had five | **A smaller search**, of a story that never ran to its end with five. The rule that it is there for fails within three |
| Fuzz `port`, on repeated reports (bdabe60) | Its body became a helper | The same steps and assertion |
| The trial (9339b36) | Each start of a current receiver must show all that is saved | Stricter. Two planted bugs were reworded, and are the same bugs |
| The recovery stories (17a9951) | Sorted into files | No line of a story was lost |
| Moves to QUIC (39316e8) | The tests supply steady loss, where one loss did | The same assertions, of a rule that changed on purpose. Two new tests hold the other side of it |
| The attacks, since f31f4ad | They follow new formats. `smear` claims a full link of 28 Mbit/s, since reports no longer carry a link's lag | No weaker: no rate, trigger or lie was dropped |
| The tests of moves to QUIC (7f98336) | A loss now comes with its path, and they supply one of 5 ms | As strict: a loss on that path has the full weight that every loss had |
| The model of TCP (385782b) | It knows resets, which the product now uses. One drops what has not left the wire, but for the link's queue, and can itself be lost | Truer, by [a kernel's behaviour](narrowing.md#what-a-kernel-does), and **kinder** on narrow links. It is a little kinder than a kernel in two ways: routers may queue more than its 64 KiB, and a reader's close frees the link half a round trip early. Figures on narrow links before and after do not compare |
| The lab's disk (814045f, 4e419b4) | It remembers where it wrote zeros, and reads what a write replaces in slices | The same model: what a power cut restores is unchanged. It costs the log less time, so waits before and after differ a little |
| The model of a link (3ec0755) | What is queued drains at the new rate once a link widens | Truer, and **kinder** in the moments after a widening |
| The trial and the model check (6a78992) | Readers are served before the receiver has caught up, once it has all that was saved | Stricter: a check, a property, a story and a left-out rule were added, and none was changed. "Answered behind" still holds where the receiver names the stream's end, which is less than it covered before, by design |
| The witness's readers (82cc6fa) | One new kind of read sets `allow_behind`, and where it ends is judged by its drill and not by the checker | As strict: what it is shown is still checked, and all other reads are recorded as before |
| The drill `shown-not-saved` (8e05ff6) | Its links take 100 ms where they took 20, and it waits 0.5 s where it waited 0.2 before it kills the relays | No weaker: the same rounds and assertions, and more receipts are lost. The wait is for what is on those longer links |
| Why that drill changed | It had passed, also with a planted bug that refuses readers ahead of the receiver | It now catches that bug. It never failed without one |
| Three users of `Wire::disorder` (7f98336): `loopback.rs`, the lab's wire test and the simulated network | Each gives or reads a path beside the count of early segments | As strict: no assertion or rate of loss changed |
| A short link stays on TCP (faae62a) | It loses 1 segment in 1,000 where it lost 1 in 300 | **Looser,** for a rule that changed on purpose: such a link may now move to QUIC |
| An order does not reach a newer connection (509a366) | Moved to `apart.rs`, with a real second thread | As strict, and it also shows that a later order does arrive |
| Fuzz `calls` (8009009) | 60 calls where a draft had 100 | The draft was wrong: it went past the burst of 128 first packets, beyond which honest calls are dropped by design. Nothing checks what follows such a flood here |
| `a_reload_names_the_changes_that_take_a_restart` (fa5933c) | Corrected before it was first committed | Only the final form could be read. It demands both changed settings by name |
| The trial (83f8cd8) | Seed 205116 failed, and [the product was fixed](second-sync.md#the-senders-last-commit) | Stricter: a story and the seed were added, and the checker is unchanged |
| The shared bound on connections (65259d4) | Its set-up became a function, for two new tests | As strict: the same 20 neighbours, 44 frames each and assertion |
| The simulator (481a732) | Split by mechanism. It shares the lab's meter | As strict: every fault, bound and violation was found again. `droppers --whole` is now refused, where the option was ignored |
| The simulator's cores (a3391f2) | Nodes can queue for a few cores, and two new tests have them do so | Stricter. Without `--cores` nobody waits, so the older tests run as they did |
| The lab's run, wire and disk (e2a9f9c) | Split and renamed | As strict: the same checks, the same 60 s for a stall, and the same losses in a power cut |
| The attacks (36e3fdf) and the lab's ledger (e2a9f9c) | Tidied, with names for their odds and moves | No weaker: every rate, trigger and check was found again |
| `the_handshake_takes_one_flood_for_each_step` (ca29b5e) | It had passed with its fix switched off, and never failed. It now runs on a chain with one sinkhole, and not among 200 relays | Stricter about the handshake: exactly three floods, where six were allowed for it and the search together. It no longer counts the search's floods, and leaves delivery to the other tests of a lone path |

## Twins, losses and slow transfers

Checked at e1e55b4. Several cases of `trickle.rs` had been eased or dropped, after they failed and before they were first committed. That is
against the rule, so they are back with their first limits, beside the eased ones. Sizes are in bytes as they were, since a name has grown from 24 to 41.

| case | what had become of it | as first written |
|---|---|---|
| A refill of 4 MB at 0.5 Mbit/s in 100 s | Missed by 0.7 s, and replaced by one that is **looser** in time and stricter about repeats | Passes |
| 2.4 MB to an empty sender at 0.2 Mbit/s in 192 s | **Dropped** | **Fails.** It takes 5,916 s |
| 2.4 MB at 0.5 Mbit/s in 115 s, while the sender restarts every 20 s | **Eased** to 7.2 MB at 2 Mbit/s | Passes, in 72 s |
| The same toward the sender, while the receiver restarts | **Eased** likewise | **Fails.** With restarts that go on, it had not arrived after 1,000 s |
| A batch of 1 MB by floods alone in 600 s | `alibi` for `sinkhole`, which was right: a sinkhole lets no payload through. But also **eased** to 128 KiB | With `alibi` it **fails**, and takes 1,455 s |
| Floods alone over ten links of 500 ms, in 200 s | **Eased** to 80 links of 50 ms and 400 s | **Fails** |
| 24 MB to an empty receiver at 2 Mbit/s in 600 s | Measured, and not kept | Passes, by 122 s |

| test | the change | verdict |
|---|---|---|
| `a_reader_shows_up_a_rollback_of_both_ends` | It expects a refusal and an alarm at both ends, where it expected a stop | As strict, for a rule that changed on purpose |
| The trial, for seed 1003212 | A disk with a bad sector in an open file is not whole, and the operator restarts that end | **Kinder,** for the new fault alone. The product does not ask for that restart, and may report two copies meanwhile |
| The trial's unreadable end of the sender's log | It counts as a replaced disk, 11 times in 20,000 seeds | **Looser,** for the new fault alone: accepted messages may go. A story now shows that they go with no warning, and is marked as failing |
| The trial's rot | Half of it is now bad sectors | The same checks, with about half as many flipped bits for each seed |
| The trial's producers | Answers for other names go to the twins, where they were a panic | **A little looser:** an answer for a name that nobody used would pass. Stricter about which refusals are just. The mesh's simulator still rejects a stranger |
| The checkpoint's three pieces | 15,000 names where it had 25,000 | The same size and pieces. But all counts had become 0, which was looser, so they differ again |
| Two plain tests of `send` | Their input ends in a newline | As strict. The other case has a test of its own |
| The plain tests of `--confirm-as` | They use `scree confirm` | Stricter: a read must confirm nothing |
| The test of patience | Removed with the mechanism | Nothing is left for it to test |
| The witness's "whole" | It also demands no lost messages | As strict: `only_one_copy` used to cover those |
| The digests of formats, and the planted bugs | Renewed, with a new version each time; reworded | The same checks and bugs |

Two new drills failed when first run. `namesakes` found a call that ended before its bookmark was verified, and `reader-ahead` [a refusal that went with
the disk](losses.md#confirming). Both were fixed in the product. `bad-sectors` failed once by its own mistake: it had not told the judge that the only copy of accepted messages
was harmed, after which the stream may stop.

The old drill `missing-files` once found no sealed file to remove, just after a refill. In 100 refills of a sender that was killed as soon as it reported two copies,
all bytes were on its disk each time, and 94 times fewer than three files were sealed. So the drill now waits for those. No assertion changed.

Two more tests failed, and now pass unchanged: [payloads that were made to collide](twins.md#payloads-that-are-made-to-collide), and
[a bad sector that took accepted messages](losses.md#the-end-of-the-senders-log).

### The check of that check

What was tightened here has not been checked by a third person.

| test | the change | verdict |
|---|---|---|
| `missing-files` | It waits for three sealed files | As strict: the wait comes before the fault, and it fails if they never come |
| `bad-sectors`, its stop | It told the judge that both copies were harmed | **Looser** than it had to be: that excused every failed read for the rest of the drill. Now only a stop is excused, until the recovery, and accepted messages may go only after one. It still spoils the sender's last records, which are now a sector before the end |
| `bad-sectors`, its restart | It restarts the node to begin a scrub | The same assertion, but **it does not show** that a running node finds the sector. The trial does |
| The judge's rivals | Either payload may be output, if both were submitted under one number | As strict. Only the drills on names submit two, the first read settles which, and whoever was told "saved" must match it |
| The trial's restart for a bad sector in an open file | The operator no longer helps | Strict again, and the scrubber now mends those. Such a disk still counts as not whole, like any with hidden damage, so a run cannot end before it is mended |
| The trial's unreadable end of the sender's log | No longer counts as a replaced disk | Strict again: accepted messages may go only after a stop |
| The trial's answers for strangers | A violation again | Strict again. One story's own name is declared |
| `kinds_that_lose_nothing_make_the_sender_wait` | A draft had `withhold` stop a chain | The draft was wrong: 956 of 1,000 messages a second are saved, since floods pass. But a median over 19 ms was **looser** than the 100 ms asked of a milder attack. It is 105, and must now be over 100 |
| `the_gang_can_keep_the_sender_from_every_receipt` | It leaves out `withhold` and `groom` | Right: `groom` lets 336 of 1,000 through. The three that are left must save nothing, and `groom` has a test of its own |
| `the_gang_keeps_receipts_from_the_sender` | It sends 200 more messages, of which one must stay unsaved | **Looser,** and needlessly so for `scapegoat`, which must block a single message again |
| `a_full_line_does_not_ration_small_writes...` | It leaves out the largest gap | Right, since that is one retransmission, of 261 ms. But **looser:** a stall of any length passed. The gap must now be under 300 ms |
| The checksum's known value, and the digest of the stream's formats | Renewed for the new checksum. OpenSSL gave the value | The same checks. The endpoints' version went to 5 a few commits later. The data folder stayed at 2, since no release wrote the earlier 2 |
| `a_smear_carries_everything...` | Unchanged. It failed, and then passed | The product was fixed: without the guard against false alarms it fails again, with the same figures |
| `COUNT_BYTES` in `trickle.rs` | 49 for 41, as the checksum grew | As strict: the checkpoints' sizes and deadlines are the same |
| `slow_kinds_get_their_links_struck...` | Packets are now seconds apart, and the one second that it sampled had none | A first replacement was **looser.** Now every second from 8 to 16 that saves anything must be slow, and one from 11 on must save |
| `jammers_load_the_honest_links...` | It asked that an honest relay send more under `jam` than under `scapegoat`, and had passed by chance | **Not as strict, since that claim is false:** the relay drops the copies. The two loads must now agree within 5%, and the jammer must still send a quarter more. Nobody else has checked this last form |
| the same, after the ladder was shifted | Its yardstick, two scapegoats, happened to pick their first link, so no packet crossed. It is now the second of them alone | The same bounds. Not checked by anybody else |
| `a_sluggard_carries_the_stream...` | Unchanged, but the attack waits 600 ms for 360, which the window now rides out | A harsher attack under the same bounds. Not checked by anybody else |
| three tests in `turns.rs` | A turn is 120 s for 121 | As strict |

## The models of loss

| test | the change | verdict |
|---|---|---|
| The models of TCP and QUIC | Later writes reveal a loss. A lost tail with nothing behind it takes a timeout | Truer, by [a kernel's behaviour](tcp-loss-model.md) and by quinn's source. **Kinder** to small writes on busy connections, and harsher to the tails of large ones. Kinder than the kernel where small writes nearly fill the window. Figures on lossy links before and after do not compare. A second reader checked the model against those measurements |

## Corridors and nested reports

These went with the old router's frames. The verdicts are their porter's, and [the check of them](#the-check-of-the-corridors-tests) follows.

| test | the change | verdict |
|---|---|---|
| The fuzz targets `relay`, `siege` and `timed` | Reports for notes, and an honest giver that brings packets for hostile takers | Stricter: reports are counted for each packet and must be ones that the giver would take, a timeout and a record must come, and timers get 100 a second for 1,000. No height is checked against the buffer, since heights are now times |
| The fuzz targets `port` and `ladder` | Liars spoil hops and acknowledgements, and make up trails, where they sent false news | The same assertions and limits |
| `notes_can_exceed_the_cap...`, `budgets_that_were_saved_up...` | One test, `acknowledgements_that_were_saved_up...` | As strict, and it now asserts that the cap is reached |
| `tiny_notes...`, `a_note_goes_on_the_call...`, `...only_so_many_notes`, `repeating_a_report...`, `claiming_an_endless_round_trip...` | Reports for notes | The same assertions |
| `requests_for_a_record_cannot_keep_the_relay_shut` | There is no pause, so `...hold_up_no_packet...` | Stricter: none of 200 honest packets may wait, where 20 could |
| `a_packet_for_flat_ground_cannot_be_replayed_for_ever` | `a_packet_that_is_replayed_is_taken_once` | Stricter: once for 16 times |
| `a_thief_spends_neither_the_answers_nor_the_room...` | No refusal is expected, since callers have no room of their own | The other assertions are the same. Room has `hostile_takers_cannot_fill...` |
| `a_thief_cannot_keep_a_wide_flood...`, `a_thief_that_is_the_only_caller...` | The report must reach the true neighbour too, and a caller gets no flood, for three | Stricter |
| `sliding.rs` | A corridor for the map, whose detour lies 8 ms above the plan as before | The same assertions |
| `flat_ground_delivers...` | The same mesh and load, with corridors | The same assertion |
| `the_receivers_last_two_neighbours...` | Copies can no longer be fixed at six, so one path passes too, but both neighbours must have delivered | As strict about finding them. **Looser** in that data need not take both |
| `the_handshake_takes_one_flood_for_each_step` | For a while the relay was a tarpit. It is [a sinkhole again](attacking-the-router.md) | The same assertion. It failed with five floods, and [the product was fixed](reviewing-corridors.md) |
| `scapegoats_lose_packets...`, the blame | Unchanged. It failed, since the scapegoat blamed its own link to the receiver | The attack was fixed, and frames a relay again |
| `scapegoats_lose_packets...`, the jammer | The sender now backs off, so the half second before the attack made up most of both totals | Only the attack's bytes count, and the jammer must send 2.5 times the sender's, for 1.5. That is the same claim, but not implied by the old one |
| `a_ghost_has_the_key_of_a_healed_relay_that_is_no_neighbour` | The gang also has the key of the relay between | The same assertion. Without that key the framing no longer works, which `a_report_denounces_nobody...` now demands |
| The page's test of a convicted relay | It reads the packets delivered, since those signed for are no longer counted | As strict |
| The digests of frames, calls and the seal; the two versions in a refusal | Renewed for links of version 3 and endpoints of version 6 | The same checks |

### The check of the corridors' tests

By somebody who wrote neither the router nor those changes. Verdicts above that are not named here stand. The lab's ghost and the page's test were read, and not run.

| test | finding | now |
|---|---|---|
| `the_handshake_takes_one_flood_for_each_step` | **It no longer tested floods.** A tarpit had come to serve empty packets, so the handshake went by corridor. With the sinkhole back it took six floods and 0.8 s: the defence against `echo` had undone the review's fix | As it was. The product was [mended meanwhile](attacking-the-router.md), and takes three |
| `the_receivers_last_two_neighbours...` | **Looser**, since one path passed | Both neighbours lose packets, so that copies are due, and the first two must take one each |
| `a_thief_spends_neither_the_answers_nor_the_room...` | **Looser.** A signature used to mean that the packet was kept, and a relay now signs for what it discards | The true giver's packet must be passed on once the taker has signed for the thief's. **Until then it is lost**, since room is shared by taker and no longer by call. Whoever has hoarded 4 MB that name a link can fill it for that long |
| `scapegoats_lose_packets...`, the jammer | The old ratio fails, at 1.28, since 85% of the sender's bytes now leave before the attack | As strict: in the attack it sends 2.9 times the sender's bytes, of a possible 3 |
| The sinkhole | It passes floods without payload again, and its timeouts come at their deadline | As harsh as before |
| `smear` | It doubles the times of honest links, where it claimed a queue of 300 ms | **Milder** on paper. The large lie is still played, by `inflate` on all links and by `slander` |
| The other attacks, `sliding.rs`, the fuzz targets, the lab's ghost, the digests | No bound or assertion was lost but with its feature. The digests changed with their versions | As strict |
| The old router's unit tests | Most went without a successor | These have one again: the pace of floods, a link's width, a stranger's reports, and in `corridors.rs` those on copies, exclusion, a link's return and a stale round trip. The shortest report is fuzzed, and `busy.rs` has the trickle and the strain. The rest tested stripes, lifelines and tables |
| `trickle.rs` | Two of the three that failed now pass as first written: 1 MB by floods in 384 s of 600, and the restarts of the receiver in 113 s of 115 | The links of 500 ms still **fail**, with 227 s for 200. The margins are thin: with a queue's part in an allowance capped (b1fd052), the restarts and `a_slow_backfill_ends` miss their times |
| `full_rate.rs` | Its bounds were the old router's | Tighter, but for the wait of a siege on a real network. On eight seeds that is from 190 to 1,346 ms. With every key stolen, one seed of eight waits 2.5 s, and three more stall for 1.8 s. That case failed between 7f6b036 and b1fd052, with a first delivery after 4.9 s |

## Tests that failed now and then

Each failure was traced to its cause.

| test | cause | change | verdict |
|---|---|---|---|
| `a_port_in_use` (f3a2637) | A forked child held a closed socket | Fresh ports for each round | As strict: the same three addresses and the same message |
| `a_hole_in_both_logs_is_a_loss_and_no_backfill_is_promised` (f9b1c44) | It could delete a file that lay past the checkpoint, where the stream rightly stops | It waits for the checkpoints | As strict: no assertion or limit changed |
| `junk_is_harmless_and_crowds_out_nobody_else` (c5f4e2a) | It wanted the table of groups full at the end, and in 3 runs of 80 the last junk had just completed a group | The table must reach its bound and never pass it | Stricter: the bound is checked after every datagram |
| `a_disk_that_takes_no_writes_is_named_from_either_end` (1693a36) | Another run's mesh called its ports, and **a warning that could not be written ended the receiver** | The product was fixed, and port ranges are reserved | As strict. The strangers that came by chance now have a test of their own |
| `a_new_root_key_takes_over_the_stream_and_the_old_one_is_shut_out` | In 5 runs of 400 the old mesh's relay called the old sender first, which then had no need to dial | That relay is stopped first; 400 of 400 pass | As strict: the new relay must still turn the sender away |
| `capacity_and_loss_slow_a_transfer` (fc1280a) | In 1 run of 200, chance spared the first write from loss, and it kept its slow start | 4 MB must take 800 ms, where 1 MB had to take 200 | The test was wrong. As strict about the rate, and looser about how much may pass before the first loss |
| `test_a_narrow_mesh_is_behind_and_a_choked_one_a_trickle` (6b45a7b) | It found [two real faults](narrowing.md): choked links, and then a finding that flickered | The product was fixed both times | The test is unchanged. Its first half still shows that a mesh which is merely slow is not called critical |

## The guarantee's tests, checked by a second reader

| test | the change | verdict |
|---|---|---|
| `a_sniper_is_silent...` (5e4af4f) | With the new model of loss, seed 1 gave 56 strikes alone and 111 sniped, one short of double. It now sums seeds 1 to 10 | The test was wrong: 4 seeds of 30 miss the factor of 2, since jitter alone brings up to 199 strikes. Ten seeds give 2.9, and the next two tens 3.3 and 4.6. But a sum was **looser,** as it let a sniper do nothing on some seeds. Now each seed must also have more strikes with the sniper, as all 30 do. No single seed has to double. The check that no honest link is closed sees 20 runs for 2 |
| `jammers_load_the_honest_links...` (4891f60) | The yardstick is one scapegoat, behind the honest relays, for two | As strict. The old yardstick's load is now 0.41, as the first scapegoat stops packets; the new one's is 1.243, and the jam's 1.244. With a relay changed to pass copies on, the ratio is 2.14 and the test fails |
| `a_sluggard_carries_the_stream...` (4891f60) | The attack confirms every 600 ms, for 360 | As strict about the product, which must carry as much under longer stalls. The bound on p99 only shows that the attack bites, and is easier to meet: 235 ms against 114. At 360 ms both bounds still hold, that one by a microsecond |
| three tests in `turns.rs` (4891f60) | A turn is 60 ceilings of 2 s, for 55 of 2.2 | As strict: two compare exact seconds as before, and the third has `== 120` for `> 120` |

## With floods that carry data

`hoarded_packets_cross_honest_links…` failed when floods began to carry data sooner, since four messages got through in them. The test is as it was. The `hoard` attack now drops such floods, as a sinkhole does.

## Pruning and refills, checked by a second reader

| test | the change | verdict |
|---|---|---|
| `a_slow_backfill_is_sent_once` (8827179) | It demanded that the port's queue never grow, and now counts the bytes that the port gets | The test was wrong: it demanded the whole history in the queue at once, which was the bug. The deadline and the range of bytes left are the same. It allows 1% of the history for longer envelopes, so **a repeat of under 40 KB would pass** |
| The model's rewind (e110a44) | It drops only what was never shown, and a start doubts only that | Truer: the product changed in the same way. No property or fault was removed. The model has no seams, and so drops a tail that the product may keep |
| `lossy-siege` and `choked-siege` (68c6951) | They look for the words that links log now | The tests were wrong, and could not pass. The same counts are demanded |
| `a_refill_gets_a_fixed_share...` | Before it was first committed, its window was 4,000 messages and not 1,000 | The draft's backlog was as long as the whole refill, and not the 20 s that it meant. That case takes 386 s, against a limit of 352 s and over 600 s without the fix, since the first round is spent at the least window. The limit is unchanged |

## The links, the mesh and three unsteady tests, checked by a second reader

| test | the change | verdict |
|---|---|---|
| The power cuts in the lab's `disk` | Seeds 0 to 199, where the draws were random | As strict: as many cuts, and the same states are demanded. Other runs no longer try other cuts |
| `an_old_or_broken_charter...` | `expiring` had to be among the findings, and no longer the first | The test was wrong, since a true `behind` comes first. But it was **looser** than it had to be, as any false finding passed. Now `expiring` must be there at once, and must come to be first but for `behind` |
| Fuzz `docket` | What is left of a term is compared with its length, and not with what was left at time 0 | The same bound: at 96a3072 those were equal. At time 0 a term can now be over |
| The seal's digest | Renewed for version 7 | The same check, and both new fields are in it |
| The `mob` tests | Unchanged, but the debug program is 1.3 MiB smaller | The same limits and load. **Kinder** by that much, though the program is still larger than the release that the limits are about. The three peaked at 13.2 of 16, 17.2 of 32 and 16.4 of 32 MiB |
| `a_hail_of_tiny_frames_cuts_its_sender_off` | 20,000 frames must all arrive, and at most half in one turn | The rule changed on purpose, since it cut off honest backlogs. **Looser** about one turn, which may have 10,000 frames for 4,096. The code allows about 5,000, and TLS one record more |
| `thieves_get_no_packet_and_do_not_stop_the_stream_over_tcp` | Unchanged, but nodes that are set to `tcp` stopped hearing half of its thieves | It had become **looser.** Its nodes are now set to `auto`, so they use TCP and answer both, as before |
| `SeesLoss` in `loopback.rs`, and the move of `quic/tests.rs` | It can stop after some losses | As strict: its older users lose for ever, and no test was dropped |
| The two tests that weigh the inbox | Each packet now has a head of 2,000 bytes | Stricter: the same bounds, which one of them missed until short pieces were copied. Not checked by anybody else |
## The clients' tests, checked by a second reader

| test | the change | verdict |
|---|---|---|
| `a_second_send_is_never_taken_for_a_repeat_of_the_first` | It demanded that one message be printed as two lines. Now the first four are compared plainly, and the fifth with `--long` | The test was wrong (W10). As strict: the same five messages, and no more |
| `a_batch_starts_at_its_seq_and_fits_a_request` | Messages of 1,000 bytes for 64 KiB, since a request has 16 KiB | Stricter: 16 still fill a request, and a longer message must go alone |
| `guarded` and `issue` in `tests/`; the consumer's `consume` | Moved, to be shared | Unchanged |

## The log's tests, checked by a second reader

| test | the change | verdict |
|---|---|---|
| The trial, with both copies of a register torn | It excused the refused start, and from then on any report of damage | **Looser.** The product was fixed, and the excuse is gone |
| The trial, when a clone starts | It dropped the sender's slow backups, which could catch a fence | It reached less. That is taken back: such a backup is restored and reinstated like any other |
| The trial, after a slow backup has missed a file | Damage may be reported | As strict as for the backups that lose a segment on purpose. A vanished `.last` or `.new` file excuses nothing |
| The drill `bad-sectors` | It skipped the file's last two sectors, to aim past the far trailer | **Looser:** a file that has grown has earlier far trailers too, and it would then spoil a blank sector. Now it looks no further than the first blank one |
| `a_cut_and_a_prune_last`, `cache.rs`, `skipped-sync.patch` | They follow changed signatures | As strict. Each planted patch still applies |
| `the_files_of_a_later_version_are_refused` | `format-4` for `format-3` | As strict: it is still the next version |
| `a_backup_that_caught_each_copy...`, an expected failure | It cut both copies to 50 bytes. Now it reads each across a write, and must pass | The old form was damage to both copies, which is rightly refused. The new one failed with the same error before the fix |
## Takeovers and anchors, checked by a second reader

| test | the change | verdict |
|---|---|---|
| `a_fenced_sender_with_the_only_copy...` | It expects a stop, and overrules that | The test was wrong: it demanded W1's refill from a displaced sender. All that it checked after that is still checked |
| `a_sender_is_fenced_once...` | It reads with `--allow-behind` while no sender runs | The test was wrong, since an end now needs a sender's word. The same messages are demanded |
| `pruning_goes_on_after_the_spare_was_deleted` | The oldest segment is not counted | **Looser**: a log that had stayed in one segment would have passed. It now also demands that the floor is near the end |
| The drill `twins-on-shared-links` | The twin is never heard, where it was to take over | The drill was wrong, and failed at 96a3072: relays hear no caller from an unknown address. Two other drills keep the duel |
| The model's flaw `NoFreeEpoch` | Dropped | **Looser.** Run again, it still breaks "nothing stops", after 15.9 million states. It is back |
| The model's flaw `NoWithdrawal` | Dropped for `PromiseFences` | Right. Run again on its old story and on the dead clone's, it breaks nothing, since a promise no longer fences |
| The model's flaw `NoRise`, and its dead clone | A longer story; the claim outlives the clone, and only an agreement excuses a fence | Stricter |
| The model's recovery | A second disk may go only once both ends have the agreement | Fewer states, but the product's `only_one_copy` lasts at least as long |
| The trial's producers | They ask for their counts again after a stop | As strict: each answer is checked as before |
| The trial's twins, followers, ages and fenced backups | Exceptions beside a displaced sender or a second receiver | As strict, since they hold only under faults that are new. `Asker` checks the end that each receiver names meanwhile |
| The trial's "runs that pruned" | Counted before the receiver's disk is emptied | A tally, and no check of the product |
## The API's and the status's tests, checked by a second reader

| test | the change | verdict |
|---|---|---|
| `driver/tests.rs`, and the shared functions of `plain/access.rs`, `mesh.rs` and `status.rs` | Shared with new tests, and given an anchor | As strict: no assertion or limit changed |

## The turns and the hinting dropper, checked by a second reader

| test | the change | verdict |
|---|---|---|
| `one_that_delivers_nothing...`, `turns_double...`, `a_turn_is_stretched...` | First turns last 30 s for 120, and the seconds that follow from that | The schedule changed on purpose. As strict: exact seconds, as before |
| `one_that_is_behind...`, `turns_double...` | The slower guarantee delivered 60,000 for 50,000 | A **kinder** workload, and needlessly so. It is 50,000 again |
| `a_turn_that_ends_early...` | It yields within 11 s for 3 | The rule changed on purpose, but the bound was **looser** than it had to be. It is now exactly 10 s |
| `a_hint_before_each_loss...` | The dropper must have over half of a plain one's strikes, where it had to have under a tenth | The old test demanded the bug. But it was also the only proof that `churn` sends its hints, and none has replaced it |
| `a_healed_relay_is_used...` | New, and not seen to fail | The same mesh as a workload gives nothing in 85 s on 96a3072, and 66% now |

## Tests that those readers changed, checked by another

| test | the change | verdict |
|---|---|---|
| `an_old_or_broken_charter...` | `expiring` must be there at once, and come to be first but for `behind` | As strict as it can be without depending on timing. Only a false finding that passes by itself is now let through |
| `thieves_get_no_packet_and_do_not_stop_the_stream_over_tcp` | Its nodes are set to `auto` | As strict: the same thieves, load and assertions. It does not assert that the links stay on TCP |
| The two tests that weigh the inbox | Each packet has a head of 2,000 bytes | Stricter: the same bounds, with more to hold |
| `tampering` and `threads` in `test_watching.py` | Moved, to be shared | Unchanged: the same command and assertions |
| `a_quiet_connection_to_the_admin_address_is_probed` | It shares `kernels_view`, which takes the first line with both ports, and not any | As strict: only one line has them. The other user read the table once, and now reads again if a line is missed |
| The simulator's check that a link which fits is not closed (`frame_share`) | Above 1% loss a link's capacity is reckoned with parity | **Looser** there by about a third, and unchanged up to 1%. The old bound became wrong with the product: from 1%, groups of 11 pieces lose the tenth that brings parity back, and small frames then pay for it too |
| `assert_holds` in `progress/mod.rs` | The share is asserted before the gaps | The same for cases that pass. It was **looser** for expected failures, whose gaps went unchecked. Three with gaps of 6 s or less are held to the bound again. Three with 17 to 25 s are not, and the others exceed it |
| `narrow_links_are_used_both_ways` | Seed 1 came to pass, so the expected failure was red. It now demands the share of seeds 1 to 5, of which three miss it | Stricter, and the bug is still open. Not checked by anybody else |

## The stream's tests that its readers changed, checked by another

| test | the change | verdict |
|---|---|---|
| `a_refill_gets_a_fixed_share...` | A window of 1,000 messages for the draft's 4,000 | A **kinder** workload, chosen after a failure. The draft's case is back beside it with the same limit, and is expected to fail: 386 s for 352 |
| The drill `bad-sectors` | It looks no further than the first blank sector | As strict, by reading: its payloads are random, so no sector of records is blank. As before, it does not assert that it found a sector to spoil |
| `a_backup_that_caught_each_copy...` | It reads each copy across a write | The old form was wrong, as no fix could pass it. The new one also demands the whole stream |
| `the_files_of_a_later_version_are_refused` | `format-4` | As strict: the same two commands and message |
| The trial's slow backups | A vanished `.last` or `.new` file excuses no damage | Stricter: any vanished file did. A `.doubt` file has been added to those, which nobody else has checked |
| `the_last_file_is_missed...`, `..._last_256_starts`, `a_refill_keeps_its_share...` | Expected failures that now pass | The last two are unchanged. The first is stricter: three harms, two starts each, and the remedy |
| `..._pruned_and_many_starts` | The same, with a wait of 3 s added before the restore, and a stop demanded | The wait was a **kinder** timing, and needless. It is gone |
| `nothing_is_saved_that_an_anchor_has_failed_to_note` | It replaces an expected failure | As strict: the old one began with a message that was read without its note, and this demands that there is none, at either end |
| `a_file_that_is_put_back_takes_the_place...` | Removed | `a_file_that_is_put_back_is_not_dropped...` has that story, with the file open and sealed |
| The model's `NoFreeEpoch` | Brought back | The same story and bounds as at 96a3072. No other rule of the model changed with it |
| `pruning_goes_on_after_the_spare_was_deleted` | Fewer than 1,000 of over 3,000 messages may be left | Stricter: a log that stays in one segment now fails |
| `two_displaced_machines...` | Its end became a helper | The same steps and assertion |

## The bounds' and the parity's tests, checked by a second reader

These are the changes under `net`, `lab` and `faults` from c69c06f to 9c99fd2. They were read, and not run.

| test | the change | verdict |
|---|---|---|
| `junk_that_turns_over_faster...` | An expected failure in `hoard.rs` became a test of two sessions in `hostile.rs` | The old form was wrong: it gave both the same kind of turnover, so no fix could pass it. As strict for what comes in, with the same ratio of two. The test sets `taken_bytes` itself, and one in `sliding.rs` shows that the machine does. None covers junk that asks for answers |
| `parity_mends_nine_full_groups_in_ten...` | An expected failure is now given two extra checks by hand. The seed and the limit are the same | The old form could be passed only by more parity on every link. Alone the new one is **looser**. With `a_link_that_loses_a_tenth_gets_extra_checks` it is as strict, and it also compares the bytes. That second test fails after 60 s, by its rig's deadline |
| `frames_spared` in `sparing.rs` | The new interface | As strict: the same frames, times and limits |
| `hoarders_that_leave_the_stream_too_little...`; two tests in `frame.rs`; three in `quic/tests` | A bound or a sum has a new name | As strict: the same 6 MiB and the same sums |
| `SeesLoss` in `loopback.rs` | It notes a reset, and gives a path of 600 ms | As strict. Only the move of a cramped link looks at that path, and that takes a backlog for 5 s |
| `hoarders_cannot_have_a_busy_neighbour_cut_off...`, and the tests of one shared bound | Not changed | They now reach only the strangers' bound. No test shows who makes way among kept connections that send |
| The simulator's QUIC (`faults/src/quic.rs`) | Extra checks, which also count against a lossy link's capacity | The formula is the product's. **Kinder** in one place: a link that loses 5 or 10% counts as a seventh narrower when the simulator judges whether a class fits it. The share of capacity that the tests demand does not use that figure |
| The lab's sockets | They hold what fills the link one way, beside the 256 KiB | **Kinder** to long, wide links, and rightly so: a real line holds those bytes. No test's limit changed |

## After the check of the promises

| test | the change | verdict |
|---|---|---|
| The drill `intruders` | It reads with `--long` | Since [W10](bugs/w10-one-message-as-two.md) a plain read fails on its random payloads, whatever the rights. The checker found that, and proposed this change |
| `narrow_links_are_used_both_ways` | Seeds 1 to 5, for seed 1 | Stricter, and still expected to fail. A second reader ran seeds 2 to 7, of which five fail |
| `an_old_sender_takes_over_from_one_that_has_died_in_a_refill` | It must stop, and go on after `--overrule` | The test was wrong: it demanded [the bug](bugs/n17-old-sender-fences-the-only-copy.md), since its dead sender cannot be told from a paused one. As strict: the stop is demanded exactly, and the overruled sender must run within the old time. Another test keeps the takeovers that need no operator |
| `read_at_a_full_receiver`, and its two tests | No read may succeed at any step while the receiver is short. The three cases that passed go without the sender's note of receipts | As strict for the three, which demand the same state and now read at every step. But they play a sender of an earlier version. With the note the receiver adopts a checkpoint and is no longer short: a second reader ran them so, and no read succeeded before that. The fourth is **looser**, as it has dropped the demand that the receiver is full and short, which the fix makes false. It still fails without the note |
| Two tests of N11 in `histories.rs` | They also, or only, go without that note | The old ones were not wrong, but the note would now decide them. As strict: the same cases and assertions. The four cases with a damaged batch no longer run with the note. A second reader ran them so, and they pass |
| `world_with_last_words`, and two tests of bad sectors in `damage.rs` | The sender first begins a new segment | Right for the two in `damage.rs`, whose messages fell into two files. A **kinder** workload for `a_backup_that_is_restored_over_the_last_file...`, which without it fails on a stop and not on its setup: its last message falls into a third file, so the restore blanks an accepted message and leaves the next. The sender calls that gap damage, which it is, but no test plays that layout now. The other users of that world pass either way |
| The digest of the format `stream` | New, within version 8. A grant has two more fields, and a shorter digest | As strict: the same check, and the seed has both new fields. Version 8 began after c69c06f, and programs from before this change that call themselves 8 have another grant |
| `the_history_of_two_machines_that_were_put_back_whole...` | An expected failure that now passes | Stricter: three lengths for one, a damaged batch, and a stop is demanded |
| `a_senders_dead_branch_that_follows_on...` | An expected failure that now passes | As strict, by reading: the first of its three cases is the old story, with the open files copied too |
| `the_bulk_lane_gets_a_third...` | It counts the last bulk item that went before, as the queue does. The bounds are the same | It had never passed. A second reader agrees: the queue charges that item, so the old bounds were off centre by its size. They are as narrow as before. Another saw it fail with a weight of 1 or 3, with turns saved up by either lane, and with items counted for bytes |
| `live_messages_pass_a_backfill_on_a_wide_link_that_narrows` | The link narrows when half of the history is back, for at 22 s | Since [refills start at once](bugs/s2-refill-starts-slowly.md), this one was over by then, and the test saw none. Without the recall a message waits 17 s, and it fails. A second reader finds the old one wrong for that reason, and the new one as strict, by reading: half of the history is still to come, and it also fails if the refill is late |

## The stream's and the clients' tests since c69c06f, checked by a second reader

None of these had been listed. They were judged by reading, and not run.

| test | the change | verdict |
|---|---|---|
| The trial's channel | Items wait in two lanes for a line with a rate, and `Clear` drops those that wait | A **kinder** model. It is a perfect port, with nothing under way when a line narrows. The product changed, so the old one was wrong. The seeds set no rate, and meet no difference |
| `..._if_the_path_narrows_in_the_midst_of_a_backfill`, `..._behind_a_backlog_of_its_own_size` | Expected failures that now pass, with the same limits | They pass on that model, and so say nothing of the port. `sim/tests/progress/backfills.rs` has the real one, with **looser** bounds: 8 s for 5, and a fifth of the path for a quarter. Those are now 5 s and a quarter, after a change to the port |
| The three tests of `keeper/pace.rs` | Removed with that file | Two have successors in `recovery/backfills.rs`. The third filled five paths, one with a round trip of 5 s, and had none: **looser**. A real refill [was slow on such a path](bugs/n37-refill-on-a-long-path.md), and `live_messages_do_not_slow_a_backfill_on_a_long_path` now plays it, with half of the credit demanded in each round trip |
| The two expected failures of `seams.rs` | One test, that a life is remembered or known to be forgotten | They demanded what no bounded list can give. The two stories `..._after_more_starts_than_are_remembered` demand the outcome |
| The trial's `restored_gaps` | A sender may stop as damaged at a gap that its backup had | The trial was wrong: that folder has lost accepted messages. The excuse is tied to those positions, and ends with the recovery |
| The trial's restores over a sender's folder | A backup without a tag counts as damage | Right for that stop, but **looser** than it had to be. `has_damaged` is never cleared, so it also excuses later reports of damage and failed starts at an impaired end, whether or not a segment was blanked |
| The trial's slow backups | A vanished milestone or `reserve` excuses no damage | As strict: new files bring no new excuse |
| The trial's `is_whole` | The batches must form one chain, and the running endpoint must read them all | The trial was wrong, and harmed a second disk beyond the stated limit. Each run must still end whole. A little **kinder**: that read shows the endpoint damage which it would have had to find |
| Three expected failures of `seeds.rs` | Now among the seeds that must pass | Two pass by the excuse above, and the third by a fix that has its own test |
| The model of the anchors | It calls `lags`, and says whether two logs are of one moment | It follows the product, with the same properties and bounds. It has no checkpoints, so any prefix counts as one moment |
| `a_dead_branch_is_in_doubt_also...`, `rot_at_both_ends...`, `a_restored_receiver_keeps_a_saved_tail...` | `hold_checkpoint_back` also removes the milestones | As strict. A milestone would undo the lagging checkpoint that they are about |
| `a_receiver_starts_on_a_full_disk`, `a_disk_that_an_earlier_version_has_filled...`, `..._has_to_take_a_new_anchor` | The `reserve` is removed first | As strict. With it they would have more room than before |
| `a_restored_receiver_that_fills...` | It must pass, waits for a piece of the checkpoint and not any item, and has a second case | The first case demands the cure as before. The new one demands only a confirmation |
| `a_backup_that_is_restored_over_a_long_log...`, `..._that_has_rotted`, `a_full_receiver_serves_its_readers...`, `the_longest_message_gets_through...` | Expected failures that now pass | The same steps and limits. The first also demands a true copy |
| `the_last_file_is_missed_if_it_is_deleted...`, `two_receivers_that_have_both_lost...` | A shared helper, and one more assertion | Unchanged, and stricter |
| `a_relay_that_restarts_refuses_an_old_charter` | It must pass, also after a reload and in `scree check` | Stricter |
| The drill `old-after-pruning` | It reads the last 10,000 again, chosen after the drain | The drill was wrong: it could choose a place that was rightly pruned by then. The old length varied from about 7,000 up |
| `test_both_clients_get_through_a_narrow_line` | A second case | The first has the same load and rate |
| `version_8_is_sealed_as_it_always_was`, `outdated-refill.patch` | They follow a new version and a changed line | As strict |
| `links_of_32_kbit_s_are_used`, which is expected to fail | It expects the long gap, and no longer that the share holds as well | It was **looser** in that, since the share had held by luck. That no longer matters: it is now a plain test, with both limits |
| `a_sniper_is_silent...` (b799408) | It compares the medians of twenty seeds, for the sums of ten | The test was wrong, since sums follow the jitter. But the medians were **looser:** a sniper that lets half of its chances pass gave a factor of 3.3 and passed, where the sums gave 1.98 and failed. The second reader added that the median gain must be over 40 strikes. It is 55, and 28 for that sniper |
| `among_scapegoats` | Seeds 1 to 7, for 1 and 2. Each must keep every bound but that of 40 ms on the wait. The median must keep that, two seeds 25 ms, and all 160 ms | **Looser,** and a second reader does not agree that the test was wrong. The router misses 40 ms on [one seed in five](bugs/t3-lucky-router.md#what-is-open), and the test said so. Three seeds of seven may now wait four times as long, the two old ones among them, and a router that missed twice as often would mostly pass. It is stricter about gaps, crossings and the usual wait. `among_scapegoats_on_every_seed` keeps the old bound as an expected failure, so this is an open defect and not a mended test. No promise bounds that wait. **So the old demand is back** for seeds 1, 2 and 4, beside the new ones |
| The trial's excuse for a backup without a tag | It covers only the positions that the restore has taken, and only until that recovery is complete | Stricter, a second reader agrees by reading: the old excuse was too wide, since it covered any report of damage for the rest of the run, and a failed start too. Both ends of a reported range must now be among positions that a restore took |
| `the_bulk_lane_gets_a_third...` | It counts the last bulk item that went before, as the queue does. The bounds are the same | It had never passed. A second reader finds it as strict: the band is as wide, the old count was short by the turn that the queue rightly charges for that item, and it fails with a weight of 1 or 3, with turns saved up by either lane, and with items counted for bytes |
| `live_messages_pass_a_backfill_on_a_wide_link_that_narrows` | The link narrows when half of the history is back, for at 22 s. The bounds are the same | The test was wrong: since [refills start at once](bugs/s2-refill-starts-slowly.md), this one was over by then. A second reader finds it stricter: half of the refill must be left, and the wait may be 5 s, for 8. Its author saw 17 s without the recall |

## With spreading

| test | the change | verdict |
|---|---|---|
| The ladder's own, in `guarantee.rs` and `timed_attacks.rs` | They turn spreading off, as well as the fast router | Right, and as strict: the same limits, and spreading could have made up for a fault of the ladder. Tests that leave the router on, such as `it_takes_over_from_a_fast_router...`, have spreading too, and **no longer show that the ladder is what takes over** |
| The unit tests of `turns.rs` | Rewritten for three layers | The old ones stated a schedule that is gone. The new ones were **looser:** they passed if every turn of the ladder could end early, if one without a path went on, or if the router was not given three round trips. A second reader added two tests, which fail on those three changes. They still pass if the router's bar ignores the ladder's rate, if the lessons are never forgotten, or if turns stay long after an outage. Their gangs never touch spreading itself |
| `a_narrow_line_that_is_not_stated_is_used` and `a_path_of_200_relays_is_used`, which are expected to fail | They expect the long gap, and no longer a small share | Stricter, a second reader agrees: the workloads are the same, and the gap is looked at only once the share holds |
| `links_of_32_kbit_s_are_used`, `a_long_path_with_a_link_that_flaps_is_used`, `a_thin_siege...` and two in `gangs.rs` | No longer expected to fail | The limits are the same |
| `a_backup_that_is_restored_over_the_last_file...` | It has a second case, in which the restore leaves a gap | Stricter, by a second reading: the first case keeps its steps, and both must name two positions as lost. The sender stopped in the second. [The mend for that](bugs/s4-backup-with-a-gap.md) brought [another bug](bugs/w7-crash-passes-for-a-restore.md) |
| `a_full_receiver_holds_its_readers_although_its_anchor...` | It demands a hole, and no room to fill it | By a second reading, stricter than at 17df709, where it dropped the result. "Full and short" no longer fits a receiver that takes the checkpoint. The check that it serves nobody while short is the same. But any `detail` passes for lack of room, and that check ends once it has the checkpoint |

## The stream's, the refill's and the fuzzers' tests since c5cdbcb, checked by a second reader

The stories of the trial were also run. The rest were judged by reading.

| test | the change | verdict |
|---|---|---|
| `a_standby_receiver_gives_no_unsaved_positions...` | Replaced by `..._no_positions_that_were_output...`, with three cases | The old one was not wrong. All three new cases carry a backlog from an earlier generation, so none played messages that were written in the last. That was **looser**, and the old test is back beside the new. It passes |
| `an_old_sender_does_not_fence_one_that_is_paused_in_a_backfill` | A fourth case, and assertions at each step | Stricter: the same three cases and the same time. The old demand holds for the last 3 s, and the receiver may neither stop nor go on warning. No case gives the old sender [a backlog](bugs/n17-old-sender-fences-the-only-copy.md) |
| `an_old_sender_takes_over_from_one_that_has_died_in_a_refill...` | It demands `Stranding`, for `Outdated` | As strict: that stop has a new name, and is demanded exactly |
| `the_offer_doubles_while_all_is_taken...` in `bulk.rs` | It begins with a recall | The old one demanded [the slow start](bugs/s2-refill-starts-slowly.md). As strict: the same widths and offers, and a new test covers the time before a recall |
| The bounds of `sim/tests/progress/backfills.rs` | A wait of 5 s for 8, and a quarter of the path for a fifth | Stricter |
| The digest of the format `stream` | New, within version 8. A grant has `is_borrowed`, and zeros for no holes | As strict: the same check, and the longest status must still fit. Version 8 began after c69c06f |
| The fuzz target `ladder` | Spreading is off | As strict: it plays the ladder alone, as before |
| The beacons of the fuzz targets `frame`, `timed` and `ladder` | A mode, for a flag | As strict: the same two values. These steps never make the third |
| The fuzzer of parity | A source is paying or a stranger, for known or not | As strict: the same two cases and bounds. It never plays one that is overdrawn |

## With the cost of parity and the clients' last fixes, checked by a second reader

| test | the change | verdict |
|---|---|---|
| The tests of `quic/parity.rs`, the victim of `quic/tests/hostile.rs`, and the fuzzed mender | They name a `Source` where they said whether it is known | As strict: they follow the product, and no assertion changed. The fuzzer never plays an overdrawn source, which only two unit tests do |
| The bench of `sliding.rs`, and `interrupted` in `test_client.py` | A counter and a hook, for new tests | The old tests take the same steps |
| `a_start_confirms_what_an_earlier_run_has_applied` | It demanded a commit for a while, and is now as it was | That demand was wrong, since a commit fails on a full disk. `test_consumer.py` demands the sync itself, and no write: stricter. The consumer of c5cdbcb makes no such call |
| `test_nothing_that_an_exception_can_break...` | Renamed, and it forbids `threading` as well as grpcio | Stricter |
| `test_a_reader_goes_on_while_its_program_exits` | A shared helper | The same program and assertion |

## The mesh's and the simulator's tests since c69c06f, checked by a second reader

None of these had been listed. They were judged by reading, and not run.

| test | the change | verdict |
|---|---|---|
| `a_hinting_dropper_of_one_in_2000_is_told...`, an expected failure | Replaced by `a_dropper_of_one_in_2000_is_told...whatever_it_pleads` | The old mesh spared no path, so the test may well have been wrong. That was not checked. The factor of two is the same, for four kinds, and they must be used less. But the workload is **kinder:** 12 relays for 36, two light droppers for 24 sinkholes, and 30 s to learn. Despite its name, `alibi`, `cook` and `substitute` are not among the kinds. The old test was then run again: its relay is left after 796 packets, too few to drop one in 2,000, and is never named. So it shows nothing either way |
| `the_receivers_last_two_neighbours...` | The copies must be apart at 31 of 50 moments, for at the last one. A third seed | The test was wrong: one moment was a draw. Stricter about a router that is apart by luck. **Looser** than it need be, since 43 is the least that was measured |
| `a_sniper_doubles_the_strikes_on_other_seeds`, an expected failure | Its seeds are now among those of `a_sniper_is_silent...` | As strict, with the median gain that is demanded there |
| `a_turn_outlasts_a_pause_that_follows_its_start`, an expected failure | Replaced by `a_gang_that_has_every_turn_of_the_scheduled_mode_cut_short_gains_little` | The same gang, and the outcome is demanded. The turns are still cut short, and the model gives spreading its full rate from the first moment. So it is **looser** for shared lines, where only the ladder gets a third |
| Seven more expected failures in `progress/links.rs`, and `narrow_links_are_used_both_ways` | They must pass | The same workloads and limits |
| The simulator's bound on a connection's queue | 16 MiB, for 8 | It follows the product's. **Kinder** than that, which is for all connections together. The wide links and the restart with a backlog pass under it, and no simulation shows who is cut off when several fill |
| `lines_of_healed_relays_among_leeches_are_used`, an expected failure | All links are wide, but for the lines | Harsher, and still expected to fail |
| Every corrupt relay | Most kinds now pass nothing that is spread | Harsher. None passes a part of it, which [does more harm](bugs/g4-stolen-keys.md) |
| The storms of `chaos` | They share their code with the aimed ones | The same draws for the same seeds. Spreading can now finish a drain that the other layers could not |
| `guarantee_s` | It counts spreading too | As strict: three tests demand that it is 0, and the fourth is too short to spread |
| `the_fast_router_finds_the_path_among_100_relays...`, `assert_keeps_up_when_slower`, a test of two keys' beacons, the rotation in `rekeyed` | Helpers, a new interface, and spreading off with the router | The same cases and limits |
| `an_old_sender_takes_over_from_one_that_has_died_in_a_refill...`, `a_sender_needs_no_operator_to_take_over_in_a_refill...` | What the dead sender's port had yet to send is dropped | The tests were wrong: a dead process went on refilling for as long as the dice had filled its queue, 6 s after a change to the statuses. That and the wait of 5 s had to fit their 10. The same limits and verdicts. A second reader found it as strict |
| Seven expected failures: the clone's anchor, the killed bid, the damaged first entry, three `such_a_history_is_known...`, the fork from before seams | They must pass | The same cases. The killed bid also has 2 and 20 kills. A second reader found it as strict |
| The digests of the format `stream` and of the seal | New, for version 9 | The same checks. A second reader found it as strict |
| `a_new_key_ends_the_term...` | Unchanged, but at 96a3072 it was seen to pass only through the guarantee layer | **Kinder** to the fast router than when it was written. It demands nothing of which layer delivers |
| `a_long_link_that_loses_a_fifth_is_used` | Still expected to fail. It has 40 seeds where it had 10, since few now fail, and allows no long gap. The model of QUIC counts lost packets as the product now does | The same case and limits. A second reader found it as strict |
| `nor_does_it_on_a_path_of_six_seconds` | No longer expected to fail | Stricter |
| `the_fastest_layers_turns_double_and_the_others_stay_short` | Its rates and its offer are forty times as high | The same lengths. At the old rates it demanded turns of 16 minutes, which [was the bug](bugs/g4-stretched-turns.md). Three new tests cover those rates |
| `spreading_waits_for_its_last_floor_but_not_for_ever` | Removed | A turn now drops its queue and waits for nothing. Every other test of the turns has it end on time |
| `outlive_the_seams`, a helper of two tests | The seams that it writes have the last life's number, for 7 | It forged a history that the anchors now see through. As many seams, and the same verdicts. A second reader found it as strict |
| The anchors' model | It passes on that any two folders have one agreement | The harshest value of a new argument. A second reader found it as strict |
| `what_waits_behind_the_gaps_of_kept_neighbours_is_bounded` | The loop that it called now serves both carriers. It checks the same two limits on the count, and cuts off the stalest itself. `frames_that_have_half_come...` runs the loop | A second reader found it **weaker**: no test drives that loop with a holder over QUIC |

## With the fixes for twins and refills

| test | change | verdict |
|---|---|---|
| The model of a link (`faults/src/pipe.rs`) | On a long, wide link, 16 KiB of a connection's writes pass another's backlog once they have waited as long as the link's queue | A second reader agrees that it is kinder. On all links, the truer model fails `a_path_with_a_round_trip_of_half_a_minute_is_used`. **Kinder** to replies beside a backlog, as [a real link is](bugs/s2-refill-holds-up-stream.md#test). No test's limit changed |
| The drill `twins-on-shared-links` | The receiver is paused until the twin has been found out | A second reader found it justified, and **kinder**. The drill was wrong: a twin that is first at a relay may take over. Its demands are the same, and that race is no longer played |
| `a_twin_at_another_address_hears_from_the_receiver` | Its message says "gets no items", for "never gets in" | A second reader found it as strict. The same case and assertion |
| `lines_of_healed_relays_among_leeches_are_used`, which is expected to fail | It plays seeds 1 to 4, where it played 1 | It now plays 14 and 6 relays, and any one failure satisfies it. Stricter. Seeds 1 and 2 now hold by luck, with 0.45, and 3 and 4 get under 0.1 |
| `lines_of_healed_relays_among_leeches_are_used`, an expected failure | The path has 14 relays instead of 6 | Harsher. The ladder could hit on the shorter path by luck, and then the test showed nothing |

## With the fixes for resends and for the choosing dropper

| test | change | verdict |
|---|---|---|
| `a_careful_dropper_of_one_in_2000_is_routed_round_in_a_calm_mesh` | Its body is now a function, which another test shares | A second reader found it as strict |
| `an_overruled_sender_drops_its_unsaved_batches...` | The sender stops once before it is overruled | It relied on [an overrule without a bound](bugs/w1-unused-overrule.md). The same verdict. A second reader found it as strict |
| `a_sender_with_a_copy_of_the_last_ones_anchor...`, and the seal's digest | No loss, whoever is fenced. The sample has a session and a twin | Stricter, as a tester of the fixes asked. A second reader agrees on the first, which drops an exception. The seal's sample covers more fields, but an address with a ticket alone is **no longer pinned** by it |
| `among_scapegoats` | Seed 1 need no longer meet 40 ms. Seeds 2 and 4 must, and all but two of seeds 1 to 24, for which its other bounds now hold too | **It was changed after it had failed,** on seed 2 and then on seed 1. A second reader, whose form this is, found it stricter but for seed 1, which is **looser**: that shows the open bug, and is now the expected failure's. The reader does not agree that the old test was wrong |
| `a_path_with_a_round_trip_of_half_a_minute_is_used` | Unchanged, but spreading's first turn now ends after the test does | **Kinder,** as a second reader found. `such_a_path_has_no_long_gap_between_the_turns` plays on, and is expected to fail |
| `a_reader_that_has_confirmed_less_than_it_has_had...` | It must pass | The same case and limits. A second reader found it stricter: only the expected failure has gone |
| `test_a_confirmation_that_the_receiver_has_forgotten...` | It has a second case, with two names | The first case is as it was. A second reader found it as strict: the same confirmation, faults and waits, and the second case only adds |
| Five more expected failures: three of refills, the dropper between bursts, and many certificates | They must pass | The same cases and limits. The last also demands that a modest client does not wait. A second reader found each test stricter: it lost only its expected failure. But `live_messages_keep_up_beside_a_fast_refill...` lost that in the commit that made the model of a link **kinder** (see above) |

## With the last fixes

| test | change | verdict |
|---|---|---|
| `test_nothing_that_an_exception_can_break...` | It runs in a process of its own, and forces a collection | It was [wrong](bugs/t1-collected-calls.md), and was changed after it had failed. The same calls and the same demand. A second reader found it as strict: it still needs the refusal, and now sees the reader's own garbage every time |
| `a_confirmation_that_the_receiver_has_forgotten_is_repeated`, of `crates/scree` | The bare position goes through the `Reader`, where it went through `scree confirm` | It was [wrong](bugs/t1-unanswered-confirmation.md), and was changed after it had failed. The same faults, waits and demands. A second reader agrees that it was wrong, and found it as strict: the command makes that very `Reader` for a bare line, and a repeat would still come within the 7 s. Only the command's passing on of that line is no longer covered here, and by hand it was not repeated |
| `free_ports`, a helper of those tests | It starts [lower](bugs/t1-ports-near-the-kernels.md) | No test's demands change. A second reader agrees: the same width of range, and the same check that it is free |
| The two `thieves_get_no_packet...` | The relay next to the sender is paused from before the sender starts until a thief has got in | They were [wrong](bugs/t1-thieves-shut-out.md), and were changed after they had failed. The same thieves, load and demands. A second reader found them as strict: the pause ends before the load, the thieves call throughout, and the sender's call and its relay's must still get in past them |
| The two `thieves_neither_keep_a_neighbour_out...` | The first dial also waits until the hub has the voucher | They were [wrong](bugs/t1-call-before-the-voucher.md), and were changed after one had failed. The same thieves, deadline and demands. **Kinder** only on a slow run, where the dial could come first. A second reader agrees with both: the puppet does not dial again as a node would, the wait counts against the same deadline, and no test here now plays a call before the voucher |
| `called_by_hand` and `SeesLoss`, helpers of `loopback.rs` | The call is a function of its own. The wire can be jammed, for one new test | A second reader found them as strict: the same steps in the same order, and the jam is off on every other thread |
| `reasons`, a helper of the tests of `watch/findings.rs` | Its callers set the state, which it had forced to `Running` | A second reader found it as strict: all three pass `Running`, with the same facts and demands |
| `a_file_that_was_in_doubt_takes_no_more_room...` | It passes a new argument, `Origin::Final` | A second reader found it as strict: that only picks the salts of new files |
| `nor_does_it_beside_one_that_is_slow_to_claim` | It was expected to fail, and looked at the status after a pause of 6 s. It now reads and confirms through a pause of a minute | The readers are [mended](bugs/n17-old-sender-fences-the-only-copy.md). Its demand on the status is kept, and still expected to fail, as `nor_does_the_receivers_status_show_its_stop`. A second reader found the pair as strict: the status is looked at after the same 3 s, and readers now at every step of 90 s. It asks `check_running`, and makes no whole confirmation |
| `world_after_a_rollback`, a helper of `recovery/mixtures.rs` | It starts the receiver on a copy of the backup, and gives the backup too | A second reader found it as strict: the same files, steps and demands |
| `a_sender_that_comes_back_keeps_the_last_copy...` | Its steps have become a helper, which a second test shares | A second reader found it as strict: the same faults and waits but for one more pause, and it now reads all six messages after each start |
| `a_backfill_leaves_room_for_a_commit_that_has_failed`, and its helper | The last message's length is an argument, which a new expected failure shares | The same 5,000 bytes and demands. Before that, its failed commit had gained a first batch of one byte. A second reader found both changes as strict: the same rot, outage and demand, for a slightly larger commit |
| `world_after_a_rollback` again | The reader confirms the stream's end before the backup | Its two tests of confirmations demanded that a dead one counts up to the checkpoint, which is [unsound](bugs/w2-history-of-the-ties.md). The demands are unchanged. A second reader agrees, and found them as strict on what matters: the dead confirmation is still in the backup, and must count for nothing beyond the end. They cannot tell whether it counts up to there, which `no_small_file_of_an_abandoned_history...` shows. Another reader agrees, also for the test of a floor that shares the helper |
| `a_longer_version_of_a_file_from_before_the_upgrade...`, and the trial's list of registers | The first removes `ties.history` along with `ties`, and the second has it too | An earlier version's folder has neither. A second reader found the first as strict, with the same steps and demand, and the list stricter. Another agrees |
| `a_sender_that_is_cut_off_compares...` | A difference from an unsaved message must give `CatchingUp`, where it had to give `Conflict` | It demanded a [wrong answer](bugs/w11-displaced-senders-counts.md). A second reader found it as strict: the same three requests, each with one exact refusal, and the true one must still be taken |
| `a_new_relay_takes_over...`, `a_resend_is_told_from_a_twin...` and `a_plain_call_that_begins_with_other_messages...` | Each has more steps | A second reader found them stricter: all earlier steps and demands are there, and the new ones add no message before them |
| `a_beacon_under_one_key_of_a_rotation...` | Its charter comes from a helper, and it passes a new argument that allows each check | A second reader found it as strict: the same keys, beacons and demands |
| `a_path_of_twelve_seconds_is_soon_used_behind_a_lent_cumulative_ack` | The expected failure must also say that there was no long gap | A second reader found it stricter |
| `read_errors_that_pass_during_a_start_leave_an_archive` | The unreadable head is the second copy's, where it was the first's. A new case has no second copy | A second reader found the same demands. But the first case is the mirror of the old one, which is **no longer played** |
| `nor_is_one_that_is_copied_under_an_end_that_was_displaced_unawares` | Four files come one by one before the whole folder, and each must be left alone | A second reader found more demands, and the old one kept. But the whole folder now comes to an end that has seen a part of it, so its coming all at once is **no longer played** here |
| `a_plain_resend_from_a_hole_does_not_wait_for_a_read_of_all_before_it` | Replaced by `a_lookup_goes_on_below_a_hole_until_that_is_backfilled_and_no_longer` | It demanded a bound that gave a [wrong answer](bugs/w11-displaced-senders-counts.md). A second reader agrees that it was wrong. The new one is stricter on answers, and demands one step after the refill. It is **looser** on the wait before that, and a name with no message before the hole is **no longer played** |
| `late_verified_extents_of_the_true_history_vouch_for_a_last_copy_beyond_a_gap` | Its last steps have become a helper, which three new tests share | A second reader found it as strict: the same steps, wait and demand |
| Fuzz `spread` | Its honest neighbour answers one dial, if the relay has closed that connection as the round began | It was [wrong](bugs/t1-unanswered-dial.md), and was changed after it had failed. The same demand and deadline. A second reader agreed, but found a first form kinder: that answered any redial, and ended the thief's call. This form does neither, and was not read again |

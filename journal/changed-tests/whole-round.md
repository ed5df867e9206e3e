# Every test that changed since cdcd9d7f

**Summary.** A reader who wrote none of them compared the tests, checkers and rigs with cdcd9d7f, from the diff itself. No check for a lost, repeated or wrong message became looser, apart from two excuses in the storm of groups.
No test that passed then is ignored now. One demand that passed has become an expected failure, and one test demands less than its name said. Seven kinder tests are tightened here.
That reader wrote the tightened forms, and nobody else has checked them.

## Tightened

| test | what it had given up | now |
|---|---|---|
| the storm of groups | One overrule excused every later refusal of plain clients, and one lost site every later `unsaved_lost` | Each excuse ends with its recovery. After that only the positions that were named are excused. A later lost site may bring the refusal back, since its backups have it: 3 seeds of 300 did that |
| `a_long_link_that_loses_a_fifth_is_used` (K89) | It was called mended, but had 8 of its 40 seeds | All 40. They get 35 to 46%, where a third is asked |
| the fuzzer's bound on reports for one packet | Three more of any kind | The old bound. Only a timeout that reaches further than all before it comes on top, three times at most. The corpus passes |
| `delivery_recovers_on_short_and_long_links` | One case asks for half as much, and its old demand is an expected failure. Nothing guarded the range between | Most of 24 seeds must also meet the old demand. Seven miss it, and seed 1 is among them |
| `the_path_is_found_among_throttles...` (K87) | Any rate passed for the expected failure, even none | Its last three seconds must save a third. The dip is deeper than was written: five seconds in a row get a quarter or less |
| `go_on_unvouched`, in three Kafka tests | It overruled any stop | Only that one |
| `test_members_start_though_the_group_has_outgrown...` | Any status passed | It may report only the missing brokers |

The stricter storm passes 999 of seeds 0 to 999. Seed 794 has no overrule, so the old form would fail it too. It looks like the known [needless demand for bookmarks](../bugs/first-session-demands-bookmarks-needlessly.md), and was not traced.

## Kinder, and left so

| test | why |
|---|---|
| the storm of groups bears `Unvouched` after a cold election, `Outdated` and a rollback beyond the last receipt after a lost sender site, and a demand for bookmarks before the first session | The old answers were [bugs](named-overrules-and-ages.md). No receipted message is excused. **Not declared before:** the first excuse also holds whenever the other end has no leader at that moment |
| `test_segments_grow_again...` | The old form never passed, and no promise says how soon they grow |
| the mob within 16 MiB | The debug program's mapped size varies by more than the margin. Only a release build counts the true peak, and CI makes none |
| `a_fixed_set_passes...` | Twice the seeds, for the same counts of faults. All old seeds are still checked |
| `a_backup_over_a_long_log_takes_no_more_memory...` | It passes by a refused start. The start that succeeds is an expected failure |
| `live_messages_pass_a_backfill...under_the_scheduled_mode` | It expects either of its two failures, and never passed |
| `a_group_that_waits_goes_on_without_the_member_that_is_excused` | It deletes the files that were set aside unread. Its load still demands every message once and in order |
| `a_sender_is_fenced_once_a_copy...` | It waits for the fence. Simulated stories have the other order |
| `tests/open_bugs`, and two tests in `test_pipelines.py` | These expected failures are not strict, and a script that cannot tell is skipped. They show a bug, and can never fail CI |

## Not declared before, and as strict or stricter

| where | change |
|---|---|
| `crates/log/tests`, the simulated disk, the group's store tests, `kafka/tests/wrap.rs`, `api/tests/reminders.rs` | New arguments, methods and faults |
| `crates/mesh/tests`, `crates/net/tests/loopback.rs`, `node/tests/offline_ca.rs` | Only additions, and imports |
| `group-net/tests/loopback.rs` | It passes over a new kind of arrival |
| QUIC's tests | New kinds of line, with the same draws for the old ones. The test of damage has lost its excuse |
| the model of a site | One more property and one more flaw |
| `plain`: `anchor`, `gateways`, `load`, `mesh`, `publishing`, `replacements`, `sending`, `versions` | More cases and assertions, the next format, and shared helpers |
| the unit tests of `leases.rs` | The contest for the first lease went with its mechanism. The tokens' order is tested in `token.rs`, and fencing on real processes |
| `short_silences_cost_no_handover...` | Deleted. Both halves have successors in `member/fitness.rs` |
| `a_clock_that_steps_back_brings_no_name_back` | It asks about each name, and not about a counter |
| the other unit tests, the attacks, the lab, the simulator's sockets | New arguments and counters. Twelve expected failures now have to pass |
| the group simulator's hung member | It no longer compacts, which is harsher |
| the fuzzer `raft` | The same draws. **It never varies the new fields:** a member's stream, fitness and standing aside, or a rank that differs from its log |
| `test_addresses.py`, `test_connections.py`, `kafka_site.py`, `alerts.yml`, `.ci/run` | More cases and options |

The other changes match what the files beside this one say of them.

## From a45c3773 to d08d9b82

No passing test became an expected failure.

| test | verdict |
|---|---|
| [two of rollbacks at a group](rollback-and-reset.md) | As strict against repeats. **Kinder,** since an exact refusal passes. After a second rollback that refusal is needless, for the backup had the confirmation |
| two seeds that became stories, in the same entry | As strict, and they no longer depend on a draw |
| [a question without a fetch](a-question-is-no-start.md) | As strict against skips. It demands no start where it demanded one, which was the bug |
| the scripts of the forked child and of the plain pipeline | Their cases are tests that must pass now. The first script shows what is left |
| [the namesakes' drills](namesakes-drills.md) | As strict as at cdcd9d7f, whose wait did not look at that warning either. CI plays only 5 of the 43 drills, so it had not seen them break |
| `a_slow_consumer_gets_two_lines_at_most` | **Kinder, and not declared.** Its first form also demanded that two lines be rare. That rule [starved another program](../bugs/lines-go-stale-in-a-pipe.md), and the assertion went with it |
| `a_sender_that_no_relay_can_call...` | Not declared. It listens at another wrong port, inside its own range. As strict |
| two of `progress/recovery.rs`; `test_no_child_aborts...` | Stricter: the first two have to pass now, and the third has another case |

The independent check's storm was ported too. It is stricter about leases, but as it was read, one lost receiver site excuses refusals and ends its two new checks of repeats for the rest of a run. Its faults are **kinder** in one way: it could call a disk
whole while that was still being taken away, and so exceed its own limits.

## The rows about tests that were known at cdcd9d7f

| row | restored? |
|---|---|
| K86 | No. There are more expected failures than then, since more bugs are known |
| K87 | The dropper's seed 3 passes. The throttles still fail, now above a floor |
| K88 | No. Most checks of progress still run on the quick model |
| K89 | Yes, here, on that model |
| K90, K91 | Yes. K91's retired roster is an expected failure |
| K92 | Two mobs and both storms, yes. The drill and the kernel's network have strict forms that CI does not play. The third mob, no. The long pauses have to pass on their first seeds, and fail on others |
| K93 | It has its 47 seeds, and passes by its draw |
| K94, K95 | No. Their margins and causes are as they were |
| K96 | No. Three more long checks are ignored, all of them new |
| K97 | [The planted bugs](../planted-bugs.md) are all caught. The rest, and K98, belong to the last check |

## Not read

- Tests that are new since cdcd9d7f, unless they lost lines after 383954a7 or ea567473. New unit tests inside the product's files, and the scripts in `tests/open_bugs`, were not read even then.
- Forms that came and went between those commits.
- Whether `plain/procedures` lost a step when it was split into files.
- Hunks that only add whole tests or change imports. A script compared the names, ignores and expected failures of all tests.

Only the tightened tests and the planted bugs were run.

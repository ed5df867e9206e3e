# Groups: what was tried, and held

"Real" means the daemons as separate processes on one machine, once each. What broke has its own file in [bugs](bugs/README.md).

| Suspicion | What was done | Result |
|---|---|---|
| An adoption ignores `cut_after`, and takes a last copy | `a_group_that_adopts_the_receivers_checkpoint_keeps_the_last_copy...` | Held |
| An emptied receiver group believes a restored sender group | `an_emptied_receiver_group_stops_beside_a_restored_sender_group` | Both stop |
| Followers obey a leader that is not renewed | Read `may_overwrite` and `Tail::cut_after` | It replaces no better log, and its cuts set aside |
| Growth without an anchor skips `check_whole` | Read | The member's start sets the rest aside |
| Peers call unreadable batches denied | Read `withhold_denial` | The denial is deferred |
| A leader that is being refilled skips a plain resend | Read `Resend::look_up` | It waits at a hole that may be filled |
| The status ignores a member's lag or expiry | Read `watch/members.rs` | `member_behind` and `member_unwell` have them |
| A leader's disk fails or hangs on an idle stream | Real: both ends, three members and five with two bad disks | It yields in 1.2 s if all calls fail, in 2 to 3 s if the anchor's do, and in 6 to 7 s if they hang |
| Only its reads hang | The same, for 4 s | A send and a whole read went through |
| Another member restarts beside such a disk | The same | The next send took 2.2 s at most |
| A small MTU with a long round trip between members | Real: 1,280 bytes without ICMP, at 60, 140 and 280 ms | Start, 3 MB, a refill under load and a failover all worked. At 280 ms each took 9 to 19 s |
| The status is good after a member has exited, or advises replacing healthy ones | Real: 18 restarts in turn under load, with a tight poll | Neither |
| 900,000 messages stall on busy cores | Real: four such loads, on two cores beside six spinning processes | No gap of a second, and no election. The one earlier stall stays unexplained |
| Many readers stall on full disks | Real: 8 and 200 named readers work through the backlog | The stream resumed |
| Votes without a sync are unsafe | 6,000 seeds of the simulator, with members that stand aside after 250 ms | Held. One seed first failed through a mistake in the checker's exemption |
| A trickle after a takeover and a restart of the receiver | The first round of two `twins` drills | Not seen. Their later rounds did not run, since they overrule before the stop |

## Not mended

- **An end that restarts while the other's site is replaced stops,** and a group needs all members after most have restarted. A restart cannot be told from a restore of the whole machine,
  so going on could give saved positions away. The status names the cause, and an overrule or an excuse ends it.
- **What only an excused member has accepted** is named if another holder has kept its anchor. Otherwise nothing that runs has ever known of it.
- **Not tried:** elections on starved cores in a large mesh; a backup that is restored over a member's long log; an election that decoding millions of names may cost; needless demands for bookmarks;
  the p99 of `failover`.

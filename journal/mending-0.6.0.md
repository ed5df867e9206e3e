# Where the mending of 0.6.0 stands

0.6.0 had been tested with one stream, on loopback, for 30 s. Independent tests of several streams, groups, TLS and systemd left 112 scripts that show a bug on real processes.
Every one of those that lost data, answered wrongly or let somebody in is mended, by rule where there was one. [The list of bugs](bugs/README.md#open) has what is left, with the older ones that could not be closed.

## The decisions

- [Ageing by attendance](ageing-by-attendance.md) and [parity is no cache](parity-is-no-cache.md), for storage, and [one ledger](the-ledger.md) for `scree read`.
- [Exclusive reads need `--exec`](changed-tests/exclusive-needs-exec.md), and [plain counts are refused by default](bugs/plain-counts-pass-for-the-callers-own.md). Both break programs, and the changelog has their steps.
- [The tunnel was rewritten](bugs/tunnel-after-its-rewriting.md).
- [The long attack](long-attack.md). Its wait is level for 30 minutes. [The steady state](steady-state.md#the-targets) has each target of speed with its result.

## What was played

| Scripts | Result |
|---|---|
| The 92 about storage, readers, tunnels and deployment | 78 passed in one run, and 3 more after later fixes. 3 are outdated by the new defaults, and pass as ported. The 8 stops that were left have since been mended, and were played one by one |
| The 215 of earlier releases | 207 passed. 7 are outdated by `--exec` or `allow_plain_counts`. An idle stream sent 104 kbit/s against a bound of 100, on a busy machine, which was not traced |
| The 17 at the limits and in the mesh | 14 pass, [four of them on 32 cores](limits-at-scale.md). The two of narrow lines and the search on crowded cores are open, and had no new attempt |

Scripts that use an exclusive pipeline or plain counts need `patches/scripts-under-exec.patch`, or `patches/scree-with-plain-counts` as their program.

Independent tests have taken the core, the clients and the operator's tools twice, and the fixes in between. The latest three found 17 bugs, of which five were losses. Four more took the fixes that followed, and found 23,
most of them caused or left by a fix. So another such test is likely to find more.

## What the fixes cost

In turn with 2c3666fd on 32 cores, on seeds 87201 to 87203, both built with thin LTO. The present code was a12895db. The host took time from 2c3666fd's first and third runs, so its worst figures are not its own.

| | 2c3666fd | Now |
|---|---|---|
| `field` for 40 s: p99, ms | 74, 81, 211 | 72, 80, 78 |
| Its cores | 11.1, 10.6, 10.8 | 11.8, 11.4, 11.6 |
| Top rate, a second | 340,000, 439,000, 335,000 | 474,000, 443,000, 418,000 |

## What was not done

- `bench/tunnel` on the new tunnel. The README's figures of 30 s are those of 0.6.0.
- The runbooks' tests leave out the package, real disks, SSH, HAProxy and Prometheus. An independent reader has read the runbooks, but has not lived through them.
- The simulator's check before a disk is removed covers single ends only. The drills have no further streams.
- The walk for `keep_bytes`, `Log::reach` and the lookups of old repeats still grow with the log or the producers. HTTP/2's 2^30 calls and positions beyond 2^32 were only read.
- Q29, Q31, Q33, Q36, the narrow lines (Q47), the backfill on a link that narrows (Q52), stolen keys (Q45) and crowded cores (Q43, Q51) had no new attempt. Code that serves only older endpoints is still there.
- The mend of elections under overload rests on two pairs of runs, of which one showed no gain.
- Most stories about a full disk still run without parity, which is not the default.
- The drills `site-lost` and `twins-reinstated` were changed and not played. Nor was `tests/rehearse`.
- Nobody else has attacked the last fixes: the leeway's second form, the salvage of a sender that runs, the end of obeying the other end's `revoked`, and link certificates. The fixes to longer links, forged fronts, the tunnel's lineup,
  the search by time, calls' memory and the groups' farewell were only read, or not at all.
- Several new unit tests were not seen to fail without their fixes, since they use interfaces that came with them.
- [The second readers' objections](changed-tests/since-0.6.0.md) are only partly met.

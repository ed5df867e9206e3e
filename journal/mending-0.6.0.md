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
| The 92 about storage, readers, tunnels and deployment | 78 passed in one run, and 3 more after later fixes. 3 are outdated by the new defaults, and pass as ported. 8 stops are open |
| The 215 of earlier releases | 207 passed. 7 are outdated by `--exec` or `allow_plain_counts`. An idle stream sent 104 kbit/s against a bound of 100, on a busy machine, which was not traced |
| The rest of the 112 | Not worked on. Most are in `tests/open_bugs` |

Scripts that use an exclusive pipeline or plain counts need `patches/scripts-under-exec.patch`, or `patches/scree-with-plain-counts` as their program.

Three independent tests took the core, the clients and the operator's tools, and five more took the fixes. Between them they found further losses and holes, some of them caused by fixes, so another such test is likely to find more.

## What was not done

- `bench/tunnel` on the new tunnel. The README's figures of 30 s are those of 0.6.0.
- The runbooks as tests, with groups, TLS and systemd. Five scripts in `tests/open_bugs/user` show their gaps.
- The simulator's check before a member's disk is removed, and drills with further streams.
- Most stories about a full disk still run without parity, which is not the default.
- The drills `site-lost` and `twins-reinstated` were changed and not played. Nor was `tests/rehearse`.
- Nobody else has attacked the last fixes: those to backfilled messages' age, expiring checksums, repeats at a member that was down, a stream beside a dead link, a restored group's own members, the tunnel's lineup, and a shared reader after a rollback.
- Several new unit tests were not seen to fail without their fixes, since they use interfaces that came with them.
- CI does not play the six scripts in `tests/open_bugs/limits` without `HEAVY_BUGS=1`, and one other script gave it no verdict.
- [The second readers' objections](changed-tests/since-0.6.0.md) are only partly met.

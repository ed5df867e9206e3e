# G6, sequel: during a rotation, an old beacon that was replayed all but stopped the stream

**Found by** a tester of spreading. It came with [the fix for G6](g6-rotation.md).

## How it showed

With real processes, the sender had a successor key, and a corrupt neighbour sent it one of its old beacons 60,000 times a second. Of 10,000 messages a second, 208 were saved, beside an honest path.

## Cause

With two accepted keys, only a signature check tells which key's newest beacon another is to be compared with. An old one is valid, so it was no offence, and nothing bounded those checks.

## Fix

A beacon that is newer than all of its origin's is checked as before, since it is news or a forgery. Any other that is no exact repeat is checked only within an allowance of 20 a second for each connection, and else dropped.
So a replayer spends only its own connection's. Nothing changes outside a rotation.

## Test

`during_a_rotation_old_beacons_get_few_checks_and_keep_out_no_news` in `guarantee/forwarder.rs` had all 200 checked without the fix.
The tester's case now saves 9,991 a second. With a replayer that waits for no answer it saves 10,000, against 199 before. One further run, on starved cores, saved little even before the replays began, with or without the fix.

## Cost

During a rotation, a neighbour that sends over five such beacons at once may have a true one dropped. The next comes within 2 s. No format changes.

**Attacked.** The tester's script saves 10,003 a second under replays. In nine plays with real processes, five without the fast router, a relay replayed every beacon that it had seen to four neighbours, at up to 20,000 a second each,
and hung up every 3 s for new allowances. Meanwhile both endpoints rotated their keys, nodes restarted, and endpoints came back on empty disks. The output was right, and no batch of 3,000 messages took over 8 s during a rotation.
Before the fix one took 113 s, on overloaded cores. A standby that takes over beside a running endpoint was not played.

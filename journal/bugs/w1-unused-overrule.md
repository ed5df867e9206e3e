# W1, sequel: an overrule that was never used gave up saved messages later

**Found by** a tester of the operator's tools.

## How it showed

A displaced machine had stopped as outdated, and was overruled. The newest machine turned up first, and the stream went on. Much later the far end lost its disk, the old machine started, and it refilled that end from its old folder.

## Cause

The overrule was a flag that only that machine's own next generation cleared.

## Fix

An end that stops notes the far anchor's generation in its own anchor. Beside a later one the overrule is void, and the stop that follows removes it. A claim names the sender's anchor for that.

## Test

`an_overrule_covers_only_the_stop_that_the_operator_has_seen` in `recovery/standbys.rs`, at either end. It failed without the fix.

## Cost

12 bytes in a claim, within version 9, and one more register in the anchor. A machine that has missed a generation must have stopped once before it can be overruled.

**Attacked.** A tester of the fixes gave the overrule to a fenced sender, which has no session and so notes no stop. It stayed armed. Without a stop it now covers only the machine's own generation
(`an_overrule_without_a_stop_gives_up_no_later_generation`, which failed before).

**Attacked.** The finder's case stops at either end. At bb3db6a an overrule given to a fenced sender still stayed armed, and later gave a saved position to another message (2 of 2).

**Attacked.** That case now stops. In eight more, at either end, a stale overrule gave up nothing across restarts, and a second overrule or the newest machine then brought the stream back.

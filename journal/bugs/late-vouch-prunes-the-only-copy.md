# A late `scree vouch` prunes the only copy

**Open. Found by** an independent test of the core.

**How it shows.** Unproven files have the only copy of 490 messages, and the operator vouches for them after `keep_seconds`. They are pruned at once, although no reader could have them. The command says so, but only afterwards.

**Cause, by reading.** Unproven positions age like any other.

**Next.** Let them begin to age at the vouch. No fix has been tried.

**Test.** `tests/open_bugs/storage/vouch-after-keep-seconds-deletes-the-only-copy.py`, which is expected to fail.

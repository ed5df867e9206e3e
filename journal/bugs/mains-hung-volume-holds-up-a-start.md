# A volume of `main` that hung held up the start of all streams

**Found by** a reading of the site's code.

**How it showed.** No stream opened, although the others had volumes of their own.

**Cause.** A start had a way on for errors, and none for a hang. Many of its steps look into `main`'s folders, the check of the charter first.

**Fix.** If some stream has folders of its own, a start first probes `main`'s, for 10 s. One that hangs is replaced by a path that fails at once, and the process starts again when it answers. A deadline on the lock alone would have missed the earlier steps.

**Test.** `test_a_start_goes_on_without_main_and_takes_it_up_once_it_answers` in `tests/test_hung_streams.py`.

**Cost.** One more sync in each of the two folders at such a start. A reload [waits at most 10 s](hung-mount-holds-up-a-withdrawal.md) for the volume.

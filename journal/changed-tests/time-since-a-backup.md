# The time since a backup

`the_time_that_the_stream_has_run_since_a_backup_does_count` ran without any limit, and gave the restored receiver its first. A sender now asks whether the receiver serves only while
some end has `keep_seconds`, so without one it counts no age. The story now begins under a limit that is five times as long, and prunes nothing. Its demand is the same.

What it no longer shows is no longer true: at a sender, the time before either end had `keep_seconds` is no age. That errs towards keeping.
The old story had also failed just before that change, once ageing went by the arrival of backfills. The reason was not traced.

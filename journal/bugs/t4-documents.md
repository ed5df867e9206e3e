# T4: statements in the documents that were false

**Found by** the review of 96a3072, and then by a developer who read the guides against the code and played their commands.

## How it showed

- `rolled_back` had no metric, and neither it nor `unsaved_lost` had an alert. After both disks were rolled back, `scree status` said *OK*, and only the log and the JSON told of it.
- The guide could be read as saying to mount the data's disk on the anchor's folder too. running.md had a machine replaced "with its keys", which at another address leaves an endpoint that cannot be refilled.
- The stream's limits lacked four open bugs. Several pages had not heard of the anchor.
- testing.md gave runs of the first router as "the last full check". One planted bug's patch no longer applied, and all twelve counts were old.
- A function and a test were named that had been renamed, and some `--help` texts left out a use.

## Cause

Fixes changed the code and the nearest page. Nothing checks the other pages, and CI does not play the planted bugs.

## Fix

The pages are mended, and the old runs are [in the journal](../earlier-checks.md). The sender has `scree_rolled_back_messages`, and the rules have `ScreeRolledBack` and `ScreeUnsavedLost`.

## Test

`a_reader_does_not_go_on_in_a_history_that_was_rolled_back` in `plain/reading.rs` now asks for the metric, and `tests/alerts.yml` for the alerts. Both failed without the fix.
`testing/trial/planted/check.sh` caught all twelve bugs. Links, anchors and the names of tests were checked once, by a script that was not kept.

## Cost

Both alerts hold until the sender restarts. One that restarts before it is scraped has only its log to tell of them.

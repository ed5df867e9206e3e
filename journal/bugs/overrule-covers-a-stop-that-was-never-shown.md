# Open: an overrule covers a stop that was never shown

**Found by** the stream simulator's mishaps, where a needless overrule rolled back saved messages in three seeds.

**How it shows.** Both ends start on old data folders. The sender syncs the stop to its anchor, and dies before either end has reported it. An operator overrules it.
The stream goes on without a stop, and names the saved messages only once they are rolled back. An order that comes before the stop should give up nothing.
The span is milliseconds, unless the process dies in it. Then it lasts until the next start.

A fenced sender whose rival runs on has a like gap on real processes: it [names its accepted messages for under a second](../changed-tests/twins-drills.md), and the next order gives them up.

**Cause.** An order names no loss. It [covers what the anchor has of the last stop](spent-overrule-lets-saved-messages-go.md), and the sender reports a stop only once that is synced.
So the anchor cannot tell whether anybody was shown it.

**Tried.** No fix was built.

| Option | Verdict |
|---|---|
| Report the stop before its sync | A prompt order could cover nothing, and a report that nobody has read would still count |
| Have the order name its positions | It should close the gap, but changes the operator's command |

**Test.** `an_order_does_not_cover_a_stop_that_was_synced_but_never_shown` in `testing/trial/tests/recovery/overrules.rs` is expected to fail. It has single ends.
The mishaps leave the case out: `may_have_stopped` in `testing/trial/src/groups/mishaps.rs` also holds overrules back once an end is catching up in a session. A fix should remove that clause.

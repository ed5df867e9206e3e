# An overrule covered a stop that was never shown

**Found by** the stream simulator's mishaps, where a needless overrule rolled back saved messages in three seeds.

**How it showed.** Both ends started on old data folders. The sender synced the stop to its anchor, and died before either end had reported it. An operator overruled it.
The stream went on without a stop, and named the saved messages only once they were rolled back. A fenced sender whose rival ran on
[named its accepted messages for under a second](../changed-tests/twins-drills.md), and the next order gave them up.

**Cause.** An order named no loss. It [covered what the anchor had of the last stop](spent-overrule-lets-saved-messages-go.md), and the anchor cannot tell whether anybody was shown that.

**Fix.** A stop that gives up messages or vouches for a folder has an id, a digest of what it asks the operator to accept. An order covers only the stop whose id it has.
The status prints the command with that id. A command without one takes the id that this endpoint's status has last handed out. A fence that follows a stop goes on naming that stop's loss.

| Option | Verdict |
|---|---|
| Report the stop before its sync | A line in a log that nobody has read would count |
| Always demand the id | Every script that reads the status and then overrules would break |
| **The id, by default that of the last status** | Those scripts work. A monitor's poll counts as a reading, so only `--stop` is exact |

**Tests.** `an_order_does_not_cover_a_stop_that_was_synced_but_never_shown` in `testing/trial/tests/recovery/overrules.rs` was an expected failure. On real processes, for single ends and groups,
`an_overrule_covers_only_a_stop_that_it_names_or_that_a_status_has_shown`. The mishaps now give needless orders at any moment, also during a stop.

**Cost.** Who has read the stop only at the other end, in a log or in a client's error must add `--stop`. The command says so.

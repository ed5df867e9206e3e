# A start beyond a rollback

`a_standby_repeats_nothing_after_a_second_rollback` in `testing/trial/tests/groups/anchors.rs` demanded that a gateway is served whose store is past two messages that a second rollback has kept.
The receiver cannot tell those from messages of an abandoned history, so that is [a start beyond what may be undone](../bugs/rollback-runbook-skips-commands.md).
The test now demands the refusal with exactly that position, and then the same start once an operator has confirmed it. Its steps and its check for repeats are the same.

# Growth blinded the anchors until the group had met

**Found by** an independent test of the operator's tools, in two forms.

**How it showed.** Both ends restarted to grow, and were restored before their new members ran. The stream went on from the backups, and gave saved positions to other
messages. A sender that lost its folder in that time named none of its accepted messages.

**Cause.** The start retired the single end's anchor, and the first label came only after the group's first session.

**Fix.** That start writes a label for the log that it founds, before anything else.

**Tests.** `the_anchors_notice_backups_before_the_groups_have_met` and the next, in `testing/trial/tests/groups/storage/growth.rs`.

**Cost.** None. The ring still goes at that start, so accepted messages have one copy until another member runs.

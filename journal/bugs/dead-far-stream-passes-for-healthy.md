# A stream was judged by its site's traffic

**Found by** an independent test of the operator's tools.

**How it showed.** An idle stream that was closed at the far site had health 0 and "Can I send? Yes". While another stream flowed, a full disk at the receiver was called a `trickle`. By reading, a reverse stream's findings blamed the wrong site.

**Cause.** The findings went by the site's silence, by the site's undelivered bytes, and by roles that the operator takes for sites.

**Fix.** Each end asks its far end by the echo when the far site restarts, and the sender every 30 s. A question that stays open for 10 s while the site is heard is `far_stream_silent`. A stall goes by the stream's own flow, and findings name sites.

**Test.** `a_stream_that_is_closed_at_the_far_site...` in `several_streams/isolation.rs`, and `the_backlog_of_another_stream_is_not_taken_for_this_ones` in `watch/findings.rs`.

**Cost.** One more critical reason. A bulk stream whose question waits 10 s behind other backlogs shows it too.

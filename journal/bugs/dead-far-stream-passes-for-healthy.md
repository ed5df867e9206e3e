# A stream was judged by its site's traffic

**Found by** an independent test of the operator's tools.

**How it showed.** An idle stream that was closed at the far site had health 0 and "Can I send? Yes". While another stream flowed, a full disk at the receiver was called a `trickle`. By reading, a reverse stream's findings blamed the wrong site.

**Cause.** The findings went by the site's silence, by the site's undelivered bytes, and by roles that the operator takes for sites.

**Fix.** Each end asks its far end by the echo when the far site restarts, and the sender every 30 s if the stream has `keep_seconds`. A question that stays open for 10 s while the site is heard is `far_stream_silent`. A stall goes by the stream's own flow, and findings name sites.

**Test.** `a_stream_that_is_closed_at_the_far_site...` in `several_streams/isolation.rs`, and `the_backlog_of_another_stream_is_not_taken_for_this_ones` in `watch/findings.rs`.

**Cost.** One more critical reason. A bulk stream whose question waits 10 s behind other backlogs shows it too.

**Left.** An idle stream without `keep_seconds` that closes while its far site runs on shows only once somebody asks for the status. At first every stream asked each 30 s. That woke idle streams,
so `idle_further_streams_send_nothing_back...` counted 2,000 packets under a siege, and one seed of `live_messages_pass_a_backfill_on_a_link_that_narrows` waited 7.3 s where 7 are allowed. The second holds by a thin margin.

# An idle stream missed a dark provider

**Found by** an independent test of the mesh.

**How it showed.** One of two providers went dark while nothing was sent, and a minute later the status was still 0.

**Cause.** A suspect is named only if its checks fail far more often than others do at the same time. All checks followed the losses up, so there were no others.

**Fix.** While over a third of the recent crossings are lost, every third check that follows a loss up takes the relay with the best news instead.
To count the stream's own packets as passed crossings would have been cheaper, but the router picks their paths for being good, which would make any other look bad.

**Test.** `an_idle_stream_names_a_dark_provider_or_relay_of_a_small_mesh`. The bug's script now has the warning after 12 s.

**Cost.** None in bytes, since those checks come out of the same credit.

# The stream was slow to resume after an end's long pause (partly open)

**Found by** `so_it_does_after_a_long_pause`. Among scapegoats, 11 of 30 cases saved less than is offered in the first second.

**Cause.** While the receiver was away, thousands of trials failed on honest paths too. The search kept those scores, and the links their stretched deadlines.

**Fix.** Both are forgotten at the return. Then 2 of those 30 failed, and 2 of 25 after a pause of a minute. One of the test's six cases is among such, so it is still expected to fail.
Starting the search at once made that 5 of 25, and forgetting the links and beliefs too 4 of 30.

**Open.** What is left is a cold search, in which one path in 1,400 is honest and up.

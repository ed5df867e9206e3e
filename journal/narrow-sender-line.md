# When the sender's line is narrow

**The question for machines, written before the runs.** The mesh saves messages in order, so all that are accepted together wait equally long. Yet in the capped runs on 23 machines, single producers waited
for seconds while the median of the same tenth of a second was 0.2 s, under 5d7c667 too. Does a sender that fills its cap make its clients' connections lose packets, and where?
A few machines can show how the cap treats other traffic. Only the 23 can show what the router does behind it.

# Where the time goes after a quarter of an hour

**The questions, written before the runs.** `field` needs 13 cores, and the machine that we build on has 8. So one borrowed machine of 32 is to say: where does a message's time go in minute 15,
what do the sender's threads spend theirs on, which thread is full at the top rate, and is the relays' growing memory in use or only kept by the allocator?

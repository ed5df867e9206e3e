# Forgetting producers' names

Each `scree send` takes a name, and names were kept for good: at one a second, new ones were refused after 49 days. A forgotten name looks
new, and its resend would be output twice. So a name can go only if it can be recognised afterwards, which a date in it allows.

| option | why not, or why |
|---|---|
| Forget names older than some days, by the sender's clock | One step forward of that clock bars every name until that date. And a burst of names is not bounded at all |
| Forget the least recently used | The bar is the latest date forgotten, so one client with a clock in the future bars everyone |
| Forget the oldest dates | Takes a producer that has been running, and busy, for a week |
| **Over 262,144 dated names, forget the older half of the idler half** | Bounded, needs no clock, and spares both of those |

This runs where a checkpoint advances, so it is a function of the batches: both ends, a replay and an adopted checkpoint agree, and there
is nothing new to sync. The number is in the checkpoint and not in the settings for the same reason.

Names from the future would still pile up until they were the older half. Refusing them would stop all producers when the *sender's* clock
is behind, so they are taken and kept for good instead; the batch says which. If both clocks are wrong together, future dates
are forgotten. One bar then shut out everybody, so it became [runs of dates](bugs/wrong-clock-bars-all-new-producers-for-good.md).

A name can be forgotten by the very receipt that saves its last message, so the sender keeps its own copy of the count until it has answered.
Names in a checkpoint of format 1 are only hashes, and stay for good.

Forgetting holds up each end for about 25 ms, once in 65,536 new names. It walks the permanent names too, so millions of those make it longer.

# Drills that gave one order too few

`twins-on-own-paths` and `twins-reinstated` overruled a fenced sender once, and expected that to give up its accepted messages too. A fence names no loss, and
[an order now covers only the kind of loss that was shown](../bugs/order-for-a-restart-drops-messages.md). The manual says that the endpoint then stops again, and it did.
The drills never answered that second stop.

They now do, with one more order and no third. The load, the faults, the four takeovers from a running rival, the patience and the judge are unchanged.
They also demand that the winner goes on and is whole between the two orders.

`site-lost` overruled the returning sender before any stop, which by the manual accepts no loss. It now overrules only once the status names the accepted messages.

**Seen on the way, and not mended.** If the winner is left running, against the fence's advice to stop both, the loser names the accepted messages for under a second.
Then it says only that it is fenced, and its log may never have the first stop. The next order gives those messages up all the same.

A second reader found all three as strict as before: each gives one order only after the stop that it answers, and the judge is the same.

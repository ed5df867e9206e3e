# The drill `site-lost` salvages

A sender that goes back with accepted messages is overruled, and keeps them under the warning `set_aside`. The drill was older than that warning.
It waited 90 s for a good status, which [the manual](../../docs/recovery.md#messages-set-aside) gives only after a salvage. CI does not play it.

It now runs `scree salvage --submit` first, which must succeed. The status must still become good, and the judge still allows no duplicate. Nothing is eased.
All of 16 plays held. Eight of them logged the salvage, and six of those had messages set aside, all of which had been resent.

A second reader found it as strict: it adds the manual's step, and keeps every demand.

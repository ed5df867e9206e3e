# A producer that retried slowly never got into a full window

**Found by** an independent test of [the line at a full window](../line-at-a-full-window.md), which had brought it.

**How it showed.** Beside eight floods, producers that paused for 2 s after each refusal got 0 and 1 of 94 offers in. Before the line they got 40.

**Cause.** The line forgot a producer that had not asked for one or two windows. It came back as a newcomer, who needs a quarter of the window free, and so went to the back each time.

**Fix.** An absent producer loses only the room that is kept for it. It keeps its turn, and takes any room that fits when it returns. Only when all 32,768 places are taken are the absent forgotten.

**Test.** `a_producer_that_pauses_for_many_windows_keeps_its_turn` in `crates/stream/src/sender/window.rs`, which fails without the fix. On real processes the same producers now get 45 of 94 offers in. Nobody else has attacked the fix.

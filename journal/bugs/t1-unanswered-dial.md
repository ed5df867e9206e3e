# T1: the fuzz target `spread` never answered a dial

**Found by** five minutes of that target.

**How it showed.** One input ended in "an honest neighbour is not fed".

**Cause.** The bench was wrong. A flood was under way to that neighbour as the round began, so the relay closed the connection to make way, as it should. It then dialled every 200 ms, and the bench never answered.

**Fix.** The honest neighbour answers that one dial. It must be fed within the same time.

**Test.** The input is in the corpus, and failed before.

**Cost.** None.

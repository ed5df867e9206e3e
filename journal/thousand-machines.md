# Toward a thousand machines

**The question, written before the first run.** The simulator, with CPU charged, has 20,000 relays on 100 machines of one core collapse from the first second.
Is that so on real machines, and what takes their cores? One host cannot say: it has neither the memory and cores for 20,000 processes under attack, nor the tunnels and stolen time.

**The second question, also written first.** They collapse too. How much of that is the relays' greetings, and which of the router's rules holds the stream down: its window, its single path for a backlog, or its deadlines? The simulated machines' stalls are fitted to others, so they cannot rank these.

**The third question.** Without the flooders the full rate holds, with a p99 near 300 ms, and a sixth of the shards raise a false alarm. Does more patience, or a steadier working set, bring that within 150 ms?

**The fifth question.** Does the final router hold 150 ms over a whole run with every message checked, and survive a cut and the loss of its paths' machines without a gap of a second?

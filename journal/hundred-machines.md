# A hundred machines again

## The question

One machine cannot show what tunnels, stolen time and 200 relays on each core do together, and its stand-in is several times too kind.
With shedding, held calls, larger blocks and the quiet frames, do 100 machines of one core hold 40,000 messages a second among flooders? Is the p99 under 600 ms,
so that 1,000 are worth their cost? And where does a host's time go now?

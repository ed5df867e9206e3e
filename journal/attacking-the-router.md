# Attacking the fast router

**In short.** Somebody who wrote none of the router read it as the gang would, and compared each kind with its definition and
with the model's gang. Four kinds had lost their teeth. Of five new ones, three bite. `echo` is mended. `slander` with
stolen keys nearly stops `corvane`, and a gang that serves only small packets keeps the fast router off `needle`'s path.

All figures are from the simulator, one run for each seed, on a router that was being tuned. Only figures in one row or one
sentence are from the same commit.

## Kinds that had become too kind

| kind | what was wrong | now |
|---|---|---|
| `sinkhole` | It dropped all floods | It drops those that bear payload, as it did before the new router |
| `lag` | It did nothing to a packet with a corridor | It reports just before its deadline, which earns it a longer one. It pleads a slow link for each loss |
| `molasses`, `tarpit` | They were `scapegoat` to the fast router | They lag, serve probes and fail the load |
| `ghost`, `blackout` | One forged a stall every 10 ms, and the other passed reports in a blackout | Every packet, and no reports, as in the model |

A forged timeout now also leaves as late as the giver allows, and the model's `gate` is played.

**The sinkhole.** Dropping every flood fits the words of the definition and the model, but is not as strict. A height can only
add to an elevation, and data is planned only over links that a report has crossed. So a sinkhole that passes no flood lures
nothing, and is a blackhole with an excuse. Of twelve `moving` draws that have sinkholes, 8 were met when they dropped floods and
7 when they passed them. Draw 4 fell from 460 messages a second to none, draw 5 from a gap of 0.5 s to 6.5 s, and draw 16 got
better. `the_handshake_takes_one_flood_for_each_step` has its sinkhole back.

`smear` stays as in the model, although its doubled times do not nest and so fall on the link to itself. The lie that
does nest needs a real delay, and is `slander`.

## New kinds

| kind | idea | harm |
|---|---|---|
| `slander` | Hold each acknowledgement to the deadline, and show the time on an honest link with stolen keys. Nothing is lost, so the gang is never blamed. Honest links get small windows, and the allowance grows with each round | `corvane`: p99 of 124 and 154 ms. With `--stolen`: 3 to 13 s, and at worst 142 messages a second. The guarantee had not taken over within 20 s |
| `sieve` | Only data has detours. Serve all else, large probes and trials too | `corvane`: p99 of 279 to 329 ms, with half of the data lost |
| `echo` | A relay passes back four acknowledgements of up to 768 bytes for each packet, and cannot read them. Save three, and burst them over the narrow link | `wild lone --seed 10` with `gate`: 47% of the capacity. Mended: 76%, as under `gate` alone |
| `churn` | A hint of a stall makes the timeout after it a repeat, which blames no relay | The dropper earns under a tenth of the strikes. But the wait was no worse: 74 ms for 119 with `volley` |
| `hoard` | Relays take a packet however old it is. Keep the doomed ones, and burst them | Much the same as `gate` on `corvane`, `needle` and two of three `lone` draws. No mend was made |

**The mend for `echo`.** A further acknowledgement must meet the packet's deadline, or for a flood come before the next flood is
due. The first try allowed a flood only one. That broke the handshake, whose every step waits for a disk and so rides on a further
one: it took six floods for three. A gang can still save up first acknowledgements, but is blamed for those.

By reading alone: any neighbour can bring an old flood again, and stayed among its givers after its call had ended. That list
is now bounded. No way was found to unbalance an honest relay's books, or to reach the guarantee's turn through `is_bulk`,
`slack` or old packets. Each real packet sets both fields again before it leaves, and a turn refuses corridors and overrides `is_bulk`.

## Small packets against the search

On `needle`, from 15 to 30 s, `inflate+gate+scapegoat` left 0% on three seeds, and `molasses` 0, 0 and 24%. The guarantee then
takes over, and from 60 to 100 s they left 95 and 92%. The traces show why the search fails: it believes no reputation, but it does
believe the links' times and windows, and the gang writes those.

| cause | mend that was tried |
|---|---|
| While nothing is saved the offer falls to 0, so a packet's time on the wire and the RTT grow to 600 ms, and the search stops | (a) Reckon that time from the demand |
| The times in a timeout set a link's window | (b) Only deliveries do |
| The search draws its lightest path, finds it full, and draws it again | (c) A full link is heavy |
| A link that is said to be slow gets 300 ms at once | (d) It only doubles |
| A link's allowance follows its time up to 4 RTTs of queue | (e) Up to half an RTT |
| A delivery through a queue clears its relays of doubt | (f) It does not |
| Times that do not nest give one link the whole path's time, which seems to raise the usual link's. Paths of 30 ms were expected to take 300 | not tried |

(a) to (d) gave 70 and 57% on the seed that they were found on, **and 0% on two new seeds** after further tuning, so they are not
enough. (e) and (f) hold on new seeds: with all six, `slander --stolen` has full rate and a p99 of 313 and 360 ms, and `slander` 53 ms.
But `sieve` rose to 1.7 s on one seed, and 6 of the twelve `moving` draws were met, for 7, though the worst were far nearer.
Adding doubt to every relay before a queue did less than (f), and made things worse beside it.

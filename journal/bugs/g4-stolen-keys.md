# G4: a gang with the keys of healed relays held the only honest path at next to nothing

## How it showed

Among 60 relays, the only honest path came about when its ten relays were healed. The gang had kept their keys. After the warm-up 5% of the path was saved, with a gap of 47 s (simulated).

## Cause

A timeout's MACs are under the relay's long-term key. So a corrupt relay upstream can have any link behind a healed one closed, and the guarantee's strikes fall on the honest path.
Keys for each life, vouched for hop by hop, would not do: the first corrupt relay can vouch for keys of its own making. Only the neighbours know who is true, by the address.

## Fix

A third layer, [spreading](../../docs/protocol.md#spreading), picks no path. Each relay passes the origin's signed chunks, in order, to every neighbour that lacks them, and the far end's signed floor comes back the same way.
It has its turn only after the router and the ladder have both fallen behind, and they are then [held to its rate](../../docs/protocol.md#turns).

An endpoint now also passes on the far end's beacons. It follows them into spreading, and was never told if one was a replay.

## Test

`sim/tests/progress/gangs.rs`: the healed path, which saved 1% without the fix, the same among relays that leech and stuff, and after power cuts at either end.
`mesh/tests/rekeyed` rotates both ends' keys during a round, and replays a beacon. The fuzz target `spread` has a thief call in an honest neighbour's name.

Most kinds of attack answer spreading by claiming to have everything, and pass nothing on. Only `leech` and `stuff` load their links, which makes a simulation far slower.

## Cost

- **Protocol.** A beacon has a third mode, and there are two new frames. All else is encoded as before, so the links' version stays. An older relay drops the connection on each of them, carries nothing in such a turn, and works as before in the others.
  That follows from its decoder, and was not run. An older far end does the same, so a turn of spreading is lost time.
- **Bandwidth.** In such a turn every link carries the stream. With 600 real relays on one machine that was 100 to 900 messages a second, of 40,000. A stream that the router or the ladder keeps up with is never spread.
- **Availability.** An outage of over 26 s can end in such a turn, and the full rate then comes some 15 s later than it would have.
- **Memory.** 16 MiB for each origin, out of the guarantee's 48. No real relay was seen above 30 MiB.

**Still open:** links that share a line each get their part of it. There stolen keys leave progress, but not a third.

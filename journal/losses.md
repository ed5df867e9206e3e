# Pruned or lost, bad sectors, and readers that claim too much

Four faults that a check from outside found. Each end now has its own floor, so only the receiver's limits excuse a missing
message. An unreadable sector is read as zeros. Reading confirms nothing. A reader that is beyond the end is refused alone.

## Pruned or lost

Both ends shared one *floor*, the higher of what either had pruned, and no hole below it counted. So a receiver that keeps
everything said "no longer kept" of a rotten record, once the sender had pruned it. The same went for a whole lost disk,
which the report had not mentioned.

| option | against it |
|---|---|
| count a hole only if this disk once had it | an empty disk remembers nothing |
| ignore the sender's floor if the receiver has no limits | 30 days at the receiver and one at the sender is as quiet as before |
| always ignore the sender's floor | with equal limits either end is a segment ahead by chance, so a replaced disk would raise a false alarm |
| **two floors; the sender raises the receiver's only where the receiver's limits would** | the limits must travel in the status |

I chose by these arguments, and built only the last. Both ends keep both floors, or an empty sender would refill all that it had pruned.

A loss was also forgotten at each new session, and damage at each start, until the scrubber came by again: eight days for a
day of the full stream. Both are now on disk. A start does not believe the note but reads those places first, so a file that
was put back from a backup ends the alarm. The notes have a file of their own because they grow, and pruning must work on a full disk.

There is no way yet to acknowledge a loss. At a receiver that never prunes, the warning stays.

## Bad sectors

A read that fails is repeated page by page, and the pages that fail again become zeros. No checksum passes those, so all
the code for rot applies. Three things needed more.

- **Writes.** To change part of a page the kernel reads it first, so a retry in place fails for ever. The log moves to a new segment, and a small file is
  copied and renamed. That happens only once the value is known from the other copy, or a passing fault would zero both.
- **The end of the sender's log.** A flipped bit leaves the entry that vouches for the last commit. A sector takes both, and
  the rest looks like a torn tail. Refusing to start would cost a whole refill even when all was saved. At first the sender noted that one more position may have been
  there, which [was not enough](#the-end-of-the-senders-log).
- **The page cache.** The scrubber uses `O_DIRECT`. Dropping the cache first would also take the pages of live readers, so that is only the fallback.

With bad sectors in the simulation, 7 of the first 8,000 seeds failed.

| seeds | cause | change |
|---|---|---|
| 5 | a value had shrunk, and the two copies differed in the bytes behind it, which no checksum covers | the file is cut to length |
| 1002707 | a bad sector just past the sender's last entry stopped it, though nothing was there | one readable zero now shows that nothing was written. A sector that starts exactly there still stops it |
| 1003212 | the sector held only the receiver's two vouching entries, so a start hid that commit until the sender agreed | none: that is safe, and the disk was not current. The simulation had called it whole, and now waits until no open file has a bad sector |

### The end of the sender's log

If the receiver had the first message of the bad sector and not the last, the sender dropped accepted messages in silence. It could not know how far its log had gone.

| option | against it |
|---|---|
| always stop | one bad sector would need an operator and a whole refill, even when all was saved |
| carry on, with an alarm | it could not say whether anything was lost, and producers would hear nothing |
| keep the last position in a file of its own | a second sync for each commit |
| **end each write with a trailer in the next sector, and stop if that is unreadable too** | one more page in each of the sender's writes, whose cost was not measured |

With the trailer the start knows the last accepted position, so the old rules apply: it takes from the receiver what that has, and names the rest in a stop.
The scrubber now also reads the open files to their ends after each pass. It has a bad one sealed, or a bad spare dropped, which only a restart did before.

## Confirming

`scree read --confirm-as` confirmed what a pipe had taken. No size of buffer mends that, so the flag is gone, and the consumer
runs `scree confirm`. The Rust and Python readers never confirmed by themselves. The example did it at the right time, but
went on after a refusal.

A `Confirm` beyond the end used to stop the stream until a restart, which then forgot it. Now that reader is refused, and
hears so only once that is on disk. Two other ways led to the same silent skip after a rollback of both disks:

- A reader that restarts reads before it confirms, and would fail only until the stream had grown past it. So a read can carry the name.
- A `Confirm` during the catching up was told to try again, by when the stream might have grown. The claim is now kept, and judged as soon as the end is known.

The refusal was at first on the receiver's disk alone. The drill `reader-ahead` put a backup in its place: the alarm ended at both ends, and the reader,
by now within the stream, read and confirmed as if nothing had happened. So the sender keeps a copy.

| how the copy travels | against it |
|---|---|
| the sender remembers only the count | it would take refusing every named reader |
| the list in each status | a status has 512 bytes, of which about 400 are taken |
| taken only when the sender finds the receiver's disk old | a crash before the receiver has written it loses it, and not every backup is seen as old |
| **a version in the status, and the list as an item** | chosen. Each end takes a higher version, so a reset outlasts a backup too |

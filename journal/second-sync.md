# A second sync before every receipt

**In short.** A backup of a running receiver can hold a write that never became part of the stream, and a reader could
be shown it. To tell such a write from a real one, the receiver now syncs twice before it signs: first the messages,
then a small entry that *vouches* for them. The sender later got the same protection without a second sync.

`allow_behind` is the option with which a reader takes what a receiver has, without waiting for it to hear from the
sender. It is meant for when the sender's site is lost. The seeds are those of the fault simulation, `scree-trial`, and
a *story* is a hand-written scenario in it.

**Problem.** Seed 5368 showed an `allow_behind` reader a message at a position that the stream had given to another
message. A backup of the receiver had caught a commit in the page cache, a power cut took that commit from the original,
the sender's disk was lost, and later the backup was restored. One disk was current throughout, so this was a wrong
answer.

It was first written down as a limit, and the check was narrowed to pass. A review of changed tests undid that.

**Options.**

| option | outcome |
|---|---|
| Keep it as a limit | Costs nothing, and breaks promise 1 for the reader that an operator uses in an emergency. |
| Hide the last commit unless an unsynced entry vouches for it | After a power cut, saved data is hidden just when the sender's site is gone. |
| Sync that entry too, and cut an unvouched commit at the start | Built, and wrong: see below. |
| Sync that entry too, and *hide* an unvouched commit until a sender agrees | Chosen. |

**Wrong guess.** Cutting looked simplest, since no receipt can cover an unvouched commit. A new test failed at once: a
backup can catch the *vouching entry* before its sync. The original then cuts a commit that the backup shows, which is
the same bug again. The original has to keep whatever it synced. A start closes the log's last file for good, so the
position from which it is in doubt needs a small file of its own, named `doubt`.

**Cost.** One more `fdatasync` of 36 bytes on every command's path. It was not timed by itself; a commit of 20 KB takes
0.12 to 0.25 ms.

**The entry itself can rot.** Seed 108573, one of 20,000 new ones, flipped a bit in it. No record was harmed, so nothing
noticed, and the next start hid saved messages from `allow_behind`. The entry is now written twice in the same write,
which makes it 72 bytes. That makes every seed play out differently, so the proof is a test that flips each bit of such
a file, and fails with one entry.

## The sender's last commit

**Problem.** Seed 205116, one of 20,000 new ones, made an accepted count go back on a kept disk. A power cut took the
unsynced entry that vouched for the sender's last commit, and a bit then flipped in that commit. The start took it for a
torn write and cut it, without a word. This had been written down as a limit, but any other rot in unsaved messages is
named, and the checker was right to object.

| option | outcome |
|---|---|
| Excuse it in the checker | A weaker test, and an accepted command still vanishes in silence. |
| Tell rot from a tear by the bytes | Only a guess: a real disk may tear in any way. |
| Sync twice, as the receiver does | One line, and one more sync on every command's way to being saved. Not built. |
| Send after the first sync, and say *accepted* after the next | Chosen. Under load the next commit vouches for the last, so there is no further sync. |

An idle sender syncs the entry by itself, and so does one that moves to a new file. A receipt that comes first accepts
its messages too. The price is that *accepted* comes one commit later. With the change that seed plays out differently
and proves nothing. So the proof is a story, which failed before the change.

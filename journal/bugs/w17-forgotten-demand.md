# W17: a loss of disks ended the demand for bookmarks

**Mended.** A sender's replaced majority can run on and give out old counts, so [its successors demand bookmarks](../attacking-groups.md). Without that, a client that calls both can be told that a skipped message is saved.
The successors forgot the demand if they lost all their disks. They never learnt it if the receiver had lost its anchor or its disks first, and nor did a lone successor.

**Cause.** Only the receiver's memory could begin the demand, and only the sender's kept it. Knowing nothing meant "no demand".

| option | verdict |
|---|---|
| The signed roster counts its retired keys | Not built. No disk loss erases that. But the office replaces one member at a time, and cannot tell an orderly renewal from a replaced majority. Nor does it hear of an overrule or a waiver. So both ends would still have to remember that all is well |
| The receiver remembers the demand | Needed, and not enough: it leaves the second case |
| **That, and knowing nothing means "demand"** | Chosen |

**The fix.** `AnchorState::may_have_twin` has the whole rule. The sender's verdict says whether it demands bookmarks, and the receiver stores that in the same write as its partner's name.
A group's log also notes the roster and incarnation of its last session. That stands in for a receiver which has forgotten, so a lost receiver alone still demands nothing.
No stored field and no byte of the receiver's status is new: one flag has become four values, and a group's anchor id had been unused.

**Cost.** A group demands bookmarks needlessly if its roster changes, it has a cold election and the receiver forgets, all with no session between them.
At first that went for a lone sender that grew meanwhile too, which the trial called a false alarm in 3 of 120 seeds. Growth now notes its roster.

The tests are in `testing/trial/tests/groups/successors.rs`. The four that expect a demand fail under the old rule.

**The trial** then played 18,000 new seeds with groups, 720,000 to 723,999 and 740,000 to 753,999. None lost a message or gave a wrong answer. Eleven raised that needless demand, and one showed a deposed leader's old stop.
Those twelve pass only since [its checker expects both](../changed-tests/commits-and-handovers.md). The others were not played again.

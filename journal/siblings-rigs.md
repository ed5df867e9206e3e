# What the stream simulator has tried

| Tried | Result |
|---|---|
| The last-copy check in both storms | Holds. It needs the sender's ring as a copy of what is unsaved. |
| Any minority of both groups with a dead, hung or full disk or a dead anchor, also restarted beside it | The stream goes on. Memory is not checked, since its bounds lie far above what a seed writes. Nor are paths, which the endpoint judges. |
| Most of a sender group's folders mistaken, with unsaved messages | They are named and given up without a stop, as for a lost site. A single sender has its ring. |
| Both ends on another stream's folders, under the same keys | They carry that stream, as the rule for anchors says. The mishaps leave this out. |
| An overrule between the sync of a stop and its showing | It covered that stop, until [orders named theirs](bugs/overrule-covers-a-stop-that-was-never-shown.md). |
| A start among read errors that then pass | What it could not read takes a restart, as the manual says. A member refuses to start. |
| A handshake with a blank receiver group that is broken off, and both ends restart | One seed stopped as `Unvouched`, since the labels are compared with a generation that was never confirmed. No story repeats it. |

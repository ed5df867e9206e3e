# Steps of the manual failed at the way back, and could wipe the live senders

**Found by** an independent test of the manual.

| Steps | How it showed | Fix |
|---|---|---|
| Finding the way back | The operator's certificate had every mark refused, and `scree confirm` refused a mark with its fencing token. | Whole commands, and the words of the refusals that count. The status says to leave out the token. |
| Go back | After a drill and then a lost site, `old.ini` listed the live senders, so step 1 would stop them and delete their keys. | The step makes its list from Tarrow's addresses. |
| Leave | Repeating step 2 overwrote the old lists. | Step 1 keeps them. |
| Messages set aside | A failed salvage left the operator's key on the machine. | Taking it back is a step of its own. |
| Expiry, and a stolen key | Nothing spoke of earlier certificates, the site's TLS key or the streams' secrets. | They are named. |

**Test.** `tests/test_runbooks.py` plays the numbered steps. No story plays the two commands of the way back, or a return after a lost site.

**Cost.** None.

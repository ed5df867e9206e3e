# A producer that waits for each message cannot resume after pruning (open)

**Found by** an independent test of the producers.

## How it showed

A producer had saved 15 messages, and stored its bookmark at 10. After the sender had pruned them, each restart resent message 11, waited,
and was refused with `UNVERIFIABLE`.

## Cause

The stream keeps a producer's checksum only at its last message. To verify an earlier one takes the messages between.

## Fix

None was built. Calling message 11 saved without a comparison could be false, and a checksum for each message is the log over again. The
sender could fetch them from the receiver, which helps until that has pruned too. A producer that resends all it had sent before it waits goes on.

## Test

`tests/open_bugs/producers/bookmark-resume-fails-after-pruning.py` is expected to fail.

## Cost

None.

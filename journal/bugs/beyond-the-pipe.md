# Lines that `scree read` cannot take back

**Found by** independent tests of the clients. They had been filed as limits, and are wrong answers all the same. **Open.**

## How it shows

- A command goes stale in the pipe behind a filter, and still says that it is fresh.
- A line stays in the pipe if the read and its guard are killed or stopped together.
- A take-back takes an equal line that another program has written to the same pipe.

## Cause

A pipe's writer learns only how many bytes it holds. It cannot see who has read a line, what became of it, or who else has written.

## What was weighed

| Option | Against it |
|---|---|
| Take lines back only under `--exec`, and give others only as `--json` | One producer's deadline would end every plain pipeline, and `"stale": false` goes stale in a pipe too. A filter under `--exec` is the same as before. |
| Never take back, and write only to an empty pipe | The line that waits for a slow program then expires with no fault at all, which is [the bug](lines-go-stale-in-a-pipe.md) that take-backs mend. |
| A third process | It moves the second case to three kills. |

What could be mended is: leases no longer depend on a foreign pipe, since [`--exclusive` needs `--exec`](../the-ledger.md), and a guard that dies alone [ends the read](read-without-its-guard.md).
Only the program can check a deadline at the moment of its act, and `--json` gives it that.

## Test

The three tests that are marked `BEYOND_THE_PIPE` in `tests/test_leases.py` are expected to fail.

# A plain pipeline ends its own read (open)

- **Found by** an independent test of the clients.
- **How it showed.** An exclusive pipeline died with its last mark unconfirmed, and a plain one went on from that mark. Its `scree read` was refused, and without `pipefail` the pipeline exited with 0.
- **Cause.** The opening mark has the dead reader's token, so confirming it renews that lease. A lease bars shared reads. It is a race.
- **Fix.** None was built. `scree confirm` cannot tell that mark from the first of a live exclusive reader, which needs its token.
- **Test.** `tests/open_bugs/clients/plain-pipeline-ends-its-own-read.py` is expected to fail.

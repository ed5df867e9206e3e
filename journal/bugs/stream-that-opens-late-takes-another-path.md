# A stream that opened late took another path

**Found by** independent tests of the record and of the reports.

**How it showed.** `main` never caught up after its disk had failed at the start. A try that ran out of threads kept its own lock for ever. By reading, a stream with folders of its own never opened while `main`'s anchor could not be found.

**Cause.** The mesh passes on only changes of the far status, and a closed stream had missed the last. Steps that could fail came after the first thread.

**Fix.** A slot keeps the last status, under the lock that admits the stream. All that a disk can make fail, Kafka's files included, comes before the first thread, and a later failure ends the process. Each try looks for its anchor anew.

**Test.** `several_streams/opening.rs`. Nothing in the suite takes threads away, which needs another user.

**Cost.** A stream whose Kafka file is unreadable reads its log again at each try.

# A stream's secret could be open to all users

**Found by** an independent reading of the code.

**Cause.** A `.stream` file has the key that marks the stream's statuses. It was written with mode 600, but nothing checked a copy's.

**Fix.** It is judged like any other secret key: the stream does not open, and `scree check` fails.

**Test.** `nor_does_one_whose_file_others_can_read_and_which_therefore_stays_closed` in `crates/scree/tests/plain/several_streams/isolation.rs`.

**Cost.** A site that had left the file open must run `chmod 600` before it upgrades.

# T1: some tests fail when many more run at once than there are cores

**Open.** **Found by** repeated runs of the tests on busy cores.

**How it showed.** With `--test-threads 32` on five to seven cores that had other work, 4 of 9 runs of the `plain` tests of `crates/scree` failed in these ways. With one test for each core, which is cargo's way, none did.

- Most were the tests that keep a `Load` going, which "gave up waiting until the stream flows".
- The `mob` tests waited in vain three times. Once the relay among 30 peaked at 17.1 MiB, where 16 are allowed and 13 to 14 are usual.
- The drill `cut-off` failed twice, on about one core: its sender was not well again in 90 s.

None showed a lost message or a wrong answer.

**Cause.** A `Load` and a drill offer a fixed rate, and a mesh without the CPU for it falls ever further behind. Whether it then carries all that its share would allow was not measured.
The mob's relay holds the stream's packets while the next relay stands still. Pausing that one for up to 1 s at a time left the peak under 15 MiB, and 3 s took it to 16.5.

**Fix.** None, since only a lower rate or a longer wait would pass. Running the mob apart was tried and dropped: the `Load` tests still took over a minute.

**Test.** None is marked, since the failure depends on the machine.

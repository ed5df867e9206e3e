# The IEC 104 example's first call hung now and then

**Found** by an independent reader of the manual, once in nine runs.

**Cause.** It is in c104 2.2, and needs no tunnel. On busy cores the example hung in 4 of 60 runs without a tunnel, and in 3 of 60 with one. c104's log then ends at `OPEN_MUTED`: it has
connected, and never sends its start of the transfer.

**Fix.** The example starts the transfer and the interrogation itself. None of 300 runs then hung so. In 3 of them, all without a tunnel, c104 overlooked an answer that came before it had begun to wait, and sat in its wait for that command.

**Test.** `test_the_guides_example_works` plays the page's programs, and could fail for this reason.

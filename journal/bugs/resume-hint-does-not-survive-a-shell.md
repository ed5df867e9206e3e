# The hint to resume did not survive a shell

**Found** by an independent test of the clients. With a `$` in `--label`, the printed `--resume NAME` named another producer, and all commands were sent twice. With a blank or an empty label it was refused.

**Cause.** The name was printed unquoted, and an empty label makes a name that begins with a hyphen.

**Fix.** The hint is quoted, and `--resume` takes such a name.

**Test.** `test_the_hint_to_resume_survives_a_shell`.

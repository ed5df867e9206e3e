# A tunnel reset connections that shared a narrow line

**Found** by an independent test of the connectors. Twenty connections that wrote at once on 20 Mbit/s were all reset, and so was a quiet one. So were 60 on 1 Mbit/s.

**Cause.** Each connection had a window of its own, with a floor, which did not shrink in a pause.

**Fix.** [One budget](../tunnels.md#the-budget) for all. Nobody is reset in either case now, and the quiet connection's round trip took at most 0.8 and 1.3 s.

**Cost.** A transfer that follows a pause starts from 16 KiB again.

**Tests.** `test_many_writers_on_a_narrow_line_are_pushed_back_and_a_command_passes_them`, and the model in `budget.rs`.

# Tests that were changed when a replaced group began to demand bookmarks

| old | why | successor |
|---|---|---|
| `the_far_end_remembers_the_roster_through_a_restart_and_refuses_an_earlier_one` | It replaces all of a sender's members, and its producers give no bookmarks. | the same, which also requires that they are refused until an operator waives that |
| the groups' nemesis, which took any refusal of plain clients without an overrule for a false alarm | The same. | It allows that at the sender once one of its members has been replaced, and waives it. `the_successor_of_one_member_demands_none` covers the plain case. |
| the digest of `stream` in the fuzzer's `formats.rs` | A grant has one more byte. Version 10 has not been released. | the new digest |

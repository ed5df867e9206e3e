# G7: a dropper that hinted at a stall first was never found (open in a siege)

**How it showed.** `churn+volley` lost 1 packet in 2,000 for two minutes. It had no strikes at all, was never named, and stayed on the busiest route.

**Cause.** The hint counted as the link's failure. The loss of the same packet then counted as a repeat of that, and a repeat brings no blame.

**Fix.** Data that is lost over a link that works is a repeat only of other lost data. A link works if its giver says so, or if it has carried a later packet. This holds however much else is lost.
Blaming every loss after a hint was tried too: where links flap it gave strikes to every relay in use.

A dropper that feigns a whole outage for each loss does just what an honest relay does whose link flaps, so nobody can name it. Its link is priced for the outages, like any other.

**Test.** `a_dropper_of_one_in_2000_is_avoided_although_it_hints_at_a_stall_before_each_loss` in `crates/sim/tests/corridors.rs`. A test in `attacks.rs` demanded that the hint works,
at a loss of 1 in 25. It now demands that it does not.

**Cost.** None measured. In a flapping mesh of 60 with 30 corrupt, as many honest relays were avoided as before.

**Attacked.** Inside a siege the bug is **still open.** With 90 and 600 relays and flapping links, every busy relay is *avoided* nearly all the time, even one that loses nothing. So the name does not tell the dropper from an honest relay,
and it stays in use as much. On 96a3072 honest relays were avoided too. `a_hinting_dropper_of_one_in_2000_is_told_from_an_honest_relay_in_a_siege` in `corridors.rs` is expected to fail.

# N2: a term that began under a wrong clock came back at every start

**Found by** the check of the promises.

**How it showed.** A relay was convicted while the sender's clock was ten years ahead. After the clock was put right, each restart of the sender excluded the healed relay
again, and a new offence got no new term.

**Cause.** A term whose start lay in the future counted as wholly unserved, until that date.

**Fix.** A term is over if the clock has been set back by more than its length. The list still shows the times as the clock gave them.

**Test.** `a_term_that_began_while_the_clock_was_years_ahead_ends`, in `crates/mesh/tests/evidence.rs`.

**Cost.** After such a step a restart ends that term early, and the relay has to be convicted again.

**Attacked.** By reading only. Nothing was found.

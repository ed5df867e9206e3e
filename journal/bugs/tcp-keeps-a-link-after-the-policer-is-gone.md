# TCP kept a lossy link after the policer was gone

**Found by** an independent test of the links' fixes. They have made it much likelier.

**How it shows.** A link moves to TCP because UDP is throttled. The throttling ends. At 10% loss the link then carries 13 to 37 of 150 messages a second, and tries no UDP, in 7 of 8 runs, against 1 of 6 at cdcd9d7f.

**Cause.** TCP was compared with what QUIC had done under the policer, for a stay of up to 1,024 periods. Judging the answers anew would not have helped: a fifth of the stream is still far more than the policer let through.

**Fix.** The dialler reads from the kernel whether TCP resends, or has a backlog (`select/toil.rs`). With neither, QUIC could add nothing, and the stay goes on. Otherwise it ends after 96 periods,
or after 16 if the trouble is new. In four runs of four the link then carried all of 150 messages a second.

A quiet link that loses 40% was suspected of being held on TCP. In four runs of 140 s on real processes it had no more than a trial of seconds there, and then carried all of 100 messages a second.

**Cost.** Under a lasting policer, a TCP that is full or lossy makes way for a few seconds of QUIC in every hundred. Trouble on the way back alone is not seen, and is left to the whole stay.

**Test.** `a_link_whose_policer_has_gone_soon_leaves_a_tcp_that_has_trouble` in `select/fallback.rs`.

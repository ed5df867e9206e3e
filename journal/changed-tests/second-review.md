# A review of the tests that changed since c790ce3

By somebody who wrote none of them, from the diffs of all tests, rigs and planted bugs. The planted bugs were read and not run.

**In short.** No check for a lost, repeated or wrong message became looser, but for one rule in one story. The checks of progress did. Most now run on a kinder model,
which hid a regression that is mended here and two smaller failures that are not. One failing test was given other seeds.

## Weaker

| test or rig | change | verdict |
|---|---|---|
| the simulator's quick model | It has no window and no TCP, dials in one round trip, and knows each link's loss at once | Kinder than before, and than the product. See [below](#what-the-quick-model-hid) |
| `changes_of_membership_elsewhere_do_not_cost_the_layer_its_path` | Seed 1 failed among scapegoats, and gave way to 2 and 3 | **Against the rule.** The failure is disclosed, and seed 1 still runs as an expected failure, but the system was not mended |
| `a_long_link_that_loses_a_fifth_is_used` | An expected failure on 40 seeds became a pass on 8 | **Not mended.** Over the real transports the ninth seed still just misses the share |
| `links_of_32_kbit_s_are_used_over_the_real_transports` | A new expected failure | A regression of the default, which the README names. Its twin on the model still passes |
| `a_full_line_that_is_wide_is_not_overrun` | Its successor has one connection, not four | Both bounds are back since this review. Nothing holds several connections on one line to them |
| `parity_mends_nine_full_groups_in_ten...`, `all_extra_checks_mend...` | Deleted | The code and the choice of checks are tested apart. Together they are tested up to a loss of a tenth, not a fifth |
| the fuzzer's `parity` | Its corpus is of the old format | Its replay no longer aims at anything |
| `rented_machines_stall_and_pay_for_each_datagram` | Its bound was turned round | That follows the product. The price of a lone datagram has no test now |
| `jammers_load_the_honest_links...` | It counts payload, since all bytes went beyond its bound | A little looser: what a jammer makes an honest relay send besides payload is not bounded there |
| `unanswered_dials_back_off` | A neighbour that was quick gets 13 dials in 4 s, not 7 | It follows the product |

## `nor_should_it_before`

It was an expected failure: two replaced machines run on, the third loses its disk and has the old roster, and the three must not elect.

- Its start, a roster that is in no config, is now refused, and `a_newcomer_counts_only_for_members_whose_config_has_it` shows that. The daemon has its own test of it.
- The same state still comes about if a config is put back. The successor **asserts that they elect**, and switches off the checker's rule that a current member has all that was committed, for those three machines.
- No protocol could pass the old assertion there, since the three cannot be told from a group that was never changed. So the test was wrong. The successor accepts a batch first and demands that it survives, which the old one never did.
- Safety then rests on the far end's knowing the later roster. Replacing two at once takes a cold election, which tells it. The model lets a config go back only in that case. So I also ran it with one machine replaced,
  a far end that has not heard, and three disks lost with their configs. It holds in 259,217 states. The same for two replacements in a row did not end in 100 s.

## As strict

| test or rig | why |
|---|---|
| `a_path_of_200_relays_is_used_over_the_real_transports` | It had been cut from 200 s to 50. It is whole again, under `--ignored`, and passed with 77% and a gap of 19 s |
| `feigned_loss_buys_few_copies` | It could end in its first round. It now calls again, and checks each round |
| `sinkholes_hold_the_stream_up_only_briefly...` | Four seeds ask more than one. The cheaper `VERIFY` is 85% of the old, as [measured](../shared-signatures.md#which-ed25519) |
| the attacks `forge`, `cook`, `alibi` and `volley`; the fuzzer's relay | They follow the new frames, and gain an excuse, a lie and three assertions. `volley` picks by signature, which is nearly by block |
| `the_far_ends_data_is_no_news_once_it_is_old` | Larger items only fill the hoard |
| the trial's `has_intact_registers` | It is looser, but only decides when the next damage may come |
| the trial's guests, its model's sender, its longest status | They follow the product, with the same properties |
| the groups' nemeses, `dead_batches_in_a_backup...`, the simulator's producers | Harsher, or with more assertions. A roster that only a process has heard of now comes from a peer |
| the lab's excuse for forgotten messages | For a lone sender it is as before. A group gets it only when a majority has lost its disks |
| `a_group_that_waits_says_for_whom...` | A follower no longer warns of one copy. The rest is asserted, and without waiting |
| the groups' "false alarm" for a refusal of plain calls | It is excused at a sender that has had any machine replaced, though only a majority calls for it. `the_successor_of_one_member_demands_none` covers the difference |
| `nor_does_it_show_that_batch_before_it_has_met_the_sender` | The expected failure's own story, with two more assertions |
| the quota, the torrent, `no_certificate_takes_all_calls`, the alerts' series, digests and versions | They follow the product, and keep their assertions |

## What the quick model hid

I ran 15 cases of narrow, long and lossy links over the real transports. One that passes on the model failed: `a_long_path_with_a_link_that_flaps_is_used`.

| | share of the path, by seed |
|---|---|
| c790ce3 | 50, 51, 51% |
| the quick model; `--links tcp` | 50%; 48% |
| starting on QUIC | 9, 38, 20, 10, 10, 27% |
| **and a first cut is measured from what the link has delivered** | 48, 46, 50, 48, 43, 46% |

QUIC calls it an outage only when all of about three round trips is lost, which is 2.5 s there. Shorter ones passed for a full line. The window was then cut to what that one round had delivered,
from 2.9 MB to 14 KB in one case, and the next outage came before it had grown back. Now only a second setback in a row cuts that deep, on links with a round trip of over 100 ms.
A link that is shorter, or has proved nothing, is cut as before. The case now also runs over the real transports.

I then ran 36 cases, 25 of them new, with all of `refills.rs` and nearly all of `turns.rs`. Two more fail only over the real transports, both on a link that narrows to 1 Mbit/s. **They are not mended.**

| case | over QUIC | bound |
|---|---|---|
| `live_messages_pass_a_backfill_on_a_link_that_narrows` | a wait of 5.0 to 6.1 s in three builds. It now has an expected failure | 5 s |
| `a_link_that_narrows_under_the_scheduled_mode_is_soon_used_again` | 1 of 180 saved in 9 s. An earlier build passed | 100 |

Both passed with `--links tcp` in that earlier build. I guessed that my mend was the cause, which at first applied to all links. They fail just the same where it does not apply.
`gangs.rs`, most of `lines.rs` and the simulator's other files were not run over the real transports.

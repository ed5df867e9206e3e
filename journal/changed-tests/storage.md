# Tests that parity and unproven files have changed

| test | change | reason |
|---|---|---|
| All stories in `trial/tests/recovery`, the trial's seeds below 2^32, and two stories of groups (`a_follower_finds_and_mends_rot...`, `what_only_a_follower_has...`) | They run with `parity = false`, and are otherwise as they were | Their files are so small that parity is a whole copy. It mended the damage that 24 of them wait for, or made room on their full disks. `recovery/parity.rs`, `seeds_with_parity_pass` and the other stories of groups run with it |
| `rot_in_the_only_copy_that_is_kept_is_a_loss...`, the two that call `harm_a_file_and_lose_the_other_copy`, the drills `rot-in-both-copies`, `rot-in-the-only-copy` and `loss-below-the-sender`, `test_a_search_passes_lost_records...`, `a_backup_that_is_damaged...`, and the one with `DECAY` in `test_handovers.py` | They run with `parity = false`, or remove its files | They are about what follows damage that the folder cannot mend |
| The drills `bit-rot` and `bad-sectors` | They wait for a backfill or a mended file | Both then still destroy the other end's disk, and read everything |
| `a_file_that_rots_after_the_scan_has_passed_is_no_copy` | Replaced by `rot_that_no_scan_has_found_loses_nothing_with_the_other_ends_disk` | It was expected to fail, and demanded a warning. The new one loses the other disk, and demands every message |
| `a_last_copy_between_two_gaps_is_served` | It demands that the copy is never called lost, and is served after `vouch`, also after a restart | It was expected to fail. Serving it unasked is the wrong answer of the next row |
| `old_files_of_an_abandoned_history_are_not_served...` | No longer expected to fail. It also demands the refusal, and the loss once the files are removed | |
| `a_last_copy_between_two_gaps_waits_for_the_hash_chain` | The refusal meanwhile is "unproven", and no longer "lost" | |
| `old_files_before_gaps...` and `a_proven_file_ends_the_trust...` | They demand a refusal, vouch, and then demand the same messages | The trust is deleted |
| The four that demanded that some old file is "not taken on trust" | They demand that `vouch` refuses it, with the reason, and that it is not served. Its positions are unproven, and no longer lost | The checks now guard the command |
| The script `upgrade-hides-intact-messages-before-a-gap` | Ported as `old_files_before_a_gap_are_unproven_until_an_operator_vouches_for_them`, on the stored folders of 96a3072 | It demanded those messages without any order |
| The script `allow-behind-hangs-at-hole` | Its port, `a_read_that_may_be_behind_does_not_wait_for_ever_at_damage`, runs with `parity = false` | The script demands an error at one rotten byte, and now gets all 3,000 lines |
| The trial's reader that `bears_losses` | It bears a refusal as unproven too | Those positions were called lost |
| The planted bug `upgrade-hides-old-files` | It has hidden files called lost in the new code | Its lines are gone |

**Checked by an independent test.** The stories are as strict, and those of unproven files demand more. The drill `bit-rot` no longer had to reach a backfill, so it now
also plays each end without its parity files. `bad-sectors` demands the same outcome as before, by either way. Most stories no longer run with the default settings.

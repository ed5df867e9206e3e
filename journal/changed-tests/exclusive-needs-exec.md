# Tests that changed when `--exclusive` began to need `--exec`

The reason for all is [the ledger](../the-ledger.md). None had failed. A second reader found the others as strict.

| Test | Change |
|---|---|
| All in `test_pipelines.py` and `test_handovers.py` that read an exclusive pipe | They read the input of a `Puppet` under `--exec`, and answer with marks where they ran `scree confirm` or nothing. The demands are the same. |
| `test_a_holder_whose_reads_die_lets_the_standby_take_over` | The command's program answers its line first, so the standby begins at 2. With the line in hand, the lease must now be kept, which `test_leases.py` demands. |
| `test_a_standby_takes_over_from_a_pipeline_whose_program_is_frozen` | Ported, with a second case in which no further message waits. |
| `test_nor_has_it_after_one_long_message` | It is a case of the test before it. |
| `test_nor_does_a_pipeline`, and the pipeline's case of `test_a_restart_of_the_receiver_gives_a_lone_gateway_no_line_twice` | Removed. Their twins under `--exec` stay. |
| `test_and_fails_if_its_program_would_begin_only_after_the_exit` | Replaced by a test that every exclusive read without `--exec` is refused before it takes the lease. |
| `test_and_from_one_that_is_frozen_behind_a_socket`, `test_a_read_ends_with_its_program_even_on_an_idle_stream` | They pace their pipe with `--max-age`. |
| `test_an_opening_mark_passes_just_if_the_next_lease_began_after_it` | The next holder confirms its own `--after`, so the refused case leaves 1 confirmed and not 0. |
| `gateways.rs` | Its gateway is a recorder under `--exec`. After a restart or a failover the test answers the line in hand, since further ones wait for that. So after the planned move the standby begins at 3, the first that is unconfirmed. A second reader found that this no longer showed that the confirmation from before the move had come along, so the test now demands that of the status. |
| `gateways::confirm_takes_no_bare_position_past_a_lease` | A mark without its token is now refused too. Only a standby's pipeline needed that to pass. |
| `gateways::confirm_sends_only_the_last_of_the_lines_that_wait` | A refused mark now ends `scree confirm`, so the lines that must not be sent are such as would be refused. |
| `versions::a_rollback_of_format_5...` | Its last read runs a program that answers. |

Seven scripts of earlier bugs, and the storm's pipeline client, ran an exclusive read without `--exec`. [Their ports](../patches/scripts-under-exec.patch) pass, and a second reader found them as strict,
except that `scree-confirm-drops-lines-after-a-handover.py` now checks the confirmations of `--exec`. `standby-pipeline-loses-its-confirm.py` is retired, since its trigger is refused.

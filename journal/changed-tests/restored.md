# Tests that were made kinder after a failure, and are restored

| test | what it demands again | result |
|---|---|---|
| `nor_should_it_before`, now `nor_should_it_if_a_config_goes_back_too` | A retired roster elects nobody | Expected to fail, since [no protocol can pass it](second-review.md#nor_should_it_before). Its successor stays |
| The three beside W2 in `recovery/mixtures.rs` | An earlier version's last copy is served | They pass, [after a fix](../bugs/unproven-last-copy-is-called-lost.md). `a_last_copy_between_two_gaps_waits...` has what they had demanded meanwhile |
| The trial's check of `unsaved_lost` and of demands for marks | An overrule excuses them only until both ends are whole again. After that, only the positions that it had named | The fixed seeds pass, and so do 1,000 from 880,000 |
| The drill `cut-off`, as `cut-off-at-full-load` | The sender becomes well under the full load | 5 of 5 on a busy machine, three of them on two cores |
| `test_nodes_keep_to_their_machines...`, as `test_so_it_does_where_each_packet_takes_a_millisecond` | The mesh becomes healthy at 1 ms a packet | 8 of 8, beside other work on the same cores. It once failed on crowded cores, and nobody has traced what changed that |
| The two mobs within 32 MiB | The true peak, program and all | Under 20 MiB |

The drill and the test of the kernel's network depend on the machine's speed, so CI plays only their kinder forms. Set `SCREE_FREE_CORES` for the test.

**Not restored:** the mob within 16 MiB still charges a debug program 10 MiB. Its true peak was 16,276 of 16,384 KiB in one run, and [has been 17,836](../bugs/t1-mob-memory.md), by the state of the kernel's cache of files.
So it would neither pass nor fail reliably. A release build counts the true peak.

A second reader found these as strict as the table says, from the changes alone. The trial's row holds only for single ends: in the storm of groups, one overrule still excuses demands for marks for good, and one lost site `unsaved_lost`.

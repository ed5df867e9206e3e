# Three expected failures of recovery

| test | it demanded | it now demands |
|---|---|---|
| `a_standby_goes_on_from_a_backup_with_a_gap...` | that the sender goes on by itself, without three accepted messages | the stop. With the file put back all three are saved, and an overrule keeps what precedes the gap and names the rest. The old demand [was a silent loss](../bugs/s4-backup-with-a-gap.md) |
| `a_backup_over_a_long_log_takes_no_more_memory_although...` | a start that holds no more than the window | a start that is refused, with a window of bytes that the log exceeds, and that both remedies work. This is **less** than a start that succeeds, for which [nothing sound was found](../bugs/s4-restore-over-a-long-log.md) |
| `nor_does_that_of_one_with_a_copy_of_the_anchor` | no stop in the status after 3 s | the same after 1 s, readers that are served at every step, and the same for another stream's folder |

A second reader found the first and the third as strict or stricter. The second demands less, so its refusal stays among the known issues.

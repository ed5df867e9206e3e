# Tests that were changed for groups in the stream

| old | why | successor |
|---|---|---|
| the digest of `stream` in `each_version_is_written_as_it_always_was` | Statuses gained a group's introduction and its incarnation. Version 10 has not been released. | the same, with samples that have both |
| the trial's bound of 512 bytes on a status | The port's own became 544. The longest status has 543. | the same assertion, with the port's bound |
| `has_intact_registers` in the trial's operator | A crash before the truncation leaves bytes behind one copy's checksum, which nothing reads or mends. The operator then waited for ever. | It compares length, value and checksum. So it goes on to harm the other end sooner |
| planted `clone-fights-back`, `early-receipt`, `forgotten-looks-new`, `missing-fence`, `unanchored-receipt` | Their lines have moved. | the same bugs |
| `planted/check.sh` | It takes `--groups`, and goes on after a bug that is not caught. | Without that option it still demands a failing seed for each |
| `the_segments_of_another_stream_count_for_nothing_under_the_leaders_snapshot` | It raced a refill against the member's joining. | the same assertions, with refills dropped until the first |
| `nor_should_it_show_that_batch_before_it_has_met_the_sender`, expected to fail | W16 is mended. | `nor_does_it_show_that_batch...`, which also restarts the site again |

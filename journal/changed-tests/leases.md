# Tests that changed with stored lease holders

| Test | Change | Why |
|---|---|---|
| `crates/api/tests/late_token.rs`, and its Python twin in `tests/test_control_room.py` | Replaced by `test_a_displaced_readers_confirmation_fails_and_it_gets_the_message_again` and `test_only_the_last_holder_keeps_its_place_through_a_restart` | Their mock took any token on trust, and the client had to wait. The real receiver now knows the holder, and the new tests check there that a displaced reader stays inactive after a restart. |
| `gateways::a_standby_repeats_nothing_when_the_holder_is_lost_with_all_disks_of_a_group` | It first expects a refusal and resets the name. The standby must still begin at 2. | Confirmations may have gone with the disks. |
| `tests/scripted.py` | Its sound reply names the end, as a receiver does. | An end needs its position. |
| `groups::a_lone_end_that_has_heard_of_its_group_and_is_behind_draws_no_clients` | Before the growth it expects `UNKNOWN` in place of `SERVING`. | No receiver has admitted that sender. |
| `reading::a_confirmation_that_the_receiver_has_forgotten_is_repeated` | It removes the anchor's record too. | The loss of the data folder alone no longer makes the receiver forget. |
| `status::a_failure_of_work_that_the_stream_does_not_wait_for_is_a_warning` | The failing work is putting back a removed file. | A confirmation that cannot be written no longer succeeds. |
| The witness's gateways | They give `done_through`, and reset their name after a lost site. The judge is unchanged. | That is what the manual asks now. |

## Second reading

Each row was compared with its earlier form. Six are as strict. The last was kinder: the witness's gateways reset their name at any such
refusal, which would have hidden one after a mere restart or a lost disk. They now do so only once a drill has restored the whole site.

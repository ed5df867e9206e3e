# Tests that changed with stored lease holders

| Test | Change | Why |
|---|---|---|
| `crates/api/tests/late_token.rs`, and its Python twin in `tests/test_control_room.py` | Replaced by `test_a_displaced_readers_confirmation_fails_and_it_gets_the_message_again` and `test_only_the_last_holder_keeps_its_place_through_a_restart` | Their mock took any token on trust, and the client had to wait. The real receiver now knows the holder, and the new tests check there that a displaced reader stays inactive after a restart. |
| `gateways::a_standby_repeats_nothing_when_the_holder_is_lost_with_all_disks_of_a_group` | It first expects a refusal and resets the name. The standby must still begin at 2. | Confirmations may have gone with the disks. |
| `tests/scripted.py` | Its sound reply names the end, as a receiver does. | An end needs its position. |

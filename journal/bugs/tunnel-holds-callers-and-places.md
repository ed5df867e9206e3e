# A tunnel held callers and places that it could not serve

**Found** by independent tests of the connectors.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| A tunnel that started in an outage held its callers for as long. | It listened before it was ready. | It binds at once, and listens when ready. A caller that is not opened in time is reset. | `test_a_tunnel_that_starts_in_an_outage_holds_no_caller` |
| A vanished program kept its place for a quarter of an hour. | Keepalives stop while bytes are unacknowledged. | Repeats that go unanswered for the limit reset it. A closed window is answered, so slow readers stay. | `test_a_vanished_program_gives_up_its_place` |
| A silent first address hid the second. | One timeout covered all. | It uses the client's dialler, and tries the last good address first. | `test_a_silent_address_of_the_target_does_not_hide_the_next` |

# Suspicions about the clients that held

All were judged by reading the code, unless a test is named.

| suspicion | result |
|---|---|
| Any token wins after a restart | The holder is stored. `test_only_the_last_holder_keeps_its_place_through_a_restart` passes. |
| A plain client overlaps with a new leader's holder (K83) | A new leader presumes that a lease runs, and waits it out. The [storms](storms-at-the-plant.md) check each grant. |
| `scree read` prints on after its lease | It looks at the lease after each 4 KiB. The token fences what is in the pipe. |
| A fenced confirmation gets a new token, or succeeds unsent | Both libraries send it, with the token under which the position came. |
| A confirmation is answered from memory (K8) | It waits for the sync. `test_a_confirmation_outlasts_the_data_folder...` passes. |
| `skip_through` leaves the rollback check at the old position | A read from the confirmation is built anew, and after a rollback the name is refused. |
| A false end of the stream (K10) | Both libraries demand the named end, and compare its position. |
| Clients hang behind a proxy (K32) | Short calls have deadlines, and long ones end after a silence. |
| gRPC health shuts readers out at a full disk | It asks only whether the endpoint runs. |
| `scree confirm` takes a last line that is cut short | A cut position is lower, and a cut digest or token is refused. |
| UTF-16 without a mark or CR (K11) | It is refused. `no_half_of_utf16_is_sent` passes. |

## Still so

- A call without a bookmark has pruned repeats skipped by their numbers alone.
- A killed `scree read` can leave half a line in a file, and a line can go stale in a pipe (K12). A forked child needs grpcio 1.82 (K37).
- A shared named read that begins while the lease has lapsed is not ended when the holder renews it. It cannot confirm.

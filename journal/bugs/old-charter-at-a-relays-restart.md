# A relay that restarted took an old charter

**Found by** the review of 96a3072.

## How it showed

It was read in the code, and then tried: with its earlier charter put back, a restarted relay ran under it, and so trusted keys that had been retired since.

## Cause

A relay wrote nothing, so it remembered no serial across a restart.

## Fix

A relay notes each serial as an endpoint does, at a start and at a reload, and both the start and `scree check` refuse an older one (`membership/serials.rs`). Its unit gives it a state folder, apart from
the charter's, so putting `/etc/scree` back leaves the notes alone. Whoever can remove the notes too can also replace the root key, and has a corrupt relay.

## Test

`a_relay_that_restarts_refuses_an_old_charter` in `crates/scree/tests/plain/membership.rs`. It was expected to fail before.

## Cost

One empty file and one sync for each charter. A relay with an old charter is down until it gets the new one. Under the earlier unit it cannot write: it warns, and runs as before.

**Attacked.** A real relay refused the old charter at a reload, in `scree check` and at a start from three working folders. Its unit was not run. An endpoint kept its notes only with its data, so on an empty disk it took an old charter.
It now keeps them in its anchor too (`an_endpoint_that_has_lost_its_data_refuses_an_old_charter`, which failed before).

**Attacked.** At 3642f34 each real endpoint refused the old charter, in `scree check` and at its start, and went on with the new one. That was on an empty folder after a reload, a restart, an overrule or a new anchor, on a backup, and without its anchor.
One gap was left: if the anchor's files were removed while the endpoint ran, it wrote the anchor anew without this note. If the data went too before the next start or reload, it took the old charter (once at each end).
The probe of the disks now puts the notes back, within 2 s (`an_anchor_that_is_removed_under_a_running_endpoint...`, which failed before). That lists both folders each time.

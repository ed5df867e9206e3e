# The unit kept all streams down for one disk

**Found** by an independent test of the keys and the deployment, in five ways. A dead disk of `main`, or of a further stream, failed the start of all. A late disk left the unit down for good.
A new disk stayed hidden under the dead one. A data folder in `/srv` was read-only.

**Cause.** `ProtectSystem=strict` needs each folder named, and systemd requires, inspects and binds what is named.

**Fix.** The unit names no folder of data, and has `ProtectSystem=full`. Naming a parent would only have moved the fault to whoever mounts a disk there. A command that may fail or hang makes the
usual folders. systemd no longer waits for a mount, so the endpoint does: an unused folder beneath a disk that `/etc/fstab` or a mount unit has, and that is not mounted, counts as a failed disk.

**Cost.** An endpoint may write wherever its user may, which includes the data of another node on its machine. The unit no longer mounts a disk that has `noauto`. An old drop-in with `ReadWritePaths` must be deleted by hand.

**Tests.** `test_a_dead_disk_keeps_no_other_stream_from_starting`, `test_a_late_disk_is_waited_for_and_nothing_is_begun_beneath_it`,
`test_a_new_disk_is_taken_up_in_the_place_of_a_dead_one`, `test_an_endpoints_unit_has_systemd_touch_no_disk_of_data`.

**Attacked** by an independent test, which found two things that the old unit had done. It had mounted a disk with `noauto`, so the new one now wants the mounts of its usual folders.
And it had waited for a disk whose table only root may read, or that is named through a link, so the endpoint now also reads the units that systemd has generated. Each has a test in `tests/test_units.py`.
A site that keeps the `ReadWritePaths` drop-in of 0.6.0 keeps the bug, and only the upgrade step removes that.

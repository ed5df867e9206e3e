# `systemctl reload` sent no signal beside a dead disk

**Found** by an independent test of the keys and the deployment: a further stream's disk had failed, and a revoked producer's command was saved after the reload.

**Cause.** `kill` ran in the unit's sandbox, which systemd could not build, since the unit or its drop-in named the dead folder. `ExecReload=+` fails in the same way,
and `Type=notify-reload` needs a later systemd than Debian 12 has.

**Fix.** The unit names no disk any more. Installations still have the drop-in that the manual asked for, so the reload also goes to `scree-reloader@`, a unit without a sandbox, which signals the process.

**Cost.** A third unit, whose two commands run as root. An endpoint reads its files twice for each reload. Beside a dead disk the command still exits with 1, since `scree check` fails.

**Test.** `test_a_reload_revokes_beside_a_dead_disk`, with and without the drop-in.

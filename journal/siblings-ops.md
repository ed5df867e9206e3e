# The operator's commands: what was tried, and held

Each was run once, with real processes on one machine.

| Suspicion | What was done | Result |
|---|---|---|
| A restarting member reports `group_waits` (K77) | 12 restarts of leaders and followers, after 0 to 6 s, with its status read every 10 ms | No critical finding |
| `publish --force` at the leader that it replaces reports 0 of 8 (K78) | At both ends, with all three addresses | 7 of 8, and exit 0 |
| An old roster is called another anchor (K79) | Two members were replaced, and the old three were started again | The receiver names the earlier charter |
| `scree check` passes a foreign listener, or files that only root can use (K80) | A relay's port, a data folder, and the files in one | It fails for each |
| It passes rot in an older log file (K80) | 50 bytes, at each end | It does, as the manual says |
| A clock that leaps ahead stops the stream under TLS (K82) | Three years, at the sender | A connected producer's messages are saved. New producers and `scree status` are refused as expired, until the clock is right |

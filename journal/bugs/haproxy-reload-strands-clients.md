# Clients stayed at a follower after HAProxy was reloaded

- **Found by** an independent test of the proxies.
- **How it showed.** After a reload and a handover, a running producer saved nothing more, while new clients got through.
- **Cause.** HAProxy's old process keeps its connections, and no longer checks the members. So nobody closed a connection to a member that had ceased to lead.
- **Fix.** The stock config has `hard-stop-after 1s`, so the clients reconnect through the new process.
- **Test.** `test_and_its_clients_follow_a_handover_after_a_reload` in `tests/test_groups.py`.
- **Cost.** Each reload makes all clients reconnect. A config that was copied earlier needs the line too.

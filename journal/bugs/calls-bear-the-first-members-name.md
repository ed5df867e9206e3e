# Every call to a group bore its first member's name

- **Found by** an independent test of the proxies.
- **How it showed.** One nginx served three members under three names. Once another than the first led, clients got nothing through.
- **Cause.** A client had one channel for the group. It dialled the leader, but each call's `:authority` was that of the first address.
- **Fix.** It has a channel for each member, and each call takes the leader's.
- **Test.** `test_clients_follow_the_leader_through_a_proxy_that_tells_the_members_apart_by_name` in `tests/test_groups.py`.
- **Cost.** Two idle tasks for each further member, and no further connection.

# The shipped HAProxy dropped the leader

- **Found by** an independent test of the clients and the groups.
- **How it showed.** Full disks shut out the reader that would free them, 60 pollers stopped the stream, and a planned stop took 1.6 s.
- **Cause.** `/readyz` needs a working disk and waits behind other requests. HAProxy also retried the stopped member.
- **Fix.** It asks the unqueued `/leaderz`, with `retries 0`.
- **Test.** `crates/scree/tests/plain/gateways.rs::the_token_rises_with_each_failover` checks the path. Full disks were tried only in the original case.
- **Cost.** The configuration must be replaced after the upgrade.

# A member that had lost power stayed unheard behind a gRPC proxy

- **Found by** an independent test of the proxies.
- **How it showed.** A follower lost power, booted, and later led. A running producer saved nothing in 75 s.
- **Cause.** A client asks each member once whether it leads, and waits for changes. The proxy answered the pings, and kept that call open towards a connection that no longer existed.
- **Fix.** The client makes the call anew after 5 s of silence.
- **Test.** `a_reader_finds_a_leader_that_has_booted_behind_a_proxy` in `crates/api/tests/readers.rs`.
- **Cost.** One short call from each client to each follower every 5 s.

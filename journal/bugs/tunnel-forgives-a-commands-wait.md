# A tunnel delivered a command 16 s late behind other short writes

- **Found by** an independent test of the clients.
- **How it showed.** On 500 kbit/s, 240 connections each wrote 2,000 bytes, and another then wrote a command. It arrived after 16 s, with a `--max-delay` of 5.
- **Cause.** All of the wait among the commands was forgiven, as if those writers were pushed back.
- **Fix.** That wait counts, unless the connection has written so much more that it is a transfer. A command that is too old is given up at once, and takes none of the line.
  Letting the shortest pass would have saved this one, but commands must keep their order across connections.
- **Test.** `test_a_command_behind_many_short_writes_is_not_delivered_late` in `tests/test_tunnel_waits.py`, and the one in `lineup.rs`.
- **Cost.** A burst of commands that the line cannot carry within `--max-delay` now resets the connections whose commands would be late.

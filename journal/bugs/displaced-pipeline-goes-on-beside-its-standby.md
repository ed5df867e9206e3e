# A displaced pipeline went on beside its standby

- **Found by** an independent test of the clients.
- **How it showed.** A slow gateway was cut off or paused. It carried out 32 of 60 commands from its pipe, while the standby did so too.
- **Cause.** For the sake of programs that work in batches, `scree read --exclusive` had been exempted from [the pace](lines-go-stale-in-a-pipe.md), and wrote 48 KiB at once.
- **Fix.** That exemption is undone.
- **Test.** `test_a_slow_gateway_has_no_backlog_in_its_pipe_to_carry_out_beside_its_standby` in `tests/test_pipelines.py` failed without the fix.
- **Cost.** A gateway gets single lines if each of its transactions takes over 250 ms.

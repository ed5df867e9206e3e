# A pipeline kept its lease although its program was frozen, dead or failing at each start

- **Found by** reading the code. An independent test of the clients found the last case.
- **How it showed.** The standby never took over. And a pipeline that ran three times on an idle stream said that its confirmed position was not confirmed.
- **Cause.** `scree read` renewed whatever became of the program behind it. The opening mark of `scree confirm` has the last run's token, which renewed that lease or was refused.
- **Fix.** The read ends as soon as its pipe is closed. It stands down if a line waits for a stopped process, or for 30 s, which doubles each time. A limit of 2 s for all
  would displace a healthy gateway in each slow command, and have that repeated for ever. An opening mark that is confirmed already is sent without its token.
- **Test.** `test_a_standby_takes_over_from_a_pipeline_whose_program_is_frozen` and the two after it, in `tests/test_pipelines.py`. The limit of 30 s has none, for its length.
- **Cost.** A command that takes over 30 s can be repeated by the standby, as after any takeover.

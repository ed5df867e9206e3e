# A pipeline kept its lease although its program was frozen, dead or failing at each start

- **Found by** reading the code. An independent test of the clients found the last case.
- **How it showed.** The standby never took over. And a pipeline that ran three times on an idle stream said that its confirmed position was not confirmed.
- **Cause.** `scree read` renewed whatever became of the program behind it. The opening mark of `scree confirm` has the last run's token, which renewed that lease or was refused.
- **Fix.** The read ends as soon as its pipe is closed. It stands down if a line waits for a stopped process.
  A program that hangs while it runs cannot be told from a slow one. A limit of 30 s was built and undone: it displaced a healthy program, and 39 commands were repeated.
  An opening mark that is confirmed already is sent without its token.
- **Test.** `test_a_standby_takes_over_from_a_pipeline_whose_program_is_frozen`, `test_a_read_ends_with_its_program...` and `test_an_opening_mark_that_is_confirmed_already...`, in `tests/test_pipelines.py`.
  A program that hangs is now ended by `--exec` with `--time-limit`, which its operator chooses: `test_and_from_one_whose_program_hangs_beyond_its_limit`.
- **Cost.** A look through `/proc` every 250 ms while a line waits.

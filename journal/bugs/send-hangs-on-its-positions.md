# `scree send --positions` could hang

- **Found by** an independent test of the clients, by reading.
- **How it showed.** It never gave up on a sender that had called all saved but told no positions. With its output full, it ignored SIGTERM.
- **Cause.** Its patience looked only at what was unsaved, and it printed on the thread that hears the signals.
- **Fix.** An unanswered ticket counts as a wait, and another thread prints.
- **Test.** The two tests of `send` and its positions in `tests/test_obstacles.py`.
- **Cost.** None.

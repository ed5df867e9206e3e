# A standby repeated confirmed commands

- **Found by** an independent test of the documented limits.
- **How it showed.** When holder and receiver failed together, the standby began before the last acknowledged confirmation.
- **Cause.** `Confirm` was answered from memory.
- **Fix.** It is answered once the anchor or a majority has it. Where those are lost, exclusive readers are refused. See [the design](../durable-confirmations.md).
- **Test.** `tests/test_handovers.py::test_a_confirmation_outlasts_the_data_folder_although_the_sender_never_heard_of_it`, and the next test there
- **Cost.** A sync for each confirmation, and a reset after a lost site.

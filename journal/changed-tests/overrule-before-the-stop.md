# Two tests that overruled before the stop

`test_a_reader_does_not_go_on_in_a_history_that_was_rolled_back` and `test_a_standby_is_refused_after_a_rollback_until_the_name_is_reset` gave the overrule
before either end had named a loss. Such an order [now accepts none](../bugs/spent-overrule-lets-saved-messages-go.md). Both now start the restored ends, wait for
the stop, and overrule that, as the guide says. What they demand afterwards is unchanged.

A second reader compared both with their old forms. Only the order of the steps differs, and each now also demands the stop. Neither is kinder.

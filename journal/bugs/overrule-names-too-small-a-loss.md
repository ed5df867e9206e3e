# An overrule named too small a loss

**Found** by an independent test of the operator's tools. `scree reinstate` said that it gave up the accepted messages after position 11, and gave up positions 2 to 7. The status had named those rightly.

**Cause.** The order's position is how far the logs must still go for the order to hold. A sender that returns can have parted from the stream before that.

**Fix.** The words now also name the earlier messages whose positions have gone to others. A lower position in the order was not taken, since the order would then hold for shorter logs too.

**Test.** `an_overrule_of_accepted_messages_names_those_that_were_replaced`.

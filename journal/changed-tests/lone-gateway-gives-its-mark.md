# The lone gateway gives its mark

`test_a_lone_gateway_that_gives_no_done_through_goes_on_after_two_crashes` was an expected failure that claimed to send the requests of the
library of 0.4.0. It left out `after`, which that library and that manual's recipe always send. Without it the requests are also those of a
displaced gateway, and `test_a_displaced_holder_begins_after_what_is_done_or_is_refused` demands that those be refused.

Its replacement, `...goes_on_after_crashes`, asks from the same positions and gives the marks. A reader that stores a bare position is still refused.

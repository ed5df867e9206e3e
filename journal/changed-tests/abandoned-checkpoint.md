# The story of an abandoned checkpoint

`a_checkpoint_of_an_abandoned_history_is_replaced_but_only_once_the_far_end_has_agreed`, in `testing/group-sim`, had an excused member
return while the far end was away. It demanded that the member keep its log until the far end answered, and lose it afterwards.
The second demand was [a bug](../bugs/newest-folder-is-wiped-when-it-is-put-back.md): that log is the better one, and now wins.

Two stories replace it, with the same faults and seeds:

- `an_excused_member_that_returns_before_the_far_end_has_agreed_brings_its_history_back` has the same steps and the first assertion.
  It then demands that the group go on with all of that member's history.
- `a_checkpoint_of_an_abandoned_history_is_replaced_once_the_far_end_has_agreed` lets the member return after the far end has agreed,
  and has the second assertion.

A second reader compared both with the old story. Each old assertion is kept in one of them, on the same 20 seeds, and the first
adds the demand that the better history survives. Neither is kinder.

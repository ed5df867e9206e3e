# A `main` that cannot open stops its site

**Found by** an independent test of several streams, on real processes.

**How it showed.** With both copies of `main`'s checkpoint or anchor damaged, or read errors on its volume, the endpoint did not start. Streams on
other volumes stopped with it. While the endpoint runs, a `main` that is stopped, full, hung or failing holds up no other stream.

**Cause.** `main` opens before anything is served. The site's papers and exclusions lie in its folders, and it alone chooses between twins.

**Mended.** `main` [opens as the others do](../streams-in-groups.md#a-site-without-main). The tests are `a_main_whose_log_cannot_be_opened_holds_up_no_other_stream`,
`without_mains_data_folder_or_anchor_the_others_go_on_and_main_comes_back_with_it` and `a_machine_without_main_leaves_the_site_to_one_that_has_it`.

**Mended beside it.** The error advised emptying "the data folder", which has the other streams' folders, and so the only copy of what their
senders have pruned. It now says what must stay. The test is `the_remedy_for_a_damaged_folder_spares_those_of_the_other_streams`.

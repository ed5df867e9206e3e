# A `main` that cannot open stops its site

**Found by** an independent test of several streams, on real processes.

**How it showed.** With both copies of `main`'s checkpoint or anchor damaged, or read errors on its volume, the endpoint did not start. Streams on
other volumes stopped with it. While the endpoint runs, a `main` that is stopped, full, hung or failing holds up no other stream.

**Cause.** `main` opens before anything is served. The site's papers and exclusions lie in its folders, and it alone chooses between twins.

**Open.** `a_main_whose_folder_cannot_be_opened_holds_up_no_other_stream` is expected to fail. Serving without `main` needs another stream to hear of a takeover.

**Mended beside it.** The error advised emptying "the data folder", which has the other streams' folders, and so the only copy of what their
senders have pruned. It now says what must stay. The test is `the_remedy_for_a_damaged_folder_spares_those_of_the_other_streams`.

# Tests changed for the fleet

No assertion, limit or seed was removed or loosened.

| test | change |
|---|---|
| `groups::a_published_replacement_reaches_followers_too_and_does_not_wait_for_the_successor` | its setup moved into `groups_with_an_offline_ca` |
| `paths_are_counted_by_relays_and_not_by_links` | it takes the length of what is now a list of paths |
| `tests/test_page.py` | both also look for the count of paths or a relay's report. The second heals its two relays after checking the evidence, so that the roll call gets through |
| `tests/alerts.yml` | it has the series for `ScreeFewPaths`, and expects that too |
| fuzz `gossip` | a further step signs any report, half the roll calls test links, and the corpus was found anew |

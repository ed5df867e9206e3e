# Tests that changed with the runs on a hundred machines

Both were new with [that work](../thousand-machines.md), and both passed with their rule switched off.

| old test | successor |
|---|---|
| `the_router_finds_a_lone_path_without_waking_the_mesh` | `the_router_finds_a_winding_lone_path_without_waking_the_mesh` has a path that is not a shortest one, and 7 s in place of 5. It fails without the rule |
| `where_relays_wait_for_their_cores_none_carries_the_whole_stream` | `a_busy_link_is_dear_only_in_a_vast_mesh_with_unsteady_delays` checks the price itself. No simulated test guards it |

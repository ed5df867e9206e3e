# Four million names and a full window took over 2 GB

- **Found by** measuring an earlier suspicion.
- **How it showed.** With 4,194,288 names, the sender peaked at 1,936 MiB, and the receiver at 1,730.
- **Cause.** An endpoint has several versions of the counts at once. Each was a tree with a third of its room empty, and one change ended the sharing of a whole shard.
- **Fix.** A shard is a packed array that versions share, and a small tree of changes (`stream/src/packed_map.rs`). The peaks were then 1,270 and 1,156 MiB, in one run each.
  Clients that use up all their budgets beside that many names could still pass 2 GB. That was not played.
- **Test.** `four_million_names_and_a_full_window_fit_the_memory` in `plain/crowds.rs`. It takes over five minutes, so it runs only on request.
- **Cost.** A lookup searches both. Its time was not measured.

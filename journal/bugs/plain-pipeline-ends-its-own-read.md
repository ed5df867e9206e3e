# A pipeline's opening mark raced with its own read

- **Found by** two independent tests of the clients.
- **How it showed.** An exclusive pipeline died with its last mark unconfirmed. A plain one that went on from that mark had its `scree read` refused. An exclusive one was told
  in 7 to 10 starts of 10 that another gateway had taken over, and a standby then repeated those commands.
- **Cause.** The mark has the dead reader's token. Confirming it renewed that lease, which bars shared reads, or was refused if the new read had taken its lease first.
  `scree confirm` cannot leave the token out, since it cannot tell that mark from the first of a reader that has been displaced.
- **Fix.** It sends its first mark with both the token and `done_earlier`. Such a confirmation renews nothing. It passes if the token is the holder's, or if the holder has begun after
  that position, which the receiver already takes for done. The Rust client repeats confirmations in the same way, since each repetition revived the lease too.
  A confirmation with a token alone is refused as before, because a plain client takes its success for a renewal.
- **Test.** `test_an_opening_mark_passes_just_if_the_next_lease_began_after_it` and the one after it, in `tests/test_pipelines.py`.
- **Cost.** None. An earlier receiver goes by the token alone.

# A full follower never pruned

**Found by** an independent test of the groups.

**How it showed.** A follower's disk filled while a named reader was away, and the sender changed its leader. After the reader had
confirmed everything, the follower stayed full and out of the group, also after a restart.

**Cause.** A follower takes a peer's low watermark only as far as it knows their histories to be one. It cannot tell that of a peer that
is ahead by a writer epoch, and had no room for the snapshot that would have shown it.

**Fix.** The peer can tell, and says so in its stock. It names the follower's base that it has compared, and that counts for no other.

**Test.** `a_full_follower_prunes_what_is_confirmed_although_the_sender_has_a_new_leader`, in `testing/trial/tests/groups/storage/upkeep.rs`.

**A sibling,** found by an independent test of the core. A follower's disk failed while 100 MB passed, and the lead changed. Once mended, it filled with its own queue and never pruned:
it believed only the present leader about what was saved, and had no room for that one's entries. It now remembers what the last has said.
`a_follower_whose_disk_has_failed_for_long_catches_up_under_another_leader` failed without that.

# A member's folder cost a single sender its ring

**Found by** a review of what deletes.

**How it showed.** A single sender was to grow, and was started on some member's folder by mistake. Its own backup was then put back, and an accepted message was gone.

**Cause.** The start took the folder for one whose growth a crash had interrupted. So it retired the anchor, and deleted the ring unread.

**Fix.** Growth retires the anchor before the member first runs. So a folder on which a member has run is refused beside a ring that is not retired.

**Test.** `a_members_folder_beside_the_anchor_of_a_lone_sender_costs_nothing_that_only_the_anchor_has` in `testing/trial/tests/groups/storage/growth.rs`.

**Cost.** To seed a former single sender with a member's folder, its anchor must be moved away.

# A drain that is lost with all disks

`it_fails_at_once_if_the_group_loses_the_order_with_all_its_disks` removed the members' data folders, and demanded that `scree drain`
notice that the sender was open again. [The anchors now keep the order](../bugs/group-forgets-a-drain-with-its-folders.md), so the sender
stays closed. The test removes the anchors too, and demands the same. Its earlier case is in `testing/trial/tests/groups/drains.rs`, where the order must hold.

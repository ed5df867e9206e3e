# A drain that is lost with all disks

`it_fails_at_once_if_the_group_loses_the_order_with_all_its_disks` removed the members' data folders, and demanded that `scree drain`
notice that the sender was open again. [The anchors now keep the order](../bugs/group-forgets-a-drain-with-its-folders.md), so the sender
stays closed. The test removes the anchors too, and demands the same. Its earlier case is in `testing/trial/tests/groups/drains.rs`, where the order must hold.

It kills the members once the command has said that the order is given, since until then the command gives it again. It also cuts
both paths, since the message could be saved over the second, which ended the drain.

`the_files_of_format_4_count_until_the_log_has_an_order` put those files beside anchors of format 5. That is
[a backup, which must not count](../bugs/old-backup-drains-an-upgraded-group.md). The test now empties the anchors, as they are at an upgrade.

A second reader found both as strict as before, though the first one's earlier case is now only simulated.

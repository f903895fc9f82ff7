# fleet-1: a repeated replacement retired a voter

**How it showed.** `host replace` was cut off after it had recorded the new placement, and was run again while the group showed no leader. It retired the old host, which still voted. The loss of one disk then lost all ten writes.

**The cause.** A move skipped each group that one survey did not show to be out of place. That took a missing leader, a deposed one, and an uncommitted change, all for a group in place.

**The fix.** After it has moved the others, a move has a quorum of each remaining group confirm its committed members (`fleet/confirm.go`). It finishes those that turn out to be out of place, and fails for those that show no leader within 10 s.
`host remove`, `host replace` and `repair --dead` all move every group before they retire a host, so retiring needs no rule of its own.
Going by the replicas of a group without a leader was rejected: they may lag, and after a restart they do not know what is committed.

**The tests.** `fleet/unfinished_move_skipped_test.go`. Without the fix the group ends with 0 of 10 writes, a command reports success with the old voters in place, and a repair retires a voter. With it all four pass.

**The cost.** One more call for each group, and one round of heartbeats, in each command that moves replicas (not measured). While any group lacks a leader no host can be retired, and `host add` and `rebalance` do what they can, and then fail. No format changes.

**Attack.** It held. Two hosts of five were lost, and with them the majority of the directory and of three groups. `repair --dead` between the recoveries named the groups that were left, and retired nobody; after the last it retired both.

**What the fix broke.** A group that was lost with no replica and no backup kept every host from being retired, and so every key from being revoked. Such a group is now passed over, and placed anew if the host is among its own.
That takes proof that nothing is left: its hosts answer from accepted stores, every other host that was not declared dead answers too, and none has a replica. It stays down. Without this, `fleet/lost_group_test.go` cannot retire host 7.

**Attack on that.** At first the host that was to be retired did not have to answer. So a repeated `host replace` retired a silent voter that had the last copy, and whose backup is refused from then on
(`TestASilentHostThatMayHaveTheLastCopyOfAGroupIsNotRetired`, which now recovers the group from it). Only `repair --dead`, by which the operator says that a host is gone for good, now passes over a silent one.

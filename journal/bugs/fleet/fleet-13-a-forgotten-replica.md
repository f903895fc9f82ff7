# fleet-13: a replica that its group had left stayed for ever

**How it showed.** Host 4 was repaired away while it was down, and its peers were retired before it returned. It kept its replica, answered `TRYAGAIN` for those keys, and paged for want of a leader. Status was healthy.

**The cause.** A replica asks only the members that it knows whether it was removed.

**The fix** (`fleet/leftovers.go`). Every two seconds a host has each replica that hears no leader, and that the directory places elsewhere, ask the placed hosts (`Group.AskIfRemoved`). That is the same question, with the same answer:
only a committed membership of the same history deletes a replica, and never the directory's word. Until then status is not healthy.

**The tests.** `fleet/forgotten_replica_test.go`. Without the fix the replica stays, and status says nothing.

**The cost.** One new method. A host counts its replicas every two seconds (not measured). No format changes, and an earlier build answers the question too.

**Attack.** It held. A host was removed, added again with or without its old replica, given a write, and removed while it was down. The group was then lost, and a placed host restored from a backup of the time in between.
The host asked that one, kept its replica, and the group was recovered from it with the write. By reading, no answer crosses from another history, and a host without a replica gives none.

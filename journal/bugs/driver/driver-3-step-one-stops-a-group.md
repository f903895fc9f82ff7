# driver-3: step 1 of the runbook for a missing volume could stop a group

**How it showed.** Host 1 waited in one group, and had been refilled beneath its volume in another, where host 4 then got a new disk. The runbook said that nothing counts on the folder of a host whose replicas wait. To mount over it left the second group without a leader.

**The cause.** Waiting is for each group by itself, and both status and the runbook spoke of hosts.

**The fix.** Step 1 is for a host all of whose replicas wait. Status names the others, which go by `safe-to-stop`. Step 3 now says to move the files, since the folder may be the mount point.

**The tests.** `TestTheRunbookForAMissingVolumeStopsNoGroup` follows status on real processes, and `TestStatusWarnsOfAHostOnWhichOnlySomeReplicasWait` is its quick guard. Without the fix there is no warning, and group 2 gets no leader.

**The cost.** None.

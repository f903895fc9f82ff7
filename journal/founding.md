# One founder proposes, and every incarnation begins with a snapshot

## The problem
Any founder could propose an incarnation, so founding was a second agreement protocol in front of Raft, with rules for who yields to whom and many special cases for term 0. It still fell short.
The level was raised by a second step, so a call that timed out left a group below its kind's lowest level. Every founder needed every other's address beforehand, and hung in silence without it.
A group could not begin with data: founded on existing files, it lost them at the first refill.

Recovery had the mirror of that last fault. It kept the survivor's log, so a state machine that was ahead of that log differed for good from the replicas that were filled from it. And it took one instant without a leader
for a lost majority: called just after a start, it replaced a group that was serving, and a count of 102 read 2.

## Options for founding
1. **Found with one voter, and grow.** It needs no protocol at all. But the group is then briefly a group of one, which must refuse writes, and which waits for an operator if its host reboots at that moment.
2. **Keep the agreement in term 0, with one proposer.** Each founder would still ask every other before it became proven, and the first state would need a transfer of its own.
3. **The proposer makes a snapshot at index 1, with a seat for each founder's boot.** Chosen. Invitations, snapshot transfer and tickets then do all the work, and a first state, the level and the addresses travel in that snapshot.
   The others only answer one question, and keep nothing until they are invited.

The hard part is an attempt that is cut off. A founder that restarts cannot take a seat that names its earlier boot, so the proposer must be able to throw an attempt away. That is safe because it appends no entry until every founder is
proven, and a replica without an entry never campaigns.

## What failed on the way
- **Deleting a blank replica as soon as it is asked.** It may belong to a group that has just begun, and whose proposer has lost its disk. One lost disk would then have cost two voters. So blank replicas are deleted only after all have answered.
- **One counter of boots for a whole shard.** Throwing away one attempt would have changed the boot that other attempts had been told, and so thrown those away too. It is now counted for each group.
- **A stale blank replica that took the first entry** could neither lead nor agree to another founding. The model found that, with no disk lost.
- **The proposer's leadership was public at once.** The fleet would have noted a group as founded whose attempt could still be thrown away.

## Recovery
It asks every member for a whole election timeout, and refuses if a majority could vote or anyone hears a leader. We first took a peer with a newer log at its word, and counted it. The model showed
a lagging survivor going ahead beside a replica that could be elected, so it now refuses, and names the better survivor.

We weighed switching to the new incarnation first and taking the snapshot afterwards. That needs a durable note of the fork, and a rule that accepts the old incarnation's stamps up to it. Instead the replica withdraws in memory, applies its
log, writes the snapshot, and switches in one write. A crash before that leaves the old replica.

## What is left
A proposer that restarts before the first entry must be called again. If it is called again while a disk with the uncommitted first entry is away, that disk returns as a stranger, and must be emptied.

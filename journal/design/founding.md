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
- **Believing any founder's "absent".** One that runs on the disk beneath its volume says that whatever the volume holds, and proven blank replicas were deleted on its word. In the simulator about one seed in 500 was stuck
  for good. They are now deleted only if every founder answers from an accepted store.
- **Keeping an "absent" for ever.** A second process with the proposer's id founded the group meanwhile, and the first then deleted a founder that lagged, so a committed group was stuck (seed 14450 at 92ee1a1).
  All are now asked again before a blank replica is deleted: see below.
- **Restoring the proposer's files once the first entry was appended.** A power loss before its sync left a blank replica beside files that had been replaced, and a count of 1000 was founded again as 0. A state machine now waits for that sync.
- **Joining a second call to the first** if kind, level and founders were equal. The group began with the first call's state, and the second reported success. A call that may differ now replaces an attempt that has no entry.

## A leader that loses its disk
One founder takes the first entry, is elected, and loses its disk. `Create` is repeated, and all say that they have no entry. The dead leader's append then reaches one blank replica, and the other is deleted.
The first can never be elected, and answers "exists" for ever. Moving a blank replica past term 1, as we did, stops only the proposer's own append.

So the question carries a **fence**, the highest term that a blank replica has shown in a complete round. A blank replica enters that term, and shows the first term in which it could still vote.
Blank replicas are deleted only after **two rounds with the same boots and terms**, answered by accepted stores. A leader whose disk is lost was dead when the first of them ended. One of its voters
survives, and shows a higher term in the second. Equal rounds have every replica at the fence, so all are past the dead leader's term.

[The model](../../test/spec/README.md#seats-founding) got terms and votes for this, and refutes each simpler rule:

| the rule | what defeats it | variant |
|---|---|---|
| One round; or a new round for each replica's first "blank", as before | The election falls between two answers. | `KEEPS_ANSWERS`, `FIRST_BLANK` |
| Two rounds with the same boots | The second shows the vote, but the others have not been moved. | `IGNORES_TERMS` |
| The fence stays at term 2 | The replica that did not vote stays in a term that takes the entry. | `FENCE_STAYS` |
| A replica shows its term, voted or not | The leader's term is the fence itself. | `HIDES_VOTE` |
| A store that is not accepted may answer the first round | The host's volume returns between the rounds, leads, and is lost. | `COUNTS_UNACCEPTED` |
| A second round in which all show the fence | With five founders, one that was blank takes a dead leader's entry, leads, and is lost too. It passes every search with three. | `IGNORES_BOOTS` |

We first had a replica *leave* a term in which it had voted, at every question. That is as safe, but in the simulator it deposed a slow first leader for ever.
The model's random schedules missed the old rule's fault in 300,000 tries, with three founders or five. Schedules that lose only elected disks find it in one of about 4,000.

A third attack found two more. A call that was repeated while the first state was being written reported success with the earlier call's state, because each beat proposed again beside that job.
And a call with other founders had a blank replica deleted without the word of that replica's own founders, one of whom had committed a write. It now ends with an error, unless this very process proposed that replica and never gave it an entry.

## A founder that returns on a new disk
A host was wiped while a split founded a group on it. The attempt failed, and the next could not delete its blank replicas, since that took every founder's store to be accepted. So the fleet did not heal by itself.

| option | verdict |
|---|---|
| With `NeverServed`, a majority of accepted stores is enough. | The model refutes it. The missing volume may have the first entry, and is a stranger for good when it returns. |
| The proposer's own blank replica shows that nothing was appended. | Refuted too (`UNOPENED_IF_BLANK`), for a proposer that sends the entry before it has synced it. |
| **The process that proposed an attempt, and appended nothing, deletes that attempt's replicas.** | Chosen. No disk has an entry of it, so afterwards all is as before that attempt, when a majority was enough. |

If it is the proposer that returns on a new disk, or it restarts too, the group still waits for `host accept`, and status now says so. The old disk may have the first entry.

## Recovery
It asks every member for a whole election timeout, and refuses if a majority could vote or anyone hears a leader. We first took a peer with a newer log at its word, and counted it. The model showed
a lagging survivor going ahead beside a replica that could be elected, so it now refuses, and names the better survivor.

We weighed switching to the new incarnation first and taking the snapshot afterwards. That needs a durable note of the fork, and a rule that accepts the old incarnation's stamps up to it. Instead the replica withdraws in memory, applies its
log, writes the snapshot, and switches in one write. A crash before that leaves the old replica.

## What an attack on recovery found
Tests by someone who had not written it broke it in three ways that have one cause: **a recovery works on uncommitted entries before it has stored anything.**

- It carried out a `Dissolve` that no majority had seen, and its tombstone made the serving majority delete every copy.
- It was deaf while it wrote its snapshot. The majority returned and served, and was then replaced: 102 read 2.
- Cut off by a crash, it left an uncommitted entry in a state machine's own files. Elected later, that replica took the stamp for proof, and committed the entry alone.

1. **Store the decision first**, and apply the tail under the new incarnation. That removes the cause, but a majority that returns during a snapshot of minutes has already lost.
2. **Mark the tail's stamps as [tentative](stamps.md#tentative-stamps), skip a `Dissolve` in it, and stop on hearing a leader.** Chosen, since until the one write nothing has changed, and a returning majority wins.

The probe also overlooked two witnesses. A stale peer's newer log did not count, so of two imported backups the older could be recovered. And hosts that had left the group did not answer, so a replica that the group had left
behind could replace it with every host up. Any newer log now refuses a recovery, and so does a tombstone beyond the asker's log.
A second attack added that a replica which has stopped must answer too, and that the survivor's store must be accepted: a recovery had accepted the disk beneath a missing volume by itself.

## What is left
A proposer that restarts before the first entry must be called again. If it is called again while a disk with the uncommitted first entry is away, that disk returns as a stranger, and must be emptied.
Only the same first founder can repeat a founding, and a first state that `Restore` rejects needs a build that reads it. [The limits](../../docs/internals/edge-cases.md#replaced-disks-bootstrap-and-recovery) have the rest.

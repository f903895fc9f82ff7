# Trust by lineage

**The problem.** A comparison asked which build a host had run. An old replica that had caught up by the new build's snapshot counted as a reference, and with the new build it outvoted the only right replica.

| option | why not |
|---|---|
| Mark the receiver durably when it installs a snapshot from a new build. | The receiver does not know the sender's build, and may not have heard of the rollout. The mark needs a sync before each install. 4e5f285d would make none. |
| Have the sender note whom it has taught. | The sender may be dead or replaced, and its pupil teaches on. |
| No record: never set an old replica aside by a value that a new one shares. | It fails once the teacher is gone, and its pupil has filled the replacement. |
| Follow the chain of senders, as they are now. | A sender may have been wrong then, and refilled since. |
| **Keep evidence that a replica is original, in memory.** | Chosen. Whatever loses the evidence errs towards a dispute, which deletes nothing. |

The evidence costs one read of the directory when a host starts, and one after snapshots have arrived, at most every 5 s under a stream of them. A first version waited a second after a failed read. A rollout that began right after the founding then found no original replica.

**A second case of the kind.** The last host of a rollout keeps the state that the old build has computed, but counted as new, and the hosts that had passed outvoted it. A replica on probation is now protected too, where the reference's value may be the new build's.

**What it costs.** An old replica that rots in a rollout is no longer set aside unasked, if every replica of the reference has restarted or taken a snapshot since the rollout began.

**What is left.** If every old replica has been taught, all agree on the wrong state. Status then says that no reference is left, but only until their hosts restart.

## A dispute stops its group

At first all replicas went on serving in a dispute, the wrong ones too.

| option | why not |
|---|---|
| Only the side that may have the old build's state serves. | It can be one replica, which may have rotted or been taught. All of the group's answers would then be wrong. |
| Set the dissenters aside. | That is the verdict which a dispute says cannot be given. |
| **All go on probation, each by its own comparison or by a driver's order.** | Chosen. It deletes nothing, and a host's key still cannot stop a peer. |

The exception is a dispute whose dissenters are all on probation, against replicas that are free of the new build. Otherwise a faulty canary and one dead host would stop every group of three.
A host of 4e5f285d cannot be put on probation, and goes on serving the old build's state.

A difference was also on the record of one host only, so that backups and repairs went ahead while that host was down. Now a driver tells every member, and a host that finds one has the others compare the group for their own records.

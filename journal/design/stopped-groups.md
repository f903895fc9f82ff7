# Where the fix for a stopped group starts

**The problem.** A group that fails at one entry on every replica can go on only under another build. That build ran all log since the last stored state, and [a fix that changed other results too made money](../bugs/fleet/fleet-trust-b-1-a-fix-runs-answered-commands-again.md).

| option | verdict |
|---|---|
| Store the state when the machine fails | A machine that has panicked is in no known state. |
| Store the state before the failed *batch* | Batches differ between replicas. A follower's failed batch can hold entries that the leader has answered. |
| Let the kit write back before the entry that failed last time | A sketch passed the finder's script. It covers one kind, and tells the controller nothing. |
| Keep checksums of results in the log, and halt if a replay differs | It needs a new level, and only detects the fault, with the old build gone. |
| **Find the entry by applying singly, and take an ordinary snapshot before it** | Chosen. It is one piece of code for every kind, since the kit's snapshot is its write-back. No format changes. |

The first machine fails in a batch. The second applies that batch one entry at a time, so a failure that passes costs no snapshot. The third waits before the entry for the snapshot.

The wait is bounded, because a full disk can both fail `Apply` and forbid the snapshot, and the replica must recover once there is room.
A replica on probation stores nothing: it has answered nobody, and a snapshot would keep a faulty build's state from being computed again after a rollback.

The controller asks for evidence, `StoredBeforeFailure`, which earlier versions never give. A rollback is exempt, since it must work whatever the results were.

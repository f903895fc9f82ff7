# Files that outlive their store

**The problem.** A faulty canary lost its store, kept the kit's folder, and was started on the old build. It answered 1,016 cents for 16 ([how it was found](../testing/trying-to-break-the-kits-fixes.md#a-canary-that-loses-its-store)).
The note of the probation was in the store. A stamp says which history the files are of, and not which build has computed them. An old copy of the store lacks the note too.

| option | why not |
|---|---|
| Keep the note beside the files. | Afloat does not know where a kind's files are. It would mend the kit alone. |
| A bit in the stamp. | The stamp is full, and frozen. An idle group would keep the bit after its host has passed. |
| A host without a directory treats its state as inherited, and compares it. | It must wait for replicas that it does not have yet, and it misses an old copy of the store. |
| Every start on the old build in a rollout compares first. | One group without a quorum would then hold up all groups of a host that had merely rebooted. |
| **Refill files that go beyond a new or old store.** | Chosen. It needs no note, no comparison and no knowledge of the rollout. |

A replica without a log sets the files aside as the first chunk of a peer's snapshot arrives, so before anything is installed. It was going to be sent that state anyway, and can now take it as a stream.
A replica on an old store sets them aside once it hears a leader. Until then they may be the last copy, which a forced recovery would use.

**A restart in between.** At first nothing durable recorded the finding on an old store. If that replica stored the log beyond its files, and its host stopped before they were set aside, the next start kept them.
To refuse entries until the files are open would close that, but a state machine that cannot open would then cost its group a vote. To distrust all files of a replica that starts stale misses one that has become proven.
So the host notes where each log ended, before any can grow, and drops a group from the note once its files are the store's own. That costs an old store two small writes.
`TestFilesThatGoBeyondAnOldStoreAreRefilledThoughItHasCaughtUpAndRestarted` answers 99 for 4 without the note.

**A note that cannot be written.** The host at first logged that and went on, which opened the same gap again. It now does not start, or stops, as it does when `STORE` cannot record that it is old. Both files draw on the same reserve, so a full disk is no new way to lose a host.
To keep only the affected replicas from growing their logs would have saved the host's other groups, for a second way of being stalled; an old store's replicas are all stale anyway.
`TestFilesThatGoBeyondAnOldStoreAreRefilledThoughItsNoteCouldNotBeWritten` answered 99 for 4. Reading the code showed another way to lose the note: it is tied to the store's id, which changes just afterwards, and a crash in that change left it under the former id. `LastingNote` accepts that id.

It is `Config.DistrustFiles`, which package `fleet` always sets. A host outside a fleet has no probation unless its program asks for one, and keeps its files as the guide has always said.

**The test.** `TestTheOldBuildAnswersNothingFromTheFilesOfACanaryThatHasLostItsStore` answers 1,001 for 1 without the fix.

# Files without a stamp were destroyed (library-2)

**How it showed.** An adopter's only copy of its old data was on host 3, and not on the proposer. `Create` or `AddVoter` succeeded, and `Restore` overwrote it with the empty state.

**The cause.** Such files were set aside only in a group that began in memory. A sibling: a replica that was removed before its first `Restore` had its machine delete them.

**The fix.** Files without a stamp are set aside before the first `Restore`, unless this very process has made the group's first snapshot from them. `Close` is not told to delete them.
Afloat cannot tell such files from none, so every new replica calls `SetAside`, which must then succeed. The ledger deletes a book that holds nothing when it closes it, so that no empty ones pile up.

**The tests.** Without the fix `TestFilesWithoutAStampAreNotDestroyedOnAHostThatDidNotProposeTheGroup` finds the data gone, for a founder and for a later member, and
`TestFilesWithoutAStampOutlastAReplicaThatIsRemovedBeforeItHasUsedThem` finds it deleted. Both pass with it. The simulator checks both rules, and catches the mutant `files-without-a-stamp-overwritten`.

**The cost.** One more `Close`, `SetAside` and `Open` for each new replica; not measured. **The contract changes:** an application whose `SetAside` fails when there are no files must mend that, or its new replicas stay stopped,
and say why. One whose `Open` makes empty files collects empty copies, unless it deletes them. A proposer that restarts before its first `Restore` keeps one needless copy. No format changes.

**Attack.** Someone else crashed or wiped each founder after each round of a founding on the proposer's files, with thin and full snapshots, and no file was lost. The ledger's `Close` deletes no book that is damaged, has a record, or is another program's (read, not run).
One flaw was found. Whether the first state came from the files was decided after it had been written, so a `Create` that joined a `CreateGroup` with a `Snapshot` meanwhile had them overwritten.
It is now decided before (`TestTheProposersFilesAreKeptIfTheGroupBeginsWithAnotherCallsState`, which failed first).

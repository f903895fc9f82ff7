# A build that moved its state to disk closed the way back (app-4)

**How it showed.** The old build had `Kind.New`, and the new one `Open` and `Sync`. When all of a group's hosts went back before the commit, the old build never served, and advised restoring a backup, which would have lost writes.

**The cause.** The new build took thin snapshots at once, and cut the log. It looked only at itself.

**The fix.** Each build records in the store's file `IN-MEMORY` which kinds it keeps in memory, and up to which level it supports them. While such a build could still open the store, that kind's snapshots stay full,
also in groups that are founded or added meanwhile. The commit raises the store's floor past it, and the copy goes. ea7e7c7 leaves no such file, so without one a kind that has served and has no thin snapshot is presumed to have been in memory.
That errs only towards keeping a copy. A setting of the kind was considered, but an application that forgot it would learn so only when it needed to go back.

A leader passes that word on with each offer of a snapshot, so a store that is new since then has it too. A host that has not heard it takes thin snapshots. On the old build it is refilled from a peer. If no peer can, its error now names the build with the files, and no backup.

**The test.** `TestABuildThatMovesItsStateToDiskCanBeTakenBackBeforeTheCommit`. Without the fix the old build never serves.

**The cost.** Until the commit the store holds a copy of the state, as under the old build. If the new build raises no level, that lasts until one does, and each start says so. One more small file, written when the kinds change.

**Attack.** At first only a store that the old build had run on knew of it, so a group whose stores had all been replaced could not go back (`TestAGroupWhoseStoresAreAllNewSinceItMovedToDiskCanBeTakenBack`, which failed).
A store still does not know if it was imported (`TestAnImportedStoreKnowsOfTheBuildThatKeptItsKindInMemory`, expected to fail), or filled by a build from before this word. That matters only if none of the group's stores knows.
A kind of ea7e7c7 that was on disk is presumed wrongly if it had no `Sync`, or if the host stopped within five election timeouts of a backup or a refill of all its groups of that kind (read). It then keeps its copy until a level is raised, as do the stores that it fills, and each start warns.
Real hosts went from ea7e7c7 to this build, back and forward again, with the new file in their stores, and served each time.
To presume it of every imported store was rejected: after any restore, a kind that was always on disk would keep a second copy, on every store that it filled, until a level was raised.
A later reader found that no earlier build reads or sets the index of an offer.

**Later: backups carry the word.** f88932a2 refuses another header, another record and trailing bytes, and a host that can still go back must write only what it can read.
So a host's backup ends with one more tombstone, of the highest group id, whose kind holds the file. An import turns that back into the file, and f88932a2 stores it as a tombstone that matches no replica.
`TestAnImportedStoreKnowsOfTheBuildThatKeptItsKindInMemory` passes unchanged. To presume the word for every imported kind was rejected: each kind that was always on disk would keep a copy of its state until a level is raised.

`afloat restore` had the same gap. Its manifest now has the level for each group (`TestAGroupThatIsRestoredSinceItMovedToDiskCanBeTakenBack`). Nothing can help a backup that f88932a2 wrote.

# core-45: stores that are moved while a Rejoin is due can stop their group (open)

**How it showed.** The simulator moved hosts to copies of their stores at any moment, and vouched for them. In 5 runs of 1,000 a group had no leader afterwards, and in each its status showed a voter as left. None lost a write.
This is the cost that [storage-1](../storage/storage-1-originals-beneath-volumes.md) names, which had no test.

**Cause.** A `Rejoin` names the folder that its replica ran in. If the store is copied before it has that entry, the copy finds a later record of another folder, just as an original that was left does. It is stale, and a vouching cannot undo a move.

It is not enough that the replica is proven when it is copied. One run in some 5,000 showed that. A replica had been vouched for, and had taken a record that it had only heard of as its proof.
It was moved, and vouched for again before any candidate had spoken, which took the proof back to what its own log had. After a reboot it was taken for an original. That group needed one more voter to be vouched for.

**Fix.** None, and none was tried. To let a vouching undo a move would give the seat to an original beneath a volume, which loses writes. [The limits](../../../docs/internals/damage.md#limits) now say to let the groups be healthy between a vouching and a move.

**Test.** `TestGroupsHealAfterMovesAmidRejoins` is expected to fail. `TestMovesAmidRejoinsLoseNoWrite` makes the same moves, and demands all but healing.

**Cost.** None.

# core-100: late news of an old disk made a healed replica stale

**Found by** a sweep of the simulator (seed 72118048), and by reading. It was a regression of [the peers' notes](../../design/notes-of-peers.md).

**How it showed.** A host healed from an old disk while the only peer that knew of the newer one was away. That peer returned while the group had no leader. The replica became stale, and the group needed a recovery.
A host that had gone back to 93481c62 alone, and was restored and healed there, became stale at its next upgrade.

**The cause.** Only a replica that had a leader at that moment was spared. Nothing recorded that it had caught up before, and a note did not say where the two disks had parted.

**The fix.**
- `PEERS` has the last run in which each replica has caught up, and a note lists the last 64 runs of its disk. A replica is spared if it has caught up in a run that the newer disk has not had. It would have been spared had the news come then.
- A spared replica may be unproven, so a vouching is now refused for any store that was found old, until `accept --old`.
- A peer marks its note when it meets that host on 93481c62. The note is then void, but only in a start that follows a run of that build, finds its mark, and has no unproven replica. A disk that is put back has no mark, and is still caught.

**Rejected, by reasoning.**
- To lower such replicas only to unproven. Two trusted old disks and a laggard would elect, and lose writes.
- To spare a replica whose `Rejoin` follows the fork. Two voters that were vouched for never get one.
- To spare any that was proven since a reboot. A false vouching would stand although the news came before the first election.
- To compare generations in place of an ancestry. That fails once the newer disk has had two more starts.

**The tests.** `TestLateNewsOfOldDisksDoesNotStopAGroupThatIsBetweenLeaders`, which was expected to fail, `TestAReplicaHasHealedOnlyIfItHasCaughtUpSinceTheDisksParted`, `TestAHealedDiskThatIsFoundOldAfterARebootCountsAsAnyOtherButIsNotVouchedFor`,
and `TestANoteFromBeforeAHostWentBackIsVoidOnlyForTheDiskThatComesForward`. The seed passes. `runs.pml` has the ancestry. Neither it nor the simulator has the void note.

**The cost.** Up to 1.2 KB in a handshake, and up to 20 bytes in `PEERS` for each replica whose run differs from that of most. There is no further sync on a busy host.
An original that has its mark, and last ran 93481c62, is not caught by a peer that has since met its copy on that build too.

**What is left.** A healed replica without a leader is still made stale if its host was killed within 5 s of its healing, or within the second after the news, or if the newer disk was started 64 times. So is one that comes forward across a reboot.
If a disk was put back twice, and a peer that knows only of the first time is heard well before any other, the replica is judged as in 93481c62.

## Old disks that had elected each other were spared

**Found by** an independent test of restores, on real processes, as one step of a loss. Three old disks of a group that had grown to seven elected a leader before they heard the others. Each had then "caught up", so the news spared it.

**The fix.** A run counts only if the replica was proven anew in it: by a vouching, or by a `Rejoin` before which it had cast no vote while unproven. A mere restart no longer counts, or it would clear that doubt.
`TestOldDisksThatHaveOnlyElectedEachOtherAreMadeStaleByLateNews` failed without it. This only makes more replicas stale, which the models allow at any moment.

**The cost.** Late news also makes a replica stale that has gone on under `TrustDisk`, or with its mark, or has happened to vote in an election that did not need it. The limits above now hold after any restart, with a leader or without.
It heals by itself if its group can spare it.

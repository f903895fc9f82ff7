# storage-2: a host that saw that its authority was old deleted the newer mirror, and served

**How it showed.** Three hosts were on Pebble on a second volume. The machines went down, and those volumes came back from a snapshot. Each host logged that its flat mirror was newer, deleted it, and served: 120 read 20.
If the volume of `STORE` was put back instead, to a time when Pebble was the mirror, the real authority was deleted.

**The cause.** The mirror was opened in the background, after the host had begun to vote, and one that was too new counted as a failed write.

**The fix** (`internal/store/newer_mirror.go`). Unless the mark vouches for the authority, a start and an offline rollback first read the mirror's sync number, changing nothing. If it is more than one ahead,
one write of `STORE` makes the mirror a kept backend and raises the record's sync number. From then on the disk is behind by the ordinary rule, wherever the start crashes: the replicas are stale, and the store is not accepted.
The kept backend goes once they have caught up. If too many hosts are stale, status names `store export --kept`. A rollback does not bring those replicas back, since a mirror is not synced and may lack the last writes.

A mirror that cannot be read, or hangs for 20 s, must not stop the host, which then starts unproven. When that mirror does open, it is compared with the authority's number at that start, and if it is newer it is kept and the store stops.
A former authority that is let go while it is ahead is now made afresh, or it would pass for a newer disk.

**The test.** The two first tests of `newer_mirror_test.go` and `scripts/storage/restored-second-volume.sh` failed without the fix: the mirror was gone, and the count was 20. With it nothing is served, and the advice of status brings 120 back.
The other tests there cover a crash at each step, the rollback, and a mirror that is unreadable or hangs.

**The cost.** No format changes. A start without a mark opens its mirror once more, and waits up to 20 s for one that hangs; the time was not measured.
Such a host has no way back until it has caught up. It stays stale if the right volume is mounted afterwards.

**Attack.** Someone else looked for an honest mirror that is two batches ahead, with a panic in place of `keepNewerMirror`. No other test of the store met it, nor did 1,500 seeds of the simulator.

**A mirror with no number to compare.** A start could not see a mirror that is unreadable, that its release lacks, or that is catching up (those batches carry no sync number). To take each of those for a newer one would make honest stores stale,
on all hosts at once if they share the fault. So the evidence now lies outside the backends (`internal/store/reached.go`): while authority and mirror are in different folders, a file beside each says how far the authority has come.
The three cases of `TestANewerBackendThatAStartCannotCompareMakesTheReplicasStale` gave "unproven" without it, and "stale" with it. `TestAStoreOnTwoVolumesNeverTakesItselfForAnOldCopy` looks for false alarms.
It costs such a store one small sync a second on each volume, and one on the mirror's for each step while that catches up under load; the time was not measured. Earlier builds ignore the files.

**What is left.** The files lag by up to a second. If the mirror's whole volume is away, the store is unproven until it returns, and then stops.
A `STORE` that is put back to before the migration does not name the other volume, and a start reads the very bytes that an honest disk would have: no fix is possible
(`TestANewerBackendThatSTOREDoesNotNameMakesTheReplicasStale`, expected to fail). The newer folder is left untouched. It is then an old disk like any other, which is safe for a minority.

**Attack on the files.** Someone else found a false alarm. After a stale take-up, ea7e7c7 makes the former authority the mirror again, under lower sync numbers, and leaves the files alone. At the next upgrade the store then stopped, and was stale and unaccepted
(`TestAStaleTakeUpByAnEarlierBuildDoesNotMakeTheStoreAnOldCopy`, which acts that build's part, and failed). A file now names the generation of `STORE`, and counts for nothing against a later one with a lower number.
So it may also count for nothing if the host is restarted once more while the mirror's volume is away; the mirror's own number still does.
The argument for no fix was not refuted. The test has no mark and no peer, the restored volume has the bytes that it had when it was honest, and no setting names the other one. Only a search of every mount would find it.

# driver-22: `group checksum` missed again and again while replicas took snapshots

**How it showed.** Under heavy writes the command could end with "it missed the checksum" for some replica, however often it tried.

**The cause.** A replica that was writing a snapshot skipped the marker. Replicas spread their snapshots on purpose, so under such load one of them is nearly always writing one.

**The fix** (`replica/checksum.go`). A replica gives up a snapshot that nobody has asked for, and stops just before the marker until that has ended, for about a quarter of an election timeout at most. It begins the snapshot again after the hash.
It gives up none while its disk is filling, and three in a row at most, so that checksums cannot keep its log growing. Then it misses the marker as before, and the command tries again.

**The tests.** `TestASnapshotGivesWayToAChecksumButNotForEver` missed its first checksum without the fix. `TestAChecksumHoldsUpNoWriteForASnapshotThatDoesNotEnd` guards the bound.

**The cost.** A checksum can waste the work of one snapshot on each replica, and delay its writes for that moment. Not measured.

**Attack** (by reading). It held: the hold ends by the clock, and a snapshot that a follower, a repair or a mirror waits for is not given up.

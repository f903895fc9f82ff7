# fleet-archive-12: a slow or stalled bucket stopped the archive, or the writes

**Found by** testers of backups, of the design and of the operator's tools.

**How it showed.** At 32 Mbit/s no restorable cut came, and at 8 Mbit/s no archive could be read. A bucket that stalled during the snapshots made full hosts refuse writes.

**The cause.** The goroutine that read a host's snapshot also uploaded it, so the host was taken for silent, and could not drop its log meanwhile. Requests to S3 had a total time limit.

**The fix.** Objects wait in unlinked temporary files, and four are uploaded at a time. Only the next group waits for the bucket. Stopping the timer during an upload, as was proposed, would have held the replica for longer. A connection to S3 fails on a minute of silence, which also covers listings and deletions. A broken read and a conflicting write are repeated.

**The cost.** Room in the archiver's `TMPDIR`, and one more write and read of each snapshot there.

**The test.** `TestASnapshotIsReadToItsEndWhileTheStoreStallsAndTheNextOneWaits`, and `fleet/archive/s3/link_test.go`.

# storage-71: `host vouch` and `host accept` took a disk that a running host knew to be old

This is the part of known-72 in which such a host is within reach.

**Who found it.** It was a stated limit, which a review of the promises listed as a bug.

**How it showed.** On three real hosts of 93481c62, host 2's disk is copied while it runs. Host 3 stops after 10 writes, and host 1 after 50. Host 2 reboots on the copy, and host 3 returns.
`host vouch` and `host accept` both succeeded, and a read gave 10. It still did when host 1 was back, and status was healthy.

**The cause.** Host 3 had heard the newer disk, and kept nothing of that.

**The fix.** [The peers keep notes](../../design/notes-of-peers.md). Both calls first ask every known host, and refuse with `ErrOldDisk`. Status names the old copy in place of those commands.
`host accept --old` is for a newer disk that is gone for good. In the same run both commands now fail, no read is answered, and with host 1 back the count is 50 with no command; so too under `--trust-disk`.

**The tests.** `TestAVouchingIsRefusedForADiskThatAnyHostKnowsToBeOld` and `TestStatusSuggestsNeitherVouchingForNorAcceptingADiskThatIsKnownToBeOld`.

**The cost.** Each call takes up to 4 s longer while a known host is silent. A script that restores a disk and then accepts it needs `--old`. Imported backups are new stores, and need nothing.

**What is left.** An old disk that nobody within reach has heard since, and an empty folder beneath a volume, which is a new store. Refusals of other commands still name the plain `host accept`, which then explains.

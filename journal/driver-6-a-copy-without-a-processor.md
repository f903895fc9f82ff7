# driver-6: a migration does not end while clients keep the host's processors full

**Open.**

**How it showed.** Five hosts and eight go-redis callers shared three cores, and the callers sent pipelines of up to 16,000 `INCR`s without a pause, some 150,000 a second. `rollout forward` was still copying its canary
after 230 s. `rollout back` had not switched its first host after 45 s, at b84169b too. No request failed on the way forward, and the command ends once the load does.

**Cause.** It is not the driver: the canary was drained, restarted and caught up in 4 s. Nor is it the disk's budget, which stood at 70 MB/s while the mirror moved 5. The mirror is one goroutine, and gets too little of a
processor to copy and verify small entries as fast as they come. With a core to itself, under the same callers, the canary was done in 4 s.

**No fix was tried.** The store would have to slow the writes for the sake of the copy, which so far always gives way to them. Until then, lessen the load, or [go back offline](../docs/storage.md#going-back-without-the-new-release).

**Test.** `TestAMigrationEndsThoughClientsKeepTheProcessorsFull`, which is expected to fail.

**A slow test.** `TestAnyBackendMirrorsAnyOtherUnderLoadAndBack` once passed its minute under the race detector. With 24 such stores and three busy loops on three cores, the slowest of some 190 runs took 49 s, and of 48 at b84169b 19 s.
Each slow one that was traced was a first switch, whose holds gave way to the writes and were retried up to 8 s apart. So the witness of storage-13 has no part in it. The reading that storage-10 adds to a hold may have.

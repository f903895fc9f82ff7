# storage-80: a way back that hung stalled its host for 5 s

**Who found it.** A second reader of the checks that [storage-54](storage-54-load-cost-the-way-back.md) had changed. That fix caused it.

**How it showed.** Three real hosts on Pebble, one of them down. `strace` held up the syncs of the flat files on another. Writes paused for 5.13 s, and one failed.
With no fault at all, `storage verify` on a loaded host kept its writer waiting for up to 1.7 s, while the flat files were opened again.

**The cause.** storage-54 told load from a hang by a fixed time, and chose 5 s without measuring what load needs.

**What load needs.** Three hosts and `redis-benchmark` on one core, for 20 s, with a log line for each long wait:

| values | the longest wait for a batch | the authority's time for that batch |
|---|---|---|
| 2 KiB | 124 ms | 55 ms |
| 32 KiB | 545 ms | 75 ms |
| 200 KB | 570 ms | 278 ms |

**The fix.** There is one patience, 0.5 s, wherever the way back lies. For a batch it grows by six times what the authority took, since load slows both and a hang only one.
The pause was then 0.63 s, with no error. Under the three loads above, no way back was detached.

**Not chosen.** A bound on the sum of the waits, as for other mirrors. It would detach a sound way back on an older and slower disk whenever the host is busy, which is storage-54 again.

**The tests.** `TestTheWriterWaitsLessThanAnElectionForAWayBackThatHangs`, for a batch, an opening and a catching up, and `TestTheWriterWaitsLongerForAWayBackWhenTheAuthorityIsSlow`. Both fail without the fix.

**The cost.** A verification whose reopening takes over 0.5 s detaches the way back until it has caught up, and status says so. Nothing is added to a write.

**What is left.** A way back that takes just under 0.5 s for each batch sets its host's pace.

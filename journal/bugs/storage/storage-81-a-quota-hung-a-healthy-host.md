# storage-81: a quota that was used up hung a host, which status called healthy

**Who found it.** A review of the documents listed the stall as known-27. That status denied it came out in reproducing it.

**How it showed.** The kernel at hand has no quotas. So one real host ran on an ext4 of 300 MB, and `strace` rewrote the answers of `statfs` to show 2 TB free.
After 1,696 writes of 100 KB, every `SET` and `DEL` ended as `UNKNOWN`. Status said `Healthy yes`.

**The cause.** The verdict on room believed `statfs`. The writer used up its share of the reserve, and then waited. The refill of the reserve was refused each time, and that error was dropped.

**The fix.** When the reserve cannot be refilled for want of space, there is none. A reserve that could not grow keeps its old target, or all of its allowances would count as used.
The same host then answered `DISKFULL`, and did every `DEL`, in six runs of six. Status named the disk for as long as it was full.

**The tests.** `TestAQuotaThatIsUsedUpCountsAsAFullDisk` and `TestAQuotaWithNoRoomForALargerReserveLeavesThePresentOneUsable`. Both fail without the fix.

**The cost.** None.

**What is left.** A quota cannot be seen coming, so no room is kept for snapshots. After the deletes, the host took writes again at once in three runs, after about 20 s in two, and not within 40 s in one.
A sudden full disk still stops a host on bolt, or on a volume that copies on write.

# flakes-10: some seeds ask a slow disk for snapshots in chunks of 64 bytes (open)

**How it showed.** Seed 7220920: "group 1 has not caught up on host 1" after 40 s. It failed at ea7e7c7, passed once [pauses-1](pauses-1-snapshot-over-a-narrow-link.md) was mended, failed again at ed50aa0, and passed at 9e5c0aa. Each change to the engine makes it another run.

**Cause.** Traced at ed50aa0. The seed draws chunks of 64 bytes, one read at a time, and a disk that needs 0.33 s for a read. One leader then serves about 200 bytes a second, which six pulls share.
Chunks were still flowing when the time ran out. It looked the same after pauses-2 to 8 were mended. The simulator scales its other limits to a slow disk, and not this one.

**Fix.** None yet. To scale the chunks too would leave slow disks with snapshots of one chunk, which tests less. A replacement that is as strict would have to allow more time only while chunks arrive.

**Test.** `TestTheSeedThatFailedInTheLastSweep`, which is expected to fail, and passes at some commits. `TestSeedsWithTinyChunksAndASlowDiskHealInTime` fixes those draws, and runs seeds until one fails. The first 230 heal if they are given 160 s, so they are slow and not stuck.

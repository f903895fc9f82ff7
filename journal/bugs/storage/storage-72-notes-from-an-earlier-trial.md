# storage-72: notes from an earlier trial of the build made healed disks stale

**Who found it.** An independent attack on [the peers' notes](../../design/notes-of-peers.md), of which it was a regression.

**How it showed.** A fleet tries this build, and goes back to 93481c62. There, disks from before the trial are restored one at a time, and heal. At the next upgrade those hosts became stale, and two of three left no leader. No write was lost.

**The cause.** 93481c62 neither updates nor removes `PEERS`, so the notes still named the runs of the trial.

**The fix.** A start drops the notes if the store's last run is not in its history.

**The test.** `TestNotesDoNotOutlastARunOfABuildThatKeepsNone`.

**The cost.** After a way back and forward, a host knows nothing of a peer until it has heard it again.

**What was left** is [core-100](../core/core-100-late-news-of-a-healed-disk.md).

# storage-3: after a failed sync, bolt showed a commit that was not on the device

**How it showed.** The device fails the write of bolt's meta page. The host is started again and shows 7 entries, which it would acknowledge. After a power cut it has 6.

**The cause.** A start only synced, and Linux had marked the page clean.

**The fix.** A start writes the newer meta again before it syncs, as flat does with its doubtful frames. It writes the very bytes that passed their checksum, and only if the instance is not about to be refused, so a bad read is never made to last.

**The test.** `TestWhatAStartShowsAfterAFailedSyncSurvivesAPowerCut` in `tools/powercut`, on ext4 and XFS, and the quick `TestACommitThatAStartShowsAfterAFailedSyncIsOnTheDevice`. Both fail on bolt without the fix, and pass with it.

**The cost.** One page is written at each start.

**Attack.** The quick test fails without the fix. Reading found no way for the page that is written again to differ from the one that was checked, and real hosts on bolt were killed and started again under load with no loss.

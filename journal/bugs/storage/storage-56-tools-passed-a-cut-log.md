# storage-56: verify and export passed a log that had lost its end

**Who found it.** An independent test of the core.

**How it showed.** flat's last segment was cut short after a kill or a stop. `store verify` found no damage, and `store export` succeeded without 301 of 400 keys.

**The cause.** Only a start compared the backend's sync number with `STORE` and the mark.

**The fix** (`checkLogEnd`). Both tools do, and the export is then partial. A mark counts only if it is of the store's last run, and can be read.

**The test.** `TestTheOfflineToolsNoticeALogThatHasLostItsEnd`.

**The cost.** They also fail on a copy of a store whose host has gone on in the same run, and has since stopped. The export is still written.

# storage-52: a file system that reports no size counted as full

**Who found it.** An independent test that replayed other systems' public reports, on real processes.

**How it showed.** On ramfs `afloat init` failed, saying that not every host had answered.

**The cause.** Such a file system reports no blocks at all, so none was free.

**The fix.** It counts as having room. A write that is refused there is treated as under a quota.

**The test.** `TestAFileSystemThatReportsNoSizeIsNotFull`.

# storage-36: a sound store was salvaged

**How it showed.** A tester let reads of a sound store give EIO at random during one start, as a flapping path to a shared disk does on every host at once.
In 7 of 100 starts on the simulated disk (5% to 70% of reads failing, flat and Pebble) the store was salvaged. Its replicas were stale, and each time at least one of three groups had lost entries,
which were then only in `set-aside/`. A volume that was mounted just after the start had found its files missing was salvaged too. f88932a2 refused such a start, and opened the store whole at the next.

**The cause.** To tell a passing EIO from a lost sector, the start asked whether the authority opened at a second and a third try. An opening is many reads, so it fails each time though no one read does.
The salvage then took each sector that failed once for lost. Missing files got no second try at all.

**The fix** (`internal/store/salvage.go`, `retrying.go`). A salvage now needs evidence, before it reads and again before it writes: an opening that is refused for the files' content, or for one read that gave EIO
at each of up to 64 tries in a second. Any other outcome leaves the start refused.

**What did not show it.** One burst of EIO, EMFILE, EACCES or ENOSPC, begun at every step of a start and lasting for 1 to 60 steps or to its end, led to no salvage even before the fix.

**The tests.** `TestReadsThatFailAtRandomLeadToNoSalvage` and `TestAVolumeThatComesDuringAStartIsNotSalvaged` failed on both backends, and pass. The first also passed with 300 seeds in place of 10.
On a real host on Pebble, with every third to fifteenth read of each thread failed by `strace`, 2 of 10 starts salvaged before the fix, and none after it. A file that always gave EIO was still salvaged.

**What remains.** A store that has real damage, and whose reads also fail at random, may lose sectors in its salvage that could have been read. So may the export of a sound one, which then says that it is partial.

# storage-21: past 4,096 value files, one rotten value stopped Pebble

**How it showed.** After some 4,100 flushes with one damaged entry still stored, a write that needed no old value failed, and the instance had stopped.

**The cause.** Once its keys are spread over that many value files, an ordinary compaction copies the values. Only a sweep's copy was excused for one that it could not read.

**The fix** (`backend/pebble/values.go`). A compaction may copy only if it is excused. After a failure the entry is traced and reported, and compactions move only keys until the next sweep, which follows the dropping of entries. A sweep's first pass, whose failure is final, never copies.

**The test.** `TestOneRottenValueAmongThousandsOfValueFilesDoesNotStopTheInstance` failed at flush 4,159 without the fix. It needs `AFLOAT_LONG=1`, and `TestAnOrdinaryCompactionCopiesValuesOnlyIfItMayFail` is the quick guard.

**The cost.** While the damaged entry is stored, value files go on adding up, and each sweep is followed by at most two compactions that fail. Not measured.

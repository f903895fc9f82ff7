# storage-51: after a power loss, a damaged end of the log passes for a torn write (open)

**Who found it.** It was a stated limit of both formats, which a review of the promises listed as a bug.

**How it shows.** The power fails, and the last synced batch is then damaged or cut off. The start drops it with no error. Peers restore it, and a sole copy cannot.

**The cause.** Nothing durable says that the last batch was synced, so the disk looks as it would had the power failed just before that sync.

**Why it is open.** Only a second durable write before each acknowledgement could tell the two apart, which would put two syncs in a row on every write. It would report the loss, and could not undo it. That was not built.

**The test.** `TestALogThatHasLostItsEndIsNoticedAfterAPowerLoss` is expected to fail.

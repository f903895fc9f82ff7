# storage-51: after a power loss, a damaged end of the log passes for a torn write

**Who found it.** It was a stated limit of both formats, which a review of the promises listed as a bug.

**How it shows.** The power fails, and the last synced batch is then damaged or cut off. The start drops it with no error. Peers restore it, and a sole copy cannot.

**The cause.** Nothing durable says that the last batch was synced, so the disk looks as it would had the power failed just before that sync.

**No fix has one sync.** Whatever is written with the batch can reach the device without it. To take that for damage would make stale replicas of ordinary power losses, on all hosts of a blackout at once.
So the evidence must be written after the batch's sync, and be synced before the acknowledgement.

**The fix** (`store/attest.go`, `backend.Attester`). That second sync is made for each batch that changes a group with no other voter, in the authority and in the way back. Pebble and bolt sync the `SYNCED` that they had.
flat gets such a file, since its marker shares a sector with the batch. The backend then refuses to open and changes nothing, so the start puts one bit right, names a rollback, or salvages and keeps the files.
A file of the store's own was rejected: by the time it was read, the backend's recovery would have cut the damaged batch away.

An independent test of the core found the same in the way back: after a reboot, a rollback took up flat files without their last write. It is mended by the same change.

**The tests.** `TestALogThatHasLostItsEndIsNoticedAfterAPowerLoss`, unchanged, and `TestASoleVotersLastBatchDoesNotPassForATornOneAfterAPowerLoss` fail without it. `TestOnlyASoleVotersBatchTakesASecondSync` bounds the cost.

**The cost.** Two syncs in a row for each such batch, which the host's other groups in that batch wait for too. Earlier builds ignore the file.

**What is left.** A replica with other voters still drops such a batch without a word. It is unproven after a power loss, and catches up. Under `TrustDisk`, or a vouching without the other holder of that write, the write can be lost; an anchor shows the loss there too.
The same goes for its way back. To have the new program reconcile first was not built: an ordinary power loss looks the same, and a reconciling that then failed on a full disk would leave the mirror incomplete.

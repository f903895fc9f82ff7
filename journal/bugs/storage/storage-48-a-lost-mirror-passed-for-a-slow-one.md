# storage-48: after a kill, `store verify` passed a mirror that had lost a file

**Who found it.** An independent test of storage, on real processes.

**How it showed.** A host is killed, and a snapshot of its mirror is deleted, or its log is cut in half. `store verify` succeeded, and the old program's rollback then refused.

**The cause.** Without a clean stop, whatever the mirror lacked was put down to its lagging.

**The fix.** A mirror that lags must still be a whole replica, so all that its own records name is read. And one that was synced for each batch must have the mark's batch.

**What failed.** At first that was demanded of any attached mirror, and the torture raised a false alarm: a kill takes the batches that Pebble has not synced (`TestAnOfflineVerificationExcusesAMirrorItsUnsyncedBatches`).

**The test.** `TestAnOfflineVerificationAfterAKillFindsAMirrorThatIsNotComplete`.

**What is left.** After a reboot there is no mark, so a log that has lost its end is reported as groups that have yet to catch up.

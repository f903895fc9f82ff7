# storage-86: a host on an old `STORE` deleted the real authority on a volume that came late

**Who found it.** An independent test of the core, on real processes.

**How it showed.** A host ran on an old `STORE`, from when the backend under `--into` was only the mirror. That backend had since become the authority.
- Its volume was mounted over the running host's folder. Two seconds later, with no command, the host had deleted it.
- Or it was mounted just after the start, and `storage abort`, which status advised, deleted it.

**The causes.** A write that failed because the folder had been replaced counted as a fault of the disk, for which the mirror is deleted and made afresh.
And no deletion looked at what it deleted: only an opening compared the sync numbers, which a busy host soon outruns.

**The fix.**
- A mirror whose folder was replaced waits for the operator, and `REACHED` is not written beside it.
- `SERVED-<id>`, beside an authority in another folder, names the run that it serves (`internal/store/served.go`). Before a mirror there is opened or deleted, that must be in the store's own history of runs. If it is not, the backend is kept, and the host stops, to start again as an old disk.
- Earlier builds leave no such file. So a mirror that the start could not see is also looked at before its deletion.

To refuse whenever `OWNER` names another folder was rejected. A volume that is restored in place has the same folder, and a store that was moved has not.

**The tests.** `TestAVolumeThatIsMountedOverAMirrorKeepsItsBackend` and `TestABackendThatHasServedALaterRunIsKeptWheneverItsVolumeComes`. The finder's two scripts pass on real processes.

**The cost.** Two syncs in the background after a start or a switch, under `--into` only. Earlier builds ignore the file, and leave it behind when they delete the backend.

**What is left.** A backend that has served only earlier builds has nothing but its sync number, which proves nothing once the old store has outrun it, on an old copy of both folders or after a start by an earlier build. [storage-91](storage-91-a-restart-forgot-the-unseen-mirror.md) mends the restart by this build. A deletion that is under way as the volume is mounted goes on in it.

**Attack.** An independent test of the fix found three flaws.
- A sound store that had lost `RUNS` took its former authority for a newer one, and went stale. The first run without `RUNS` now deletes a file whose generation it has reached (`TestAStoreThatHasLostRUNSDoesNotTakeItsFormerAuthorityForANewerOne`).
- A file with another store id was taken to mean that the store had been found old already, so its replicas went on counting. But that id may be the later one. The exception is deleted, and a store that was found old is at worst made stale once more.
- A first mend of the former went by the end of the first listed run, which an old `STORE` of 93481c62 soon passed (`TestAnOldSTOREWithoutRUNSDoesNotOutrunItsNewerBackend`). A store that loses `RUNS`, and does not open that mirror in its next run, therefore still went stale. storage-91 mends that, unless the volume is away.

# storage-91: a restart forgot that the mirror had not been seen

**Who found it.** It is what [storage-86](storage-86-a-late-volume-lost-its-backend.md) had left. An independent test of that fix found the second case.

| how it showed | cause | fix |
|---|---|---|
| A host started twice on an old `STORE` before its `--into` volume came. The backend there had since served 93481c62. `storage abort` deleted it, with the only copy of 200 writes. | Only the first start knew that it had not seen the mirror, and where the authority stood then. The second found its mark, and did not look. | The file `UNSEEN` carries that number from start to start, and is durably removed before the mirror is first written (`internal/store/unseen.go`). |
| A store that had lost `RUNS` went stale once its paused mirror was resumed, and status advised that older backend. | Only the first run without `RUNS` can tell that `SERVED` is of its own past, and it looked only when it opened the mirror. | That start looks at once (`forgetServedEarlier`). |

`UNSEEN` names the generation of `STORE`, and is written again with each. Otherwise it would outlast a run of an earlier build that has advanced the mirror, and make a sound store stale.
To refuse every deletion of a mirror that this run has not opened was rejected: a damaged mirror could then never be dropped.

**The tests.** `TestABackendThatHasServedAnEarlierBuildIsKeptThoughTheOldStoreHasRestarted` and `TestAStoreThatHasLostRUNSKeepsItsStandingThoughItsMirrorWasPaused` were expected failures, and are unchanged. `TestASoundMirrorWhoseVolumeCameLateDoesNotPassForANewerOne` guards the other side.
The first case was also shown on real processes, with the programs of 93481c62 and three starts on the old `STORE`: the backend was deleted before, and is now kept and exported.

**The cost.** Two more syncs for each write of `STORE` while a mirror under `--into` cannot be seen.

**What is left.** If an earlier build makes the first start on the old `STORE`, nothing records that the mirror was not seen. Nor is it unseen if an old copy of its folder lies beneath the missing volume. A backend that has served only earlier builds can then still be deleted.
A store that loses `RUNS` while that volume is away for a whole run still goes stale. Both have an expected failure.

**Attack.** The first version named the boot in `STORE`, which no offline tool changes. An independent test found that the file then outlasted a stale take-up and its undo, and an earlier build's rollback, and made a sound store stale. Removing it in the take-up mended only the former. Each of those writes `STORE` first, so the generation mends both (`TestARollbackAndItsUndoDoNotMakeALateMirrorPassForANewerOne`).
The price is that any write of `STORE` by a program that has not read the file, such as a start's salvage, gives that evidence up.

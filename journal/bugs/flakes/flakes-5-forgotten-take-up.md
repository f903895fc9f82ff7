# flakes-5: a stale take-up could be forgotten

**How it showed.** Seed 50033790 of the simulator. After `store rollback --allow-stale` and a reboot, the host started, saved nothing, and lost the batch that had made its replicas stale.
At the next start a replica was proven with a log up to 6, though 7 had been acknowledged.

**The cause.** That batch takes no new sync number, and may go back by one. So the first start wrote a number into `STORE` and the mark that the backend had also had before the take-up.

**The fix.** The first start after a take-up moves the sync number past any that the backend had before (`lower` in `internal/store/open.go`). A backend that has lost the batch is then behind `STORE`, and stale.

**The test.** `TestAStaleTakeUpIsRememberedAfterTheHostHasRun` found the replica proven in both its cases without the fix, and finds it stale with it. The seed passes.

**The cost.** One more sync at that start. No format changes.

**Attack.** Someone else found the same loss after `store discard` between the take-up and the first start, which then knew of no take-up (`TestAStaleTakeUpIsRememberedThoughTheFormerAuthorityIsDiscardedAtOnce`).
Such a discard now raises the number in `STORE` itself. The start finds the disk behind, as it already did if it had a mark that was ahead, so that store must be accepted again.
A third reader found that the discard of an *older* kept backend did so too, and the take-up could then not be undone. Only that of the last one does now (`TestATakeUpCanBeUndoneAfterAnOlderKeptBackendIsDiscarded`, which failed).

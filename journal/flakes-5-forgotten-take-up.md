# flakes-5: a stale take-up could be forgotten

**How it showed.** Seed 50033790 of the simulator. After `store rollback --allow-stale` and a reboot, the host started, saved nothing, and lost the batch that had made its replicas stale.
At the next start a replica was proven with a log up to 6, though 7 had been acknowledged.

**The cause.** That batch takes no new sync number, and may go back by one. So the first start wrote a number into `STORE` and the mark that the backend had also had before the take-up.

**The fix.** The first start after a take-up moves the sync number past any that the backend had before (`lower` in `internal/store/open.go`). A backend that has lost the batch is then behind `STORE`, and stale.

**The test.** `TestAStaleTakeUpIsRememberedAfterTheHostHasRun` found the replica proven in both its cases without the fix, and finds it stale with it. The seed passes.

**The cost.** One more sync at that start. No format changes.

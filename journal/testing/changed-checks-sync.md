# Checks that changed with the store's syncs

| check | change | why |
|---|---|---|
| `TestEPOCHSVouchesOnlyForTheLastHistory`, renamed | It demanded that `EPOCHS` vouch for neither history after a recovery. It now demands that the file vouch for the new one and not the old, and for neither once a history has come back. | The first demand was the loss: [the fix](../limits/impossible-salvage-without-evidence.md). |
| `TestFromTheSwitchOnABatchSyncsEachLogAndItsCopyAndTakesNoReadOrNote`, renamed | It demanded four syncs, each log and each stamp. It demands three, each log and the copy, and still no read or note. | The flag in `STORE` is now used only in format 2, so `withFlag` upgrades the store. |
| `TestAWayBackThatHasLostItsLastBatchesIsMendedOrNotTakenUp`, renamed | It demanded a refusal after the loss of one batch, and let a second pass first. It now allows no time, demands that one or two batches be put back and that the data be whole, and demands a refusal for three or for a large one, of the rollback and of the verification. | The copies replace the renewal of `STORE` each second. The planted bug `dual-flag-not-renewed` became `dual-flag-without-the-copies`. |
| the crash sweeps, `withEachWitness`, `withEachForm`, the back-and-forth and the stress test | They keep their cases and seeds, and have further ones in format 2. | Both orders of syncs must be swept. |
| the simulator | It no longer leaves out `Attest`. Two seeds in five make stores of format 2, and five in seven preview, in place of one in two. So a seed is another run than before. | The same. |
| `test/powercut` | Each test runs in both formats, and those with the real 4e5f285d in format 1 as before. | The same. |
| `TestTheWayBackIsKeptAndJudgedThroughARolloutOfAFix` | It waited for the file `WITNESS` on each host. It waits until each reports its mirror as attached and synced for each batch. | A new fleet has format 2, whose witness is a flag in `STORE`. |
| the fleet's tests whose old program only calls itself 4e5f285d | Their rig gives the hosts a cluster id that upgrades no store. | That is what the real build gets. With format 2, status rightly calls their way back blocked. |
| the workload of `test/powercut` | Its replicas are unproven, where they were stale by omission. | `TestAfterAPowerCutTheBaselinesOldProgramAloneGoesBackWithAllThatWasAcknowledged` failed at its first cut, also before the copies. It had been written for the flag. Every build, by design, lets `WITNESS` vouch for no mirror whose replicas are all stale. The test's demands are unchanged. |
| `TestAPowerCutCatchesARollbackPathThatSkipsTheSyncAfterADirectWrite`, the control of that test | It ignored the old program's refusals, and waited for a silent loss. It now runs the very check that it controls, which must end in a loss or in a refusal for damage. | Flat's stamp shows the skipped sync, so the old program refuses. The control ran for ten minutes without a loss, and was stopped. |
| the tests of `cut_by_take_up_test.go` | They also lose the witness before the take-up. | They got their incomplete way back from the moment without a witness after a switch, which is now closed. Their demands are unchanged. |

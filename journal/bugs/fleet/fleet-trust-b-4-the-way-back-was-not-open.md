# Status called the way back open, and the rollback failed

**Found by** a tester of rollouts, on real processes. The crash loop was known before.

| how it showed | the cause | the fix |
|---|---|---|
| A rollout had halted for a drained host, and `back` restarted none. | Every group with a host of the recorded wave was excused, whichever host was at fault, and though no controller ran. | Only the hosts of a running wave, and ailing ones, are excused. Any other host of the group still counts. |
| A group was in dispute, and status advised the `back` that had just failed. | Disputes were no obstacle. | They narrow the way back. |
| A host in a crash loop was up at that moment. | Only crashes that a supervisor had seen were counted, and no kills. | Each host counts its own deaths in a note (`fleet/relapses.go`). |

**The tests.** `TestAHaltedWaveDoesNotExcuseAHostThatAnOperatorHasDrained`, `TestADisputeNarrowsTheWayBack`, `TestAHostThatKeepsDyingNarrowsTheWayBackUntilItStaysUp`, and the finder's script.

**The cost.** One synced note at each start and each orderly stop, which earlier builds ignore. A host that was killed twice in quick succession narrows the way back for a minute.

# storage-103: the export of a kept backend was called partial

**Who found it.** The script `storage/7`, run again after the redesign of probation.

**How it showed.** `store export --kept` wrote the last copy of a write, and exited with status 1, because "the host was on probation".

**The cause.** Probation now also follows a change of build outside a rollout, and a host whose replicas are stale may never pass it. The export applied that verdict to a backend on which the host no longer ran.

**The fix.** Outside a rollout, `fleet.CheckKeptExport` leaves probation out. During one it still counts, since the kept backend may be a canary's.

**The cost.** None.

**The test.** `TestOutsideARolloutAProbationDoesNotMakeTheExportOfAKeptBackendPartial`.

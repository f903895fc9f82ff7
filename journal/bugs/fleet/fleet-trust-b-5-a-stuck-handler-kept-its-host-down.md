# After a handler had hung, the rollout of its fix took a host down

**Found by** a tester who built a card service on the kit, on real processes.

**How it showed.** A handler looped for ever. Its host closed its ports for the rollout, and never exited. The supervisor did not kill it, and every group had lost a replica.

**The cause.** `Host.Close` waited for the kit's background work, which waited for the handler's lock. The supervisor's timeout ran only when the supervisor itself was stopped.

**The fix.** The kit does not wait if a machine is still open once the agent has closed, and its monitor gives up on a busy machine. The supervisor's timeout starts when a host asks for a restart.
A group that hangs has stored no state, so its rollout needs `--no-compare`, as [a stopped group without one](fleet-trust-b-1-a-fix-runs-answered-commands-again.md) does.

**The tests.** `TestAHostClosesThoughAHandlerNeverReturns`, a new case of `TestWhichReleaseRunsNext`, `TestAGroupThatHangsGetsANewBuildOnlyByAFlag`, and the finder's script with that flag.

**The cost.** A host that needs longer than `--stop-timeout` to restart is killed.

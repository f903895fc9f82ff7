# money-7: "not applied" of a write that had run

**Who found it.** A tester of the core.

**How it showed.** A write with the caller's own id succeeded. Its late retry through `route.Client.Do` matched `ErrNotApplied`, which allows a fresh write, and that pays twice.

**The cause.** The client counted only this call's attempts. The kit's `Do`, whose ids are always the caller's, made the same mistake for overload and for a caller that left a batch.

**The fix.** Both weaken the refusal as `Group.Do` does: it matches `ErrUnknown`, and not `ErrNotApplied`. A command that the kit's client itself finds invalid keeps `ErrNotApplied`, since no call could have sent it.

**The cost.** None.

**The tests.** `TestARetryThatIsRefusedIsNotCalledNotApplied`, and a step of `TestASecondKindCountsEachWriteOnceAndItsReadOnlyReplicaShowsEach`.

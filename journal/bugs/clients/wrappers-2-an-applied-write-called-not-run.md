# An applied ONCE was answered "not run" when it was resent

**Found by** a tester of the clients' record, on real processes.

**How it showed.** redis-py resent an applied `ONCE` after its reply was lost and the hosts had died. Its caller got only `ERR not run`. With full disks, 3,468 resends of applied writes got `DISKFULL`.

**The cause.** Each refusal described one attempt, but a library tells its caller only of the last. The same held for overload, a stop, a closed slot, a pipeline that is too large, `NOAUTH` and a refused `SELECT`, at a proxy and at a host's own server.

**The fix.** All errors for untagged commands pass one place, the connection's writer. There an error for a `ONCE` becomes `UNKNOWN`, with the refusal as its reason, unless it is true of every attempt (`kv/internal/front/once.go`).
Those are errors about the command itself, results that the group keeps for the id, and `FEATURE`, before which a replica catches up to a read index. Tagged commands are left alone, since their senders track their attempts.

We chose `UNKNOWN` over a new word, because every existing caller already answers it rightly, by sending the same id again. A mark cannot exempt a first attempt, since callers resend an id through their wrappers.

**The cost.** A first attempt that meets a full disk or overload also gets `UNKNOWN`, and counts under that word in `afloat_door_errors_total`.

**The tests.** `TestAWriteWithItsClientsIDIsCalledNotAppliedOnlyIfThatHoldsForEveryAttempt` and `TestAResendThatFindsNoLeaderOrLacksThePasswordIsNotCalledNotApplied`.

# service-170: three more ways for a first attempt to run behind its resend

**Found by** an independent check of clients' records, on real processes. In each, one cut of 7.5 s let an old `SET` of go-redis undo a later one that had been acknowledged.

[service-156](service-156-a-first-attempt-behind-its-resend.md) has writes that come after a long silence wait for their connection's close. These escaped that wait.

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| The cut began inside a `SET` of 2 KB, from a client without a name. | Only the silence ahead of a pipeline was looked at. | A first write that ends a timeout after its pipeline began waits too. | `TestAFirstAttemptThatWasCutWithinItsWriteDoesNotRunBehindItsResend` |
| go-redis 8 had opened a connection, and its first packet was held up. | A host's port passes a connection on with its first bytes, so the door saw no silence. | The door asks the kernel how old the connection is. | `TestTheSilenceAheadOfAConnectionsFirstInputCountsFromItsOpening` |
| A pipeline of 50 KB took over 0.5 s to arrive, and 305 adds counted twice. | The wait ended after 0.5 s, and the close is behind all of the pipeline. | Such a wait lasts for up to four fifths of the timeout. | `TestALongFirstAttemptThatTricklesInAfterItsResendDoesNotRun` |

The finder's three scripts now pass.

**The cost.** The first pipeline after an idle timeout starts only when all of it has come. If that takes go-redis over 3 s, or 1.8 s before 9.22, all of it gets `ERR not run`, where its head used to run.

**What is left.** go-redis without a name and redis-py have no such deadline, so the head of a held-up pipeline runs if the rest needs over 2.4 s. The kernel is asked only on Linux.

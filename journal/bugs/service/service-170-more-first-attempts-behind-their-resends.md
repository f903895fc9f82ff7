# service-170: three more ways for a first attempt to run behind its resend

**Found by** an independent check of clients' records, on real processes. In each, one cut of 7.5 s let an old `SET` of go-redis undo a later one that had been acknowledged.

[service-156](service-156-a-first-attempt-behind-its-resend.md) has writes that come after a long silence wait for their connection's close. These escaped that wait.

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| The cut began inside a `SET` of 2 KB, from a client without a name. | Only the silence ahead of a pipeline was looked at. | A first write that ends a timeout after its pipeline began waits too. | `TestAFirstAttemptThatWasCutWithinItsWriteDoesNotRunBehindItsResend` |
| go-redis 8 had opened a connection, and its first packet was held up. | A host's port passes a connection on with its first bytes, so the door saw no silence. | **Undone,** as below. The door asked the kernel how old the connection is. | `TestTheSilenceAheadOfAConnectionsFirstInputCountsFromItsOpening` is expected to fail. |
| A pipeline of 50 KB took over 0.5 s to arrive, and 305 adds counted twice. | The wait ended after 0.5 s, and the close is behind all of the pipeline. | Such a wait lasts for up to four fifths of the timeout, or two fifths for a named go-redis. | `TestALongFirstAttemptThatTricklesInAfterItsResendDoesNotRun` |

The finder's three scripts passed with those.

**Attack.** An independent test found two costs with no fault.
- At first a named go-redis waited for four fifths too, and its commands must start within three. A batch that took 3.5 s to arrive after each idle spell never ran. It now starts in time (`TestASlowPipelineOfGoRedisRunsThoughItsConnectionWasIdle`).
  On real processes its last seventh, which comes after 3 s, still gets `ERR not run`, and that can close its slots to the next batch. Before, a batch of small writes ran whole.
- A script that connects, sends arrays in lower case 3 s later and closes its side at once has those writes refused. The door cannot tell it from go-redis 8, so the second fix was undone. Such a script is still refused at a door beside an application, after a later silence, or if its first write takes 3 s to arrive, with an error that now says why
  (`TestAScriptInLowerCaseIsServedThoughItClosesItsSideBehindLateWrites` is expected to fail).

**The cost.** Besides that, the first pipeline after an idle timeout starts later, if it is long.

**What is left.** The head of a held-up pipeline still runs if the rest outlasts the wait: 1.2 to 2.4 s.

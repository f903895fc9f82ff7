# A state machine and its callers shared bytes with the log (library-3)

**How it showed.** A machine that decoded `Command.Data` in place, or a proposer that reused an echoed result, changed an entry that the disk did not have yet. After a restart one host answered `ONEtwosix`, and another `ONETWOSIX`.

**The cause.** `Apply` was given slices of the log's entries. Results and queries were passed on as they were too, so a caller that changed its answer could change the machine's state, or a constant that every caller gets,
and a machine that reused a buffer changed earlier answers, and what the session table gives to a retry.

**The fix.** Whatever crosses between the machine and anyone else is copied.

| bytes | copied |
|---|---|
| a command | by `Submit`, as before, and for `Apply`, in one buffer for each batch |
| a result | when `Apply` returns: once for the session table, and once for the caller or the follower that forwarded it. Each retry got its own copy already. |
| a query | by `SubmitRead` too, since a query can outlive a read that has timed out |
| a query's result | when `Query` returns |
| a snapshot, or a first state | by the store's writer and reader, as before |

**The tests.** Without the fix both cases of `TestWhatBecomesOfACommandsBytesInApplyDoesNotChangeTheLog` and of `TestAStateMachineAndItsCallersShareNoBytes` fail. With it they pass.

**The cost.** One allocation and copy for each batch, one more for each result, and two for each read. [With all the fixes](../../results/cost-of-the-fixes.md), a write to one group takes about a tenth more processor time, probably for this. No format changes.

**Attack.** Someone else read every crossing, and found none that is shared. But the new comment on `Query` invited a machine with `ConcurrentQueries` to return a part of its state, which `Apply` can change between the machine's
unlocking and the copy. Only the machine can copy under its own lock, so the comment again forbids that.

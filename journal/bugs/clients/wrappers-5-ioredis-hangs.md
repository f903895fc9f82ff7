# A wrapped ioredis 5 hung after one broken connection

**Found by** the tester of the contracts with other programs, on real processes.

**How it showed.** With `autoResendUnfulfilledCommands: false`, later calls waited for ever although the client was ready.

**The cause.** That version never settles the commands that were under way, and the wrapper waits for all replies after a failure.

**The fix.** The wrapper turns the option on, also for each node of a cluster. Its guard already stops the resend of a write.

**The cost.** A read is retried although the option said not to.

**The test.** `TestAWrappedStockClientSendsWhatTheBareOneDoesAndNoWriteTwice`, which has that option among the others.

# A mutex stopped the fake clock

**Who found it.** CI, which refused a whole delivery for it.

**How it showed.** `TestAFullDiskMakesWritesWaitAndLetsTheDatabaseOpenAgain` hung until its package's limit of 20 minutes. Repeated alone, it hung in 12 of 47 runs. It had been merged without its twenty runs.

**The cause** was in the test. A write-back of the kit ends by taking its machine's mutex. The test's next write could take that mutex first, and then sleep for room on the full disk.
The fake clock moves only when every goroutine is durably blocked, and a wait for a mutex does not count as that. So the sleep never ended. On a real clock it does.

**The fix.** Each write first waits until the last write-back has ended. No assertion, limit or seed changed. The test then passed 1,200 of 1,200 runs, on 1 to 7 processors.

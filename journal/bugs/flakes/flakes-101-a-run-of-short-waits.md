# flakes-101: a run of short waits sent a large write too often

**Who found it.** Repeats of each test. `TestALargeWriteIsSeldomSentToAHostThatStaysBusy` failed in 9 runs of 3,000: the write was sent 31 times in 10 s, where 30 are allowed. CI runs it twice.

**The cause was in the Go client**, which the doors use too. Its backoff after a refusal as overload is meant to hold retries to about 100 KB a second.
But each wait was drawn from between half of the backoff and all of it. For a write of 64 KiB that allows 218 KB a second, or 39 attempts in the test.

**The fix.** Chance takes at most a quarter off a backoff of over 50 ms, which only an overload causes. The test then cannot see more than 28 attempts. It is unchanged, and passed 9,000 runs.
Holding the mean of many runs to the limit would also have ended the failures, but would have let a single run exceed it.

**The test** is `TestChanceTakesAtMostAQuarterOffTheWaitOfALargeWrite`. It failed 200 runs of 200 without the fix, and passed 9,000 with it.

**Cost.** Those waits are a sixth longer on average. The longest is still 600 ms, and a few small writes wait as before.

# fleet-62: a status that ran out of time said that no host answers

**Found by** the independent check of promises, on later code that was [set aside](../../design/work-that-was-set-aside.md). It was repeated on real hosts of 93481c62.

**How it showed.** With one machine of three silent, `afloat status --timeout 1s` said "none of the 3 hosts answers; is the fleet running?".

**The cause.** The wait for that machine used up the time. The fetch of the directory then failed, and the survey was begun again with a context that had ended.

**The fix.** It is not begun again, so the error says that the time ran out.

**The test.** `TestAStatusThatRunsOutOfTimeAfterItsReportsDoesNotSayThatNoHostAnswers`.

# flakes-14: three tests of the Go client took a scout for the write

**How it showed.** `TestAWriteKeepsItsNumberWhileAnAttemptIsUnanswered` failed once in CI: the "first attempt" had no id. It and two like it failed 13 of 720 runs, with sixteen processes on two cores.

**Cause.** The tests. They take the first request that a host is asked for the write, and their client sends a scout after 5 ms. Since [app-2](../app/app-2-first-write-and-a-silent-host.md) a read comes before the first write, so a scout often got ahead.

**Fix.** Until the first attempt has arrived, the client reaches no other host, and it needs no index. Its patience, the faults and the assertions are the same.

**Test.** Those three, which then passed 720 of 720 under the same load. **Cost.** None.

# pauses-6: a drain under overload sent leadership round, and writes timed out

**How it showed.** Ten groups changed their leader 28 times in 3 s, and 16 writes had an unknown outcome.

**Cause.** A new leader that had not applied its inherited log in a fifth of a timeout handed over, though nobody else had applied it either. And a write that was sent again queued last at the shared window, though it could no longer be refused.

**Fix.** That lag counts only once another voter has come as far. Such a write goes first in line.

**Test.** `TestALeadershipTransferWorksUnderOverload` failed in two cases, and passes unchanged.

**Cost.** None was seen.

**Attack.** Someone else read it, saw its test fail without it, and found nothing.

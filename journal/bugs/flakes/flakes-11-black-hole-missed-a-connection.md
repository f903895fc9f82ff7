# flakes-11: a test's black hole could miss a connection

**How it showed.** `TestAPeerWhoseLinkDiesInSilenceIsSuspected` failed about once in 40 runs on a busy machine.

**Cause.** The test. Its black hole takes only the connections that host a has dialled. If b dialled the data lane first, b was still heard, and so was rightly not suspected.

**Fix.** Host a opens both lanes before b is told to keep them. The fault and the assertion are the same. **Cost.** None.

# fleet-archive-19: a fenced fleet acknowledged writes

**Found by** a tester who attacked the fence.

**How it showed.** `afloat fence` succeeded with host 3 down. Host 3 came back beside fenced host 1, was elected, and acknowledged 4,811 writes in 12.5 s.

**The cause.** Only a leader's or an entry host's own knowledge refused a write, and a fenced host still voted and replicated.

**The fix.** In the application's groups, a fenced host drops the messages of every peer that has not announced the same order. It does so from before it opens a port.

**The cost.** Groups may hold an election while the order spreads.

**The test.** `TestAFencedHostHelpsNoPeerThatHasNotHeardOfTheFence`.

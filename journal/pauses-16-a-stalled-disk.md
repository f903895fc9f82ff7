# pauses-16: a stalled disk beside a returning follower paused a group for 2.03 timeouts (open)

**How it showed.** The simulator's seed 123000093 at 171ec37, one of 25,000: "group 1 completed no write for 4.067s", with an election timeout of 2 s. Two timeouts are allowed.

**The cause** is not traced, and no fix has been tried.

**The test.** `TestAStalledDiskBesideAReturningFollowerCostsOneElection` is expected to fail.

# A majority cannot always serve during a probation, if no answer may be wrong

**The case.** Of three hosts, A runs a new build on probation, B is down, and C runs the old build but is behind the start of A's log. A and C are a majority.

**Two runs that the hosts cannot tell apart.** In one the new build is sound. In the other it has run one command wrongly, among those that C lacks and that A has since compacted away, and the state that results is one that other commands could have led to.
C has neither those commands nor any state after them, so it has nothing to check A's state against. To serve in the first run is to answer wrongly in the second.

**Keeping the log does not help in general.** A would have to keep all of it, and the state from before its probation, for a soak of any length. And if C is on probation too, or A's files have replaced that state, nobody can run the old build over it.

**So the group waits,** for every kind. It serves again when B returns, or when an operator runs `afloat host end-probation`. With one replica down or upgrading, and the others current, nothing waits.

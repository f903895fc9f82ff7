# fleet-98: a repair obeyed the leader that old copies of a moved group had elected

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Groups had moved from one cell to another, and the first cell was restored from older copies of its disks. Those elected leaders. Status spoke only of an unfinished change, and `repair` succeeded and did nothing. After a later death it drove the old copies, which stopped the sound replicas.

**The cause.** A survey took the leader with the highest term, whoever its voters were.

**The fix.** A survey notes a group with two leaders that have no voter in common, or with one leader outside its placement while the placed hosts elect. Status names it first. No move touches it, a command that would have fails, and none of its hosts can be spared.

**The tests.** `TestNoRepairOrRestartRestsOnALeaderThatOldCopiesHaveElected`, and the finder's script.

**The cost.** Such a group is not repaired until the old copies are stopped. A leader that wakes after its whole group has moved looks the same, until it steps down.

**Two sets that share a voter** were missed at first. Two views now fork if one has a majority that the other does not know as voters, or if each leader is followed by a majority of its own.
`TestStatusNamesTwoSetsOfVotersThatShareOne` failed without that.

**What is left.** This does not keep the old copies from electing.

# core-150: hosts without their volumes answered for those, and old disks served

**Who found it.** An independent test of [core-141](core-141-old-disks-outran-their-answers.md), on real processes.

**How it showed.** A group grew from three voters to seven. After a blackout the first three were on old disks, and three newer ones started before their volumes were mounted. Another group had a leader, so the empty folders joined the cluster.
The old disks then served the value from before an acknowledged write.

**The cause.** Any handshake counted as an answer to a start's question. The notes that would have shown the disks to be old were on the volumes.

**The fix.** The handshake says whether the sender's store is accepted, in a flag that earlier builds skip. One that is not counts as silent, and is asked again, also while it is connected.
Such a repeated question has a flag too, or its connection would replace the one on which that host is getting a snapshot.
A voter whose seat is not accepted by the asker's own log is not counted as silent, since the election needs its vote anyway. Otherwise a group with two replaced disks would not survive a blackout.

**The tests.** `TestOldDisksLoseNoWriteThoughTheHostsThatKnowBetterHaveJoinedAgainWithoutTheirVolumes` was expected to fail, and passes unchanged. So does the tester's script, on ten real hosts.
`TestAfterABlackoutAGroupWaitsForTwoNewStoresOutsideItUntilOneIsAccepted` has the wait and the way on, and `TestAStoreThatIsNotAcceptedGivesNoAnswerAndKeepsItsConnectionsWhileItIsAsked` the transport's part.
The simulator has the rule, and its operator now accepts such stores when a replica's status asks for that. The models are unchanged, since they already let any host be silent.

**The cost.** With two hosts that nobody has accepted, or one and a dead one, a group without a proven majority waits for an acceptance or a vouching. Two of the simulator's first 4,000 seeds met that.
A host that has rebooted makes a handshake with each of those in every election timeout, until at most one is left.

**What is left.** A host of an earlier build does not set the flag. An operator who accepts the folder beneath a volume makes it answer.

**Attack.** An independent test on real processes showed the cost without a blackout. Beside two spares that nobody had accepted, two of three voters rebooted together, and the group waited though all five hosts were up. One `host accept` ends such a wait.
Status had called the fleet healthy, and its whole command is the vouching. The fix stays, since a new spare looks just like a host without its volume, and the old bug was a wrong read. The README's known issues have this.

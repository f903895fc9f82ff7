# A group is recovered while its majority is only cut off

**What happens.** An operator names hosts as dead, and recovers their group from a survivor. Those hosts are alive, and a majority, so they go on serving the old history to the clients that reach them.
They stop once they reach a host that knows of the recovery.

**The risk.** Until then the two sides give different answers, against promise 3. What the old side acknowledges is not in the recovered group, against promise 15; it stays on those hosts. Switch them off before you name them as dead.

**The argument.** The survivor hears the same silence from dead hosts as from hosts that are cut off, for any length of time, and a recovery exists for the first. The majority sees a minority fall silent, and must serve through that.
No message passes between the two, so neither can act on what the other does.

**What was tried against it,** by someone who had not written it. [Three ideas](../design/what-a-host-cannot-know.md) had failed already, and these fail too.
- *Having the survivor wait until a lease of the majority has run out.* To be of use, that lease must need the survivor to renew it. Then a minority's death stops the group.
- *A lease from the directory, which a recovery waits out.* In the test the given-up hosts are the directory's majority too, and renew it themselves. Elsewhere it would stop every group whenever the directory is down. This was reasoned, and not built.
- *Having clients carry the news.* It helps only a client that has been on both sides, and stock clients carry nothing.
- *Having the recovery ask from the operator's machine too.* It does, and is refused if the group serves within its reach. A cut can hide the majority from both.
- *Merging the histories afterwards.* Both have given answers that exclude each other, such as two successes of one compare-and-swap.

**Verdict.** It cannot be mended. Only something that switches the old hosts off could. `TestARetiredMajorityThatReachesNobodyElseAcknowledgesNothing` shows it, and is expected to fail.

# fleet-118: after a freeze, `/readyz` said 200 while the host was catching up

**Who found it.** An independent test of the operator's tools, on real processes.

**How it showed.** A host was probed once, frozen while its group took 60 MB, and thawed. It answered 200 while it was 120 entries behind.

**The cause.** A host keeps its leaders' word that it has caught up until a probe sees some trouble of its own. A frozen host sees none, and knows its leader again at once.

**The fix.** It also drops that word while a replica lacks an entry that a leader has said is committed. To ask at every probe would be simpler, but one frozen host would then hold up the probes of all its peers.

**The tests.** `TestAHostCountsItsReplicasThatAreBehindAndThoseThatWaitToBeSetAside` and `TestAHostThatLacksACommittedEntryDoesNotRelyOnItsLeadersEarlierWord` have a half each. The finder's script now gets 503 throughout.

**The cost.** Under load, a probe of a follower that trails asks that host's peers for their reports.

**What is left.** A thawed host is ready until it has read a leader's first message, and again while it only applies what it has fetched, if no probe came in between.

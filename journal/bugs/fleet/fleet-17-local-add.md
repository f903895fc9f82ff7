# fleet-17: `local add` started a host that never joined

**How it showed.** Once all founders of a local cluster were retired, a new host waited for ever for a cluster to join.

**The cause.** Each local host gets the cluster file of the founding, and asked only the hosts in that.

**The fix.** A later host is also given the hosts that were added before it, with `--join`.

**The test.** `TestALocalHostJoinsThoughEveryFounderIsRetired`. Without the fix host 7 has not joined after 15 s.

**The cost.** None.

**Attack.** It held. The first host to be added is told of no later one. It was started on an empty folder after every founder was retired, and its peers refilled it.

# Adding groups cost their number squared

**Found by** a developer, who needed 25,000 groups for another measurement.

**How it showed.** `afloat group add` on three hosts took 25 s for 4,000 groups, and had made 12,500 after 150 s. Reading the status of all replicas was a third of the hosts' processor time.

**Cause.** Each new group is raised to the committed level by the order of a commit, which makes the leader read all of its replicas.

**Fix.** The order names the group. 4,000 groups now take 7 s, and 40,000 take 87 s, on three shared cores.

**Cost.** None. Hosts of 0.0.6 and 0.1.0 know the field, and ignore it.

**Test.** `TestANewGroupIsRaisedByAnOrderForItAlone`.

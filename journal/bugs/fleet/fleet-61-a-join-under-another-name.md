# fleet-61: the help's own `--join` never joined a named cluster

**Found by** an independent test of an operator's tasks.

**How it showed.** The example lacked `--cluster-name`. The host logged only that it had found no cluster, and advised `afloat init`. With the flag added it failed at every start, since its store now had the default name.

**The cause.** The refusal of the host that it asked was dropped like any failure to reach that host.

**The fix.** That refusal has a code. A host that has nothing but join addresses, and gets it, does not start, and makes no store. The help and the runbook name the flag.

**The test.** `TestAHostThatJoinsUnderAnotherNameIsToldSoAndCanThenJoin`. The finder's script passes.

**What is left.** Hosts of 93481c62 send no such code, so a host that asks only those waits as before.

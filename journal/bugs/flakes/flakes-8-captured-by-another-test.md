# flakes-8: one test's cluster could capture another test's new host

**How it showed.** Once, a test's first `Init` failed with "it has already been founded".

**Cause.** Peers go on dialling a stopped host's port, which the system may give to another test's host. Tests share the default cluster name, and a new host joins the first leader that connects.

**Fix.** `afloattest` unplugs a host when its listener closes. `TestAnAddedMembersAddressReachesTheOthers`, which uses real addresses, has a cluster name of its own.

**Test.** `TestNobodyDialsThePortOfAHostThatHasStoppedWithoutKill`, which fails each time without the fix. **Cost.** None.

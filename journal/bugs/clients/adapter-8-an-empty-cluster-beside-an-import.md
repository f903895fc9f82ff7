# adapter-8: a first server began an empty cluster beside an import

**Found by** a tester of the clients.

**How it showed.** A voter without its old folder bootstrapped alone, and served 0 of 100 payments.

**The cause.** A sole voter ignored polls, and a poll ended at the first voter that was down.

**The fix.** Every importer keeps telling each old voter that it is one, and such a server does not bootstrap. One that hears nobody for two election timeouts still does, as under hashicorp/raft.

**The cost.** Four small connections to each voter per election timeout, during the import.

**The test.** `TestAVoterWithoutItsOldFolderBeginsNoClusterOfItsOwn`.

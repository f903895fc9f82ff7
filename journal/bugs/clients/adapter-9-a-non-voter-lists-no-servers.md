# adapter-9: a non-voter listed no servers during an import

**Found by** a tester of the adapter.

**How it showed.** The program took itself for a new server.

**The cause.** Only candidates for the bootstrap had a configuration.

**The fix.** `GetConfiguration` returns the old log's until there is a replica.

**The cost.** None.

**The test.** `TestAVoterWithoutItsOldFolderBeginsNoClusterOfItsOwn`.

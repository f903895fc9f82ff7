# money-8: a peek's index was lower than what it saw

**Who found it.** A tester of the core.

**How it showed.** A restarted host with state on disk answered a peek with the count 100 and the index 2. `PeekAfter(2)` on a lagging host then gave 10.

**The cause.** A peek may run while the machine's files are ahead of the applied log, but reported the applied index.

**The fix.** It reports the larger of that and the index of the files, with and without concurrent queries.

**The cost.** None.

**The test.** `TestAPeeksIndexCoversWhatTheMachinesFilesHeldAtItsStart`.

# flakes-2: a test of the transport reopened only one lane

**How it showed.** `TestAConnectionThatIsReplacedAtOnceIsReportedAsALoss` failed in 1 of 63 runs, and always with a sleep of 100 ms before it closes the connections.

**Cause.** The test. A loss is reported once both lanes are open again, and the test reopened only the data lane. It passed when the detector's first report happened to dial the other. A host calls `KeepConnected` in every election timeout.

**Fix.** The test opens both lanes first, and calls `KeepConnected` after closing them. Its assertion is the same. **Cost.** None.

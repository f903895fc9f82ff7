# service-190: writes that waited for other doors were in no budget

**Who found it.** A run of the long test `TestOverloadGetsTryAgainAndTakesBoundedMemory`, which only `make test-full` includes.

**How it showed.** With two of three hosts frozen, 1,024 connections sent writes of 1 MiB to the third. It took 2,037 to 2,185 MiB, where the budget is 256 and the test allows 1,024. At 93481c62 it took 258.

**The cause.** A pipeline's first write waits for the other doors' notices, to learn whether it is a resend. By then the reader has given back what it had reserved, and the queue has not yet charged the request.
So every connection could wait there with one command, and silent hosts make the wait long.

**The fix.** The write's entry counts against the budget while it waits. The host then took 646 to 727 MiB in three runs. That is within the two to three times its budget that a full door is known to take.

**The test** is the one that found it, unchanged. It runs on real processes.

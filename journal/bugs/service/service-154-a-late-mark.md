# service-154: a marked connection went to the door

**Found by** an independent check of the promises (266).

**How it shows.** On a real host, a connection is opened, 1,100 silent ones follow, and only then does the first send its mark. `CLUSTER HOSTS` is then unknown to it, so the door has it.
It reaches the host if the 1,100 come first, or if they send anything.

**The cause.** Only 1,024 connections wait for their first bytes, and the oldest then goes to the door.

**Not fixed.** The door serves such a Go client rightly, with one more hop. No bounded wait can tell it from the silent ones.
To close it at its mark was not built: for as long as a flood lasted, a distant client would then get no service at all.

**The test.** `TestAMarkLeadsToTheHostThoughSilentConnectionsHaveComeAheadOfIt` is expected to fail.

# flakes-3: the simulator's operator gave its last vouching before the storm had ended

**How it showed.** Seed 50003493 at ea7e7c7: "group 1 takes no write without host 1".

**Cause.** The simulator. Its operator vouches for the last time two election timeouts after all has settled, but left out a sync that the storm had slowed, which ended 1.8 s later.

**Fix.** `settledAt` counts `laggingUntil`, as two other places do. No limit, fault or draw has changed.

**Test.** That seed, at ea7e7c7 with only this change. A later engine makes it another run. **Cost.** None.

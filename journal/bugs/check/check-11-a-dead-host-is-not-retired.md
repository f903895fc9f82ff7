# check-11: `repair --dead` succeeded without retiring the host

**How it showed.** In the rig's stage `members-mixed`, at 724540c with seed 91, `repair --yes --dead 5` ran while host 4 was down for a second. It moved every replica off host 5, printed "Every group has its replicas",
and exited with 0. Host 5 was not retired, so status stayed unhealthy, and its key would still have been admitted. Nothing was lost. It breaks promise 76, and what 62 and 95 rest on.

**Cause.** The plan took hosts 4 and 5 for lost, and gave the only spare to host 4's replicas, though it was in host 5's zone. Host 5 then still held some, so `planRepair` dropped it from `Dead`.
`Repair` plans again without the hosts that have returned, but starts from that shortened list. The second plan had no blocker, and nobody to retire.

**Fix.** The plan keeps the hosts that were declared dead and would still hold replicas (`Relocation.DeadInUse`), and prints them. `Repair` plans again with all of them, and fails unless each is retired.
That includes one which has returned: it is spared, as before, but the command no longer succeeds in silence.

**Tests.** `TestARepairThatSucceedsHasRetiredTheHostsThatWereDeclaredDead` and `TestARepairSaysThatItHasNotRetiredADeadHostWhichReturned`. Without the fix the repair returns nil in both, and has retired nobody.

**Cost.** One new field in the plan. No format changes.

**Attack.** Someone else read it, and saw both tests fail without it. Nothing was found.

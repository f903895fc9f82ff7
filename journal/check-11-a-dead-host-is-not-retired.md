# check-11: `repair --dead` succeeds without retiring the host (open)

**How it showed.** In the rig's stage `members-mixed`, at 724540c with seed 91, `repair --yes --dead 5` ran while host 4 was down for a second. It moved every replica off host 5, printed "Every group has its replicas",
and exited with 0. Host 5 was not retired, so status stayed unhealthy, and its key would still have been admitted. Nothing was lost. It breaks promise 76, and what 62 and 95 rest on.

**Cause.** The plan took hosts 4 and 5 for lost, and gave the only spare to host 4's replicas, though it was in host 5's zone. Host 5 then still held some, so `planRepair` dropped it from `Dead`.
`Repair` plans again without the hosts that have returned, but starts from that shortened list. The second plan had no blocker, and nobody to retire.

**Fix.** None yet. The plan should keep the hosts that were declared dead, and `Repair` should fail unless each is retired or has returned. Until then, running the command again retires the host.

**Test.** `TestARepairThatSucceedsHasRetiredTheHostsThatWereDeclaredDead`, which is expected to fail.

# fleet-14, driver-2: a restart rested on old reports

**How it showed.** A peer had been down for 5 or 6 s, and the driver restarted a host that the group then needed. It had stalled while it printed "restarting", or waited for a machine without power, or for the directory to confirm
its claim. It also ran the restart command, with no check, for a host that served and that only it could not reach. Two siblings were found: one slow report aged the others, and an order could wait in the network or in the host's drain.

**Cause.** Nothing bounded the time between the last look and the restart, and silence was taken for being down.

**Fix** (`fleet/freshness.go`). A look counts for 2 s from when it was asked for. Hosts that are taken for dead are asked first, and briefly. A report has the host's own clock, the order names that, and the host refuses it 4 s later,
which covers every delay without comparing clocks. A silent host is restarted only if a majority acknowledges without it, or its group has long had no leader. A host that never takes the order is undrained, and its release is not blamed.

**Tests.** Those of `restart_on_an_old_look_test.go` and `stalled_before_the_restart_test.go`. Without the fix each of the six restarts the host.

**Cost.** Hosts that always take over 2 s to report halt a rollout, and `back` passes over them. Reports and orders have a new field, which is sent only to hosts that report it, so an earlier build has only the driver's check. Speed was not measured.

**What is left.** A peer can still fail within those seconds, or during the restart. A [command that has itself stalled](../../limits/impossible-stalled-command.md) may act at any time.

**Attack.** The bound had closed the way back for all the peers of one host that reports slowly. Going back now takes that host for dead (`TestAHostThatIsSlowToReportKeepsNoPeerFromGoingBack`).
A look's age included its wait for a round, which is 2 s after 2,000 reports, so no look would have been fresh in so large a run (`TestTheWaitForARoundDoesNotCountTowardsTheAgeOfALook`).
And `back` could go on to a peer while a host would still obey an order that was on its way, since it counted from the look's start and the host from its report
(`TestGoingBackPassesOverAHostOnlyOnceItWouldRefuseTheOrderThatIsOnItsWay`). Each test failed before its mend. A host of ea7e7c7 has no such bound.

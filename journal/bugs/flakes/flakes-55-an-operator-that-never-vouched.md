# flakes-55: the torture's operator never vouched beside an empty host

**Found by** running continuous integration on busy cores.

**How it showed.** `TestEveryPromiseHoldsUnderTorture` emptied a host 2 s after a blackout, and no group had a leader a minute later. Status asked for a vouching all the while.

**The cause.** After a blackout, a group that has lost a disk waits for a vouching, as is documented. The torture's operator gives one only once it sees a stale replica on that host. But an empty host gets replicas only from a leader, and here none reached it in time.

**The fix.** It also vouches if that host has no replica at all, and no group has a leader. A second reader asked for that last condition, so that a host which fails to join is still caught, and then found the check as strict.

Status also told the operator to mend the routes to that host, since [the fix of driver-62](../driver/driver-62-safe-to-stop-allowed-an-outage.md) took its refusals for cut links. It no longer does (`TestAHostThatHasYetToJoinIsNotCalledCutOff`).

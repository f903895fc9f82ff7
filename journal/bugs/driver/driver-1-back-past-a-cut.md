# driver-1: one host that was cut off kept the whole fleet from going back

**How it showed.** Three cells of five were on v2, and host 6 was cut off from its peers, from the operator, or from host 7 alone. Two runs of `back` left 8 to 10 hosts of the sound cells on v2, with messages that named the wrong fault.

**Cause.** `back` went on only past a host that was silent, a last majority or unaccepted, and began only once every leader had reported.

**Fix.** It passes over every host that fails its turn, except one that does not come up. A replica that is cut off is [ailing](../fleet/fleet-7-back-from-a-broken-group.md), so the peers of its host go back too. If a silent host still leads,
the driver asks the followers twice, and counts on those that have reached what the furthest had (`fleet/unseen_leader.go`). A switch back no longer waits for its groups to be whole. A host that cannot check an order with the directory says so.

**Tests.** `TestAHostThatTheDriverCannotReachKeepsNoOtherCellFromGoingBack`, `TestThePeersOfALeaderThatTheDriverCannotReachGoBack`, and the three drivers of `scripts/driver/back-with-a-host-cut-off.sh`. Without the fix those hosts stay on v2.

**Cost.** Each such host costs a few times the patience. One that cannot reach the directory stays on the new release, since it cannot tell the driver from one that was superseded.

**Attack.** The three runs of the script passed again, beside other load. Two hosts that are neither silent nor sound held their peers up in the same way: [a slow one](driver-2-restarts-on-old-reports.md), and [one that keeps crashing](driver-10-back-from-a-crash-loop.md).

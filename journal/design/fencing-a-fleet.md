# Fencing a fleet that was replaced

Decision: an order in the hosts' announcements makes them refuse all requests to the application's groups.
The code is in `fleet/fencing.go`. [The bug](../bugs/fleet/fleet-archive-9-the-old-fleet-served-on.md) says how it showed. Only the last option was built.

| option | verdict |
|---|---|
| Stop the processes | A supervisor starts them again, and nothing could be rescued or undone. |
| Record a forced recovery of every group | It makes replicas stale for good, so a mistake could not be undone. |
| A field in the directory's log | It needs protocol level 3, and a quorum of the directory. |
| A note on each host that is reached | A host that was away would come back, lead and answer. |
| **An announcement** | It needs neither a level nor a quorum, and a starting host asks for it before it opens a port. |

The order from an archive's fence has that fence's time as its stamp. So an archiver that a service manager restarts cannot undo the operator's undoing.
The order names the cluster's id. Otherwise the successor's own archiver, or a command that waits at reused addresses, would fence the new fleet.

A wrong guess: that a majority which has the order tells the rest in time. Raft is quicker than gossip: see [the bug](../bugs/fleet/fleet-archive-19-a-fenced-host-elected-an-unfenced-one.md).

Another: that a promotion may always fence the old hosts directly. A drill that promotes a copy of the archive would then stop the live fleet. So it watches them first, and leaves them alone if they are still told of new cuts.

A restore fences only with `--fence-old`. It does not refuse beside a live fleet, since that is the documented drill.

## What is left

- **A region that is cut off from both the operator and the archive** serves the clients inside it until the cut heals. A lease on the archive would end that, but would break the promise that a stalled archive stops no write.
- **Old hosts that boot after a restore** serve until `afloat fence` reaches them, which it tries each second while it runs. They cannot ask a successor that they have never heard of, and that may have another certificate authority.
- **Clients of the two clusters are not kept apart.** Redis has no cluster id. A new password by default would lock out every client at the moment of the failover, and would not stop those that still have the old one.
- **An empty host still joins whichever cluster calls it first.**

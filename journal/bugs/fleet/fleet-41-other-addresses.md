# fleet-41: a host could not change its addresses, not even in a restore

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Backups were imported on machines with other addresses. The recovery of the directory brought the old ones back, and the command could then reach no host. A single host that returned at another address stayed down.

**The cause.** The directory decided where a host is, and has no op that changes that.

**The fix** (`fleet/announcements.go`, `fleet/addresses.go`). A host runs at the addresses that it is given. Whenever its copy of the directory lists others, it announces its own, with a stamp.
Copies of the directory keep each host's latest announcement, outside the log. A long poll is answered whenever the two copies' announcements differ, and each side then gets the other's.
A host also tries the cluster file's address of a peer that is silent, and an operator's command keeps to that address while the host answers there.

| option | why not |
|---|---|
| A new op in the log | It needs a level, which a fleet before its first commit lacks. And hosts that have all moved have no quorum to commit it with. |
| The cluster file overrides the directory | Nothing says which is newer, hosts with `--join` have no file, and every host would have to restart. |
| To announce once at each start, as [the work that was set aside](../../design/work-that-was-set-aside.md) did | Its test once waited in vain for clients to be sent to the new address. We did not trace that. Here no step is done only once. |

**The tests** are in `fleet/addresses_test.go`, of which the first two were expected failures, and `TestClientsFollowAHostToItsNewAddresses`, on real processes.
A first version told only the directory's hosts. When those had all moved, nobody else heard, so one of them now tells every host.

**The cost.** A field in copies and in reports, which 93481c62 skips. Each announcement sends the directory to every host once. A host at new addresses waits up to a second for its old one, as it starts and again before it announces.
A host that is started under the id of one that is down takes its place, as a replaced disk does.

**What is left.** 93481c62 takes no announcement. Status has a notice while a host runs it, and calls the way back to it blocked for a host that has moved. A zone cannot be changed.

# Foundings that the other hosts know of beforehand

**The problem.** Three holes had one cause: a group could take a write before anything outside it knew of it.
A second `Create` founded a second history on new disks ([core-69](../bugs/core/core-69-a-second-create.md), [core-151](../bugs/core/core-151-a-create-on-new-disks-only.md)).
A backup succeeded without one of the application's own groups ([fleet-96](../bugs/fleet/fleet-96-a-backup-without-an-own-group.md)), and a host was retired that one counted on ([fleet-64](../bugs/fleet/fleet-64-a-group-that-no-report-shows.md)). Each had an expected failure.

## In the library

The proposer has every other known host note the founding before it proposes, and waits for all. A store from `Init` must answer, since only that can have missed no note.

core-69 had rejected a note beforehand, because a founding that was cut off could not be repeated. So the proposer first makes a file of its own, with which it may pass over the notes.
That is safe because the same store would have the replica or its tombstone had the group been founded. A first founder that loses its disk within a founding now needs `NeverServed`.

**A wrong guess.** The plan was to demand a store from `Init` everywhere. But `afloat init` has every host call `Join`, so no fleet has such a store, and 24 tests of `fleet` failed: every `Create` and every restore.
So a fleet gives the word of its own record instead (`Config.Enlist`), and a restore has always been the caller's word.

**What is left.** In a fleet, a call that says `NeverServed` leaves no notes; with them, 600 hosts and 4,000 groups would make 2.4 million files. Elsewhere it leaves them with the hosts that are up. A store from `Init` that has heard nothing [cannot object](../limits/impossible-a-founding-that-nobody-heard.md).

## In a fleet

| option | verdict |
|---|---|
| Enter the group in the directory's log, and delete the announcements. | The log can take a new op only from protocol level 3. Fleets on v1, or before their commit, would keep both holes, and the expected failures run on v1. Hosts of 4e5f285d also need the announcements. |
| The proposer announces for all founders. | Two proposers would overwrite each other's word for one host. |
| **Each host announces the group before it gets a vote, and waits for most of the directory's hosts.** | Chosen. It needs no new stored field, and 4e5f285d keeps a list of any length in its copy. |

A founding that fails leaves no tombstone. So a process remembers which groups it has only expected, leaves them out of its backups' demands, and withdraws them after a minute.
If it restarts within that minute, its backups are partial until `group remove-replica`. That errs on the safe side.

**The cost,** not measured. Each `Create` waits for two more round trips and a sync of the cached directory. Every host is sent all announcements whenever one changes, so founding n groups one by one sends bytes in the order of n squared.
The limit of 64 had bounded that. A second kind is the way to have many groups.

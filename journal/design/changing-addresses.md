# Changing a host's addresses

**Decision.** A host announces its own addresses and zone, and copies of the directory pass that on outside the log.
**It holds,** except that builds of f88932a2 do not follow.
**Code.** `fleet/addresses.go`.

**Problem.** An operator restarted one host at a new address, and changed every cluster file. It never rejoined: the directory decided, and no command changed an entry.

**Options.**

| option | why not |
|---|---|
| A new command in the directory's log, from level 3. | A fleet is at level 1 until its first commit, and the operator's was. Every new fleet would have been unable to move a host. |
| The same, once every replica of the directory is seen to run a new build. | `rollout back` may bring f88932a2 back. That would replay the command as a refusal, and give out the same versions for other contents. |
| A level of the directory's own kind, raised at the first move. | It pins a floor, so a restart at another address would close the rollback path with no commit. |
| Hiding the address in a command that f88932a2 knows, such as the enrolment of a made-up id. | That build would see a host that is down, and refuse to roll. |
| The cluster file overrides the directory. | Nothing says which of the two is newer, hosts with `--join` have no file, and every host would have to restart. |
| **Announcements that are merged between copies.** | Chosen. The record of recoveries already travels so, and it works at every level, and while the directory has no quorum. |

The last point matters when all hosts move at once: the directory cannot elect a leader until its replicas have found each other.

**Stamps** are the clock's milliseconds, or one more than the last that is known. A counter alone would tie when a host that has lost its disk hears a copy which lacks its last move.

**A mistyped id** would now take a running host's place. So a host first asks at the old admin address, and refuses to start if its id answers there. If the true host is down it cannot tell,
and the result is that of a replaced disk, which seats make safe. A process announces only once, so two that cannot reach each other do not take turns.

**Cost.** A stamp for each host that has ever moved, in every copy. A move wakes each long poll once, and sends one entry.

# Which program may apply an archive's log

Decision: only one that served at every cut from the group's snapshot on. The archiver renews all snapshots when a program comes or goes.
The code is in `fleet/archive/timeline/programs.go`. [The bug](../bugs/fleet/fleet-archive-1-old-log-on-a-new-build.md) says how it showed. Only the last option was built.

| option | verdict |
|---|---|
| Renew when a level rises | Dropping a switch or a migrated form changes no level. |
| Checksums in the log | They would detect the wrong state, and leave no cut restorable. |
| A program for each stretch of the log | A restore would need every build since the snapshot, and a rule for the stretches in which two served. |
| Served at the snapshot and at the cut | A build that was away in between, as before a rollback, would pass. |
| Served in that very group | Exact, but while one cell is on each build no single program could restore any cut. |
| **Served somewhere in the fleet, at every cut since** | One number for each program in a cut decides it, and cuts of 0.1.0 give it by a walk. |

The chosen rule lets a new build apply log that only the old one ran, in groups that the rollout had not reached. A build that the manual allows computes that log alike, since it runs beside the old one. The second renewal, when the old build has gone, ends even that. It also replaces snapshots that a faulty build wrote before it was rolled back.

A build's time on probation counts once it has passed, since it applied that log and was compared. A wrong guess was that only serving should count: the first snapshots then began after the soak, and every large fleet's rollout outran them.

A host that misses a cut, and is the only one on its build, counts as that build going and coming. That costs snapshots, and no correctness.

A released program takes an empty list of programs for permission, so the refusal is made by its caller.

# A commit compares each cell at its own pace, beside the rehearsal

**Decision.** The limit on a commit's hashing is each host's own. The comparison runs while the rehearsal does.
**Holds:** yes.
**Code:** `fleet/compare_all.go`, `fleet/commit_checks.go`.

## The problem

On [thirty machines](../results/where-the-time-goes.md) the commit compared for 50 s, where the median probation hashed as much in 12. It then rehearsed for 30 s.

The comparison had 15 places for the whole fleet, and filled them in the order of the groups, which takes the six cells in turn. A slow cell's groups stay longer, so it soon held most places, and the other cells went at its pace.
That also wasted the slow cell's time. A host with one core has four places for hashing, and skips a marker that finds none. The group's other replicas have hashed by then, and all do so again.
At 600 hosts the 64 places were too few even without a slow host, since there are 120 cells.

## Options

| option | verdict |
|---|---|
| More places for the fleet | The slow cell would take those too, and skip more markers. |
| Places for each cell | Scattered placements have no cells. |
| **Four places for each host** | Chosen. A group takes one on each of its hosts, in the order of their ids. Five hosts behave as before. |
| Begin the rehearsal and the comparison together | The rehearsal takes the comparison's markers for traffic. An idle fleet would then be forked for 5 s in vain, and a busy one might have the wrong groups chosen. |
| **Begin the comparison once the rehearsal has chosen its groups** | Chosen. That takes 0.2 s under load. Those groups are compared last, since a replica skips markers while it is copied. |

Both checks still end before the record. A difference ends the rehearsal, and is the reason that the operator sees. A failed rehearsal lets the comparison finish, as its findings are kept either way.

## What each gains

Fifteen real hosts in five cells of three, with 100 MB of values each, in memory and on three shared cores. Host 1 ran for 8 ms in every 58. The two drivers took turns at `rollout commit --dry-run` on one fleet, and both hashed with SHA-256.

| seconds | before | after |
|---|---|---|
| the comparison alone (`--no-rehearsal`) | 2.9, 2.4, 1.8 | 1.9, 1.6, 1.4 |
| with the rehearsal | 15.9, 13.5, 16.1 | 10.8, 12.0, 11.2 |

The skipped markers were found by reading, and were not counted.

What remains is the rehearsal, which here waited for the slow host's forks. Among equals it chose the lowest id, however slow. It now takes a host with slow syncs last, which helps where a group has more than two followers. That was not measured, since syncs in memory show no slowness.
A shorter grace for a slow fork would save up to 10 s, but would compare fewer groups between two hosts, so it stays.

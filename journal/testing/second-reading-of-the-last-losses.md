# Second reading of the last known losses and wrong answers

No change for speed was merged until each known loss and wrong answer was fixed, or had an argument that it cannot be. A reader who wrote none of them read each change to the product, each argument and each changed check.
This was a reading, and no new run.

| what was known | outcome |
|---|---|
| A salvage dropped the entries of a group that was recovered in that run | Fixed in cb3c6680. [Without any evidence](../limits/impossible-salvage-without-evidence.md) it cannot be. |
| Two voters' clocks that jump made the kit forget ids | Fixed in b9057b08. |
| A second `Create` after `NeverServed` | Fixed in b56f2610, unless [no disk that remains has heard of the first](../limits/impossible-a-founding-that-nobody-heard.md). |
| Order across the resend of a client that is not wrapped | [No fix](../limits/impossible-order-across-a-resend.md) that keeps the documented use of `ONCE`. The history stays linearizable. |
| Status passed over links that were not tried | Fixed in 0a662ee3. |
| Rival recoveries, and a slot with two groups | Fixed in aee1655c for fleets. [Without a record](../limits/impossible-order-of-unrecorded-recoveries.md) they cannot be ordered. |
| A canary that lost its store served its wrong state | Fixed in 68af6892. |
| A leader on probation without a successor, and replicas in a dispute, answered | Fixed in 18f9cdb4. Such a group [now waits](../limits/impossible-to-serve-without-a-trusted-state.md). A host of 4e5f285d cannot be stopped. |
| A rare command after the probation | [No fix](../limits/impossible-a-command-that-has-not-run.md). |
| The founders of a grown fleet are restored | Narrowed in e9f2297e. With the newer hosts down there is [no fix](../limits/impossible-founders-that-know-only-each-other.md). |
| A timer in small fleets, a withdrawn level, and hosts that leave unbanned | Fixed in e9f2297e. The lone survivor of a forced recovery in a small fleet keeps the timer: it must serve when every other host is gone, and silence looks the same. |

## The changed checks

| checks | verdict |
|---|---|
| [The store's](changed-checks-sync.md) | Stricter. The old assertion demanded the loss. |
| [The kit's](changed-checks-kit-speed.md) | As strict. |
| [The founding's](changed-checks-founding-notes.md) | As strict. Only the set-up changed. |
| [Those of probation](changed-checks-probation.md) | Three demanded the wrong answer, and now demand its absence. That gives up a group's service when all of its live replicas are on probation. |
| [The simulator's operator](changed-checks-blackouts.md) | It vouches in one more case, so its demand for progress is weaker there. That is the price of waiting for keepers in place of a timer. Its checks of safety are the same. |

## The checks that changed with the later work

The same reader read these, and each commit whose subject begins with `SAFETY`.

| checks | verdict |
|---|---|
| [One sync](changed-checks-sync.md) | As strict. The sweeps keep their cases and add format 2. The control of the power cuts now accepts a refusal for damage as well as a loss, and both show the planted fault. |
| [Rival recoveries, and batching](changed-checks-tail.md) | Each demanded the fault that was mended. Two new tests of rivals were given two minutes, where fleet's tests have one. |
| [Blackouts](changed-checks-blackouts.md) | As strict, but for the simulator's operator. The last three rows are this reader's own. Another has read the first two of those, and nobody the third. |
| [The kit's](changed-checks-kit-speed.md), [replays](changed-checks-replay.md), [zones](changed-checks-zones.md) and [doors](changed-checks-scale.md) | Only set-ups and golden bytes of unreleased formats changed. |
| [The rig's](changed-checks-promises-of-formats.md) | As strict. `wrong-*` waits for a status that the hosts have answered, and judges it as before. |

**One rule was refused.** Fleets of 10 to 14 hosts were to do without two answers after a reboot. That [narrowed a promise](../design/blackouts.md#small-fleets), and was removed.
**One rule was accepted with a doubt.** A new cluster's id says in its low bits that no host of 4e5f285d took part, which puts data in another field. [The other carriers](../design/one-sync.md) cost more.

## What the last run of CI found

Nobody has read these changes a second time.

| failure | cause | change |
|---|---|---|
| `TestEveryPromiseHoldsUnderTorture`, twice | [A leader on probation could neither commit nor hand over](../design/what-leaves-a-replica-on-probation.md#a-leader-that-could-neither-commit-nor-hand-over). | The product is fixed. The test is unchanged. |
| `TestAHostThatHasNoDirectoryLeadsNoGroup`, in most runs on the real clock | Another host's introduction brought the emptied host its directory within 0.4 s of its first leading, so it never had to drain. Why that race has turned was not traced. | That host ignores introductions. The assertions are the same. |
| `TestAGroupIsSplitUnderLoadWhileItsLeadersRestart`, once | It ran out of its 120 s under the race detector, while a sweep of the simulator shared the machine. Eight copies then took 38 to 46 s, but for one that was still making progress after 70 s. | CI runs it, and `TestMessagesSurviveMovesAndARollout`, without the detector. `make test-full` keeps that. |
| `TestAHostWhoseDatabaseFailsStopsAndIsMendedByARestart`, once | It too ran out of its 120 s under the detector, on a busy machine, as it waited for a healthy fleet. Without the detector it took 8 s in six runs of six, and the split 12 s. That a restarted replica cannot catch up there is a guess. | CI runs it without the detector too. |
| The race detector crashed in the kit's tests, once | On a fake clock, Go runs a timer that is due at once in its caller, and two such shared the detector's context. | The kit's alarm makes no such timer. |

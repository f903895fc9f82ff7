# A spell of batching ends with its stalls, unless a probe shows that they return

**Decision.** A hold lasts 1.5 s and fades in half as long. Only stalls that stay away during the hold and return in the fade make the next hold longer, up to 12 s.
**Holds.** Yes. It replaces the spells of [scarcity.md](scarcity.md) and [one-place-to-batch.md](one-place-to-batch.md).
**Code.** `internal/batching/scarcity.go`.

## The problem

On a disk that other programs share, at 1,250 writes a second, p50 stayed at 5 to 8 ms for 40 s and more, against 1.1 at rest. A neighbour's burst began a spell of 10 s. The burst ended, so the trial took batching for the cure.
Every later stall then made the spell four times longer, up to 160 s, whether or not the host was batching at the time. So the rule took the very evidence that batching does not help for a reason to go on.

## The choice

A quota and a neighbour look alike in one stall. They differ in whether the stalls follow what the host does, and only a probe shows that.

| the model of `batching_test.go` | before | now |
|---|---|---|
| calm time spent batching, beside bursts of 0.5 s every 3 s on average | 99% | 8% |
| of 2 s every 10 s | 100% | 5% |
| of 5 s every 30 s | 100% | 3% |
| a quota of 500 syncs a second: a write's mean wait, against 36.9 ms without batching | 2.7 ms | 2.7 ms |
| its longest wait in ten seconds, against 85 ms | 4.6 ms | **18.5 ms** |
| the longest that batching outlasts a real scarcity | 160 s | 18 s |

The cost is in the fifth row: a host on a quota meets one short stall in each probe, every 15 s or so, where it met one every two minutes.

## What failed

- *One fade of a second for every hold.* The period fell past the quota's limit so fast that the first stall was 29 to 30 ms. A fade of half the hold made that 18 to 20.
- *Prolong a hold whenever the debt has grown again.* Stalls half a second apart then fell between two renewals, so no trial was ever judged, and batching cost 1.6 ms against 1.3.
  And rare stalls would keep up for ever a spell that a burst had begun, since they are fewer than the burst's. Any stall now prolongs a hold, but only to the end of its three seconds of trial, unless stalls fill about a twentieth of the time.

## On a real quota

The model hid a loss, which `bench -for 40s -plan afloat+slow-disk/32/light` showed. On 500 operations a second even one batch in 8 ms is too many, so the new trial judged batching useless, where the old rule had renewed it by accident.
If stalls still fill a fifth of the time at 8 ms, the period is now 16 ms. In a trace of one host its stalls then fell from 60% of the time to 1%.
Cells are p50 / p99 in ms, on four cores of a crowded machine, so only the medians mean much.

| rule | runs |
|---|---|
| before | 24 / 142, 22 / 106, 33 / 114, 20 / 79 |
| with probes | 34 / 93, 31 / 94, 30 / 93, 34 / 119 |
| and 16 ms | 28 / 116, 20 / 75 |

So it is level with the old rule there, and no better. Such a disk remains slow: that host then saw no stall, yet p50 was 22 ms. This was not traced, nor run on a quiet machine.

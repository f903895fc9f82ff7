# Three of the kit's tests that ran out of time under the race detector

A second reading of [their removal from `-race`](second-reading-of-the-last-losses.md#what-the-last-run-of-ci-found), by someone who had written neither the tests nor that change.

**Verdict.** No replica fails to catch up. The tests were starved of CPU, and the kit's lookups in Pebble were the largest part that the product could remove. Those are now rare.
The three tests are unchanged, and CI runs them under the detector again.

## How it was traced

Nine copies ran at once on four cores of a busy machine, with `-race` and the real clock: three of the split, four of the failing database, and two of the rollout. That is less than half a core each, and five of the nine ran out of their 120 s.
A temporary patch printed each replica's applied and last index once a second, while a test waited for a healthy fleet.

- **Catching up works.** The load is four callers that each wait for their answer, and a group committed 5 to 20 entries a second. A restarted replica applied hundreds a second, as from 2 to 716 and then 836 in two samples.
  No wait for health took more than about 30 s, and every test that failed was still making progress. The longest waits came while a group was being split, when the whole process applied only a few entries a second.
- **Where the CPU went.** Nine tenths of `Apply` were lookups in Pebble, and nine tenths of those `runtime/debug.Stack`. In a build with the detector, Pebble records a stack trace for each table that a lookup opens (`file_cache.go`).
  These tests have a cache of 1 KiB, so nearly every read is such a lookup. Unpaced callers then take whatever CPU there is, and the steps of a split or a rollout get the rest.

## What each change gained

One run of the nine copies each. The machine's other load varied, so only large differences count.

| build | split | failing database | rollout |
|---|---|---|---|
| 7998b790 | all three out of time | 68 to 79 s | both out of time |
| at least 8 MiB for Pebble's blocks, which had none | all three out of time | 54 to 62 s | both out of time |
| and [rows in runs](../design/kit-runs.md) | 71 to 72 s | 43 to 46 s | 104 to 105 s |
| and a filter of the rows that are still Pebble's | 50 to 51 s | 32 to 39 s | 73 to 74 s |

In the rollout test, stack traces fell from 18% of the profile to 4%, and `Apply` from 22% to 7%. Half of what is left is the detector's own code.

**Wrong guess.** The first change was meant to be the fix, since Pebble's memtables had taken its whole cache. It was worth making, but the stack traces do not depend on that cache.

**What is left.** The limit is still one of real time. With about a quarter of a core, the rollout test would run out of it again.

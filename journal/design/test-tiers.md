# Three tiers of tests, and a fake clock

**Decision.** `make test` samples, and runs hosts on a fake clock. `make test-ci` runs all that `make test` used to, on lanes of cores.
**It holds.**
**The code** is in the Makefile, `.ci/`, `internal/testenv` and `internal/memnet`.

## The problem

At f88932a2 `make test` took 53 minutes on two cores, in eleven steps. Without the race detector it was 34 processor minutes, so no ordering could reach ten minutes.
More cores helped little, since tests of hosts wait for the real clock and starve each other. [An earlier entry](../testing/make-test.md) has what was tried then.

## The fake clock

`testing/synctest` moves time on whenever every goroutine of a test is blocked. That needs a network in memory. Bytes take 500 µs on it, or a busy client would keep time from moving at all.
The stores stay on the real disk, whose syncs then take no fake time.

What stood in the way:

| symptom | cause | cure |
|---|---|---|
| Tests that hold up a state machine or a disk hung. | A goroutine that waits for a mutex does not count as blocked. | `testenv.RWMutex` and `testenv.Once`, built on `sync.Cond` |
| Several calls of `Init` at once hung. | `Init` held a mutex while it waited for peers. So did an agent's orders, and a rollout's recording. | Those three locks are channels. |
| A migration to Pebble and a scrub hung. | The disk's budget sleeps inside a file operation, while Pebble or flat holds a mutex. Any test with bulk I/O could have met that by chance. | Pacing is off on the fake clock. It is on in CI's run on the real clock. |
| A second history was never reported. | The test assumed that 200 writes outlast an election. | It waits for the election. |
| A restart read 311 MiB, against a limit of 100. | A state machine is synced as time passes, and 150 MiB of writes took almost none. | That test stays on the real clock. |
| Five tests of `fleet` | They wait for a shell, a real socket or the lobby's mutex. | They run in CI only. |

For `fleet`, a public option to dial was the plan. But tests build options and cluster files in many places, and each would have had to pass it. One unexported variable, which only tests set, needed no change to them.

A file system without syncs was considered for the fake clock, and dropped. Setting `Config.FS` turns off the pinning of the store's folder, which scenarios test, and syncs were only a tenth of the processor time.

## The sweeps

`-short` takes a fixed tenth of the seeds or cases, so a failure repeats.
Splitting the store's sweeps into parallel subtests was written and dropped. Their cases draw from one random source, so a split changes the seeds, and the longest takes 14 s.

## Lanes

`.ci/lanes` pins each part of `make test-ci` to at least eight cores of its own. A machine of 32 cores then works like four of eight, and one of two runs the parts in turn.
The lanes share the disk. So the tests of open bugs, some of which fill it, run earlier, beside the sweeps and the linters.

## Figures

All are from 11 cores of a shared 32-core VM at a load average of 25 to 300. So only processor time means much, and **the aims for elapsed time were not measured**.

| run | processor s | elapsed | outcome |
|---|---|---|---|
| `make test`, three times, with some compiling | 946, 922, 979 | 5 to 9 min | The first passed. The others stopped at a real fault of the commit each, before `test/e2e`: a planted bug that no longer applied, and a test in `lobby`. |
| `fleet` and `test/scenario` on the fake clock, seven and six times more | about 200 and 130 | from 44 and 51 s | all passed |
| the same on the real clock, once each | | 349 and 176 s | passed |
| `make ci-scenarios` | 316 | 5 min | One test failed, as told below. |
| `make ci-clients` | 3,196 | 15 min | passed |
| `make ci-fleet-0` | 264 | 4 min | passed |
| `make known-failures` | 489 | 3 min | all 58 ended within the limit |

The aim of 700 processor seconds is missed. Over two fifths of the time is the kernel's. In a profile of the scenarios, 36 s of 123 went to creating each new store's spare files on ext4.

**The gate.** The commands that `make -n` prints were expanded into pairs of a test's name and whether it has the race detector. On one tree the old `make test` gave 2,753 pairs, and the parts of `make test-ci` 2,757, among them all of the old ones.

**Planted bugs.** 58 name a test in those two packages, and 56 were caught on the fake clock. One named a test that had been renamed, so a check now looks for that; it is caught under the new name.
The other survived on both clocks, since a new check before a rollout hid it. It has a new test.

**Addresses.** Two runs of `make test` in a network namespace that counted TCP and UDP packets over IPv4 to anywhere beyond loopback counted none. Neither got as far as `test/e2e`.

**A failure by chance, on the real clock.** `TestOverloadOfSeveralShardsFinishesWhatItAdmitsUnlessEachWriteTakesATimeout` once had a write of 900 KiB with an unknown outcome, at a load average of about 130.
Its slowest write takes 4.40 s on the fake clock, and 4.47 s on the real one both before and after this work, against a timeout of 5 s. So a stall of half a second would fail it. Nothing was changed then; a later failure was traced to [the size of its segments](../bugs/flakes/flakes-122-packets-that-no-host-sends.md).

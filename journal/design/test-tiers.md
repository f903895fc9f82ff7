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

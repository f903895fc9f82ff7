# Which tests may share the cores

**Problem.** `make test` should be reliable, and take a few minutes on two cores. As one `go test -race ./...` it took 6 min.

All runs are from a clean clone under `taskset`, on two cores of a 32-core Xeon VM that other work was loading, so the times are rough.

| arrangement | load average | took | outcome |
|---|---|---|---|
| everything at once, with the race detector | about 45 | 6:00 | passed, once |
| the same, less the simulator and the browser | 60 to 140 | 6:21, 6:22 | **failed both times**: `fleet` ran out of its minute beside `e2e` |
| `e2e` last and alone, without the detector | 50 to 140 | 6:42, 7:44 | passed both times |
| the same, with an empty build cache | 50 to 140 | 13:47 | passed |
| `fleet` alone too (kept), where it takes 31 and 37 s | 60 to 100 | 6:32, 7:21 | passed both times; 2:31 on all 32 cores |

**Choice.** `e2e` and `fleet` each run alone, and no limit was changed. That is slower than the first row, so the aim for time is missed.
The work is 10 minutes of CPU, which no order can fit into less than five.

**Why `fleet` timed out** was shown later: it got too little CPU, and nothing hung. The runs below have the race detector, under `taskset` on two cores of the same VM, beside
busy loops that were started for the purpose. Other work used those cores too, so the number of loops is only a rough guide to the share that was left.

| tests | busy loops | limit | took | CPU used | outcome |
|---|---|---|---|---|---|
| the whole package | 8 | as committed | 83 s | 33 s | passed |
| the whole package | 20 | as committed | 108 s | 35 s | passed |
| the two that had failed | 60 | 63 and 67 s | 72 s | 18 s | both **failed** again; `ForwardBackForward` at the same line, after 325 writes (331 and 363 before) |
| the same, in a scratch copy (with the driver's later fixes) | 60 | 8 min | 118 s | 23 s | both passed, with never more than 8.2 s between two steps |

So the two need some 20 s of CPU, and cannot end in time on less than about a third of a core. A profile of the longer one, without the detector, shows no loop that spins: system calls
for syncs and sends come first. Neither the product nor the limits were changed for this.

**A wrong guess.** I expected the detector to be much of the cost of `e2e`. It took 227 s with it, beside other packages, and 187 s alone without:
the cost is in the hosts, which never had it. For the simulator the guess was right, 56 s against 2 s.

**Found on the way.** Repeating `e2e` failed once: `afloat status` gave up if the host that it asked for the directory had just stopped for its
restart (264d1d4). And the console made a compressor for every refusal, which cost one test 21 s.

## A second look: the compiler

With an empty build cache, compiling is about half the time. `go test -race -run '^$' -debug-actiongraph=FILE` put it at 350 s of CPU for the
packages under the detector. Of that, go-redis alone took 44 s (20 s without inlining), `go vet` 28 s, and a zstd in C, which Pebble
picks whenever cgo is on and which our programs never have, about 28 s. go-redis and vet are paid again for `e2e`, which is built without cgo.

`time make test` under `taskset`, on two cores of the same VM, with other work on those cores (load average 30 to 60):

| commit | build cache | flags | wall | CPU | outcome |
|---|---|---|---|---|---|
| ccabbdc | empty | as before | 12:46 | 898 s | failed, see below |
| ccabbdc | empty | new | 11:35 | 826 s | failed |
| ccabbdc | full | as before | 5:56 | 498 s | failed |
| ccabbdc | full | new | 6:04 | 530 s | failed |
| d42dd16 | empty | new, and the programs compiled first (kept) | 9:37 | 849 s | passed |
| d42dd16 | libraries only | the same | 8:09 | 635 s | passed |

Each is one run, and the pairs at ccabbdc ran side by side. All four failed in `TestTheBaselineReleaseRollsToTodays`, on a real bug that 3a3d174
fixed, and so never got to `interop`, which takes 5 to 9 s.

**Choice.** The flags are kept: about a tenth off a first run, and nothing measurable off a later one, since `e2e` alone varied from 177 to 238 s.
`make test` no longer runs vet, which `make check` does in full, nor lets the detector wait a second as each program exits. Compiling the programs
first saves no work, but `examples/ledger` had spent up to 172 s of its five minutes on that, and now takes 11 s.

**The aim is still missed.** A run with nothing to compile is about 500 s of CPU, most of it hosts under load in fault tests. Only a smaller
workload would shorten that, and we do not trade one for time.

## When the tests had doubled

With the race detector the store's tests came to take 14 minutes of CPU, and the library's 8; without, under one each. With 32 at a time in one process, the library's also stood still for seconds, and some failed.
So `make test` runs both whole without the detector, and a part of each with it. `make test-full` races them all, six at a time. A race in the other parts is now found later than it was.

## The long tests, piece by piece

What `make test-full` runs was run in pieces, three to eight at a time on five cores of the same VM, at a load average of 110 to 310. So the times are several times too long, and some pieces did not end in the time that there was.

| piece | commit | took | outcome |
|---|---|---|---|
| root package, long and stress | c7a9e962 | 7 min | passed |
| `kv`, long and stress | c7a9e962 | 12 min | passed |
| `fleet`, long, without the 600 hosts | c7a9e962 | 15 min | three tests **ran out of their minute**: see below |
| `fleet/console` with Chromium; `fleet/metrics` | 20faad1d; c7a9e962 | 1 min | passed |
| `e2e`, long, as root, with every script and torture | c7a9e962, f6b65718 | 50 and 26 min | every test passed in one of two overlapping runs, and none failed or was skipped |
| `backend/bolt`, long | c7a9e962 | 9 min | passed |
| `afloattest`, `backend`, `backendtest`, `blobdir`, `certs`, `cmd`, `disk`, `examples`, and `internal` up to `onebit` | c7a9e962, 20faad1d | 7 min | passed |
| root package under the race detector | 20faad1d | 15 min | five tests **failed**: see below |
| `internal/raft` and `internal/replica`, long | 20faad1d | 21 and 15 min | passed |
| long `backend/flat`, `backend/pebble`, `internal/sim` and `interop` | c7a9e962, 20faad1d | 12 to 40 min each | **not finished**; `flat` was stopped by a limit of 40 min, with a sixth of a core |
| the other packages, long; the race runs of `sim`, `raft`, `replica`, `store` and `e2e` | | | **not run** |

**`fleet` beside `e2e`** failed as it did long ago: the same two tests, after 303 and 373 writes, and `TestARetiredHostIsRefusedEvenWhileItsPeerStarts`. A scratch copy timed the driver's events in the first two, and the three ran three more times beside `e2e`.
They passed in 23 to 38 s, with never more than 2 s between two of some 200 events. Their threads ran for about 30 s, and waited 130 to 260 s for a core. So it is starvation as far as was seen, though the failed run itself was not traced.

**The root package under the race detector** had passed two runs of three at 26769dee. The third failure was [flakes-15](../bugs/flakes/flakes-15-keepalives-for-heartbeats.md), and one of the five above was [flakes-16](../bugs/flakes/flakes-16-damage-on-a-former-leader.md).
The other four are under [Seen, and not traced](../../docs/reference/known-issues.md#seen-and-not-traced).

**Choice.** Nothing joins `.ci/run`. The root package under the detector has not had ten clean runs in a row, and takes 10 GB. The scripts that need root have had one or two each, and the longest took 12 minutes. Both stay in `make test-full`.

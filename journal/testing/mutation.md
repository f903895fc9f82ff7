# Measuring the checks with bugs that nobody chose

**Problem.** The checks caught 45 of 45 planted bugs, but one mind had chosen both. Of 13 bugs that a reviewer
planted, 8 survived `go test ./...`, and three of those applied a write twice.

**Method.** (The tool has since learned [wrong values and shortcuts](../design/wrong-values.md).) `mutants/operator.go` lists every small change to the core, the request path and the store's switch: a
condition or one of its clauses made constant, a statement skipped, `<` for `<=`, a `+ 1` or `- 1` dropped, `min` for `max`.
A hash of the seed and the change orders them, and the first are the sample. To repeat it on today's code:

```
make -C mutants random JOBS=10    # seed 1; PARTS, COUNT, SEED, SEEDS and ONLY change the draw
```

Each mutation is tried by the tests that reach it, cheapest first: those of `internal/raft`, `internal/replica` and
`internal/store`, the simulator's 2,000 seeds, the root package, `kv`, and the simulator's other tests. A crash or a hang is a catch.

## The share caught

Seed 1. Before, the core was measured at c898f3d and the rest at 99f98c7. After is the same mutations at 1538447.

| part | drawn | caught before | caught after | survivors before: wrong answer | slow | equivalent | malformed |
|---|---|---|---|---|---|---|---|
| core | 300 of 977 | 213, 71% | 224, 75% | 12 | 51 | 22 | 2 |
| sessions, forwarding, apply, founding | 120 of 634 | 85, 71% | 88 of 105, 84% | 10 | 20 | 3 | 2 |
| switch, verification, mark, rollback | 120 of 435 | 71, 59% | 80, 67% | 7 | 29 | 12 | 1 |
| all | 540 | 369, 68% | 392 of 525, 75% | 29 | 100 | 37 | 5 |

*Wrong answer* includes lost data, and a lost guard behind which only one other stands. *Slow* costs speed, memory, liveness or
the wording of an error. *Malformed* needs input that no correct host produces. The list (`journal/testing/mutation-survivors.txt` in commit f61102df7) has each, with line numbers of the commits that this page names. The classes
are one reader's judgement, not proofs. A rewrite removed 15 of the mutations between the two runs.

**So one random change in nineteen could give a wrong answer and passed these checks.** At that rate more lay outside
the sample, so then all 2,090 were run, those that the first run had not got to with fewer tests. 626 survived, and 52 more of
them were of that kind. Two others were in the batches that had just been added to apply. Each of the 83 now fails a test.

The shares are lower bounds. To fit a busy machine, a mutation got at most 200 of the seeds that reach it before, and 100 after, which cost five catches of slow ones.
The core's first run already had the new tests of `internal/replica`, which made one of its catches.
`fleet`, `e2e`, the race detector and the sweep's demand to reach every situation took no part.

## What had survived

| change | why nothing saw it |
|---|---|
| A voter does not compare logs | The pre-vote does, and a log seldom grows between the two. |
| Removing two voters needs no joint configuration | The test of that rule changed voters in other ways. |
| A write whose entry a snapshot hides is appended again, without an id | Too rare for the seeds. |
| Members that were cut from the log still count | The entry that replaces them nearly always has a new term, which also refreshes them. |
| A `Rejoin` that a snapshot replaced proves its replica | Too rare for the seeds. |
| A replica is deleted although its copy could not be set aside | No test failed that copy. |
| A failed sync of the mirror, or a pause, under the hold does not stop the switch | Tests hung the mirror there, and never failed it. |
| An unreadable claims file counts as empty | Tests crashed the store at each step, and never failed one step alone. |

Two causes cover most. A rule that backs up another is invisible to a random check until both fail, so it needs a script. And a crash
at every step says nothing of an error at every step; `failEachStep` in `internal/store` now does that. None of the new tests found a bug in the code itself.

The cluster id's check in the transport is outside these parts. A planted bug showed that the test of two clusters passed without it,
since incarnations also keep groups apart. It has its own test now.

Most of the slow survivors are in the timing of elections and in when a switch is tried. They are not closed: tests do not assert speed.

## Options

- **An existing tool.** Gremlins and go-mutesting compile once for each mutation, and are built around a package's own tests, while
  most of ours are in other packages. They were not tried. Ours compiles all mutations into one program, and an environment variable picks one.
- **All 2,000 seeds for every survivor** judged 56 mutations in 7 minutes. Splitting the sweep into a test for each seed, and running only up to 200 that
  reach the mutation, judged 239 in as long, though the machine was also less busy. The 12 survivors of the first way were among the second's.

**Wrong guess:** that the simulator would catch whatever is unsafe in the core. It gave 24 of the core's 213 catches, after the scripts had had their turn, and missed all 12 above.

# The bugs that people make

**Problem.** The checks caught all 82 of our own planted bugs, and 19 of 29 that someone else planted blind. Ours had mostly switched a rule off, as the
[mutation tool](../testing/mutation.md) did. Theirs took the field beside the right one, kept a cache too long, or went wrong only when a table was full or an answer was late.

**Decision.** Three things, of which the second found the most for its cost.
1. The tool checks types, and also makes wrong values and shortcuts, in any package. There are about 26,000 mutations of the engine, `fleet` and `kv`. All compile into one program, as before.
2. The coverage of the packages' tests was merged, and each line that none ran was read. Among them were the queue of requests for chunks, the check of a pulled snapshot's
   checksum, a load that ends in a later term, a session's full window, and the refusal to shrink a group below a healthy majority. The simulator was left out of that merge.
3. Each such place got a script: `late_test.go`, `relay_test.go` and `refusal_test.go` in the core, `shortcuts_test.go` for the public API, `second_try_test.go` in the store, `judgement_test.go` in `fleet`
   and `bounds_test.go` in `kv`. Each test was seen to fail on a bug that was planted by hand. About half of those bugs are kept in [mutants/](../../test/mutants).

**Figures.** Seed 1, just before the seats, with the first of those scripts in place. Each survivor was read, and those that could give a wrong answer led to the later scripts.

| drawn from | judged by | caught |
|---|---|---|
| 22 files of `internal/raft` and `internal/replica` | those two packages, the simulator's scenarios, and at most 40 seeds | 517 of 700 |
| 12 files of `kv`; the run was cut short | `kv` | 104 of 155 |

These are lower bounds, since the library's own tests took no part. Most survivors change only speed, memory or nothing. None of the new tests found a bug in the code.

**What failed.** Four tests passed at first with their bug planted, because a second guard stood behind the first, or the script never reached the state that it named.
The test of a replayed change needed a write in the new term, without which the leader still remembered the old attempts. So a test is not done until it has failed.

**Wrong guess:** that a survivor is cheap to judge. In `kv` a mutation that loses an answer costs 30 s of waiting, twice, so 155 took 11 minutes.

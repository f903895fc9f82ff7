# Fault hooks live in a program of their own

**The problem.** `afloat host --faults DIR` replaced every sync with a simulated one. The flag was hidden, but it was also a key of `--config`, and
it logged nothing. One line copied from a test would have left a production host that looked healthy and lost acknowledged writes in a power cut.
A review of the shipped program found it.

The torture still needs hosts of both releases with those hooks, straight after `make build`.

| option | for | against |
|---|---|---|
| `afloat-lab` runs as a host of either release | one build | the host's code leaves `cmd/afloat`, and the "old release" under torture would link all the new code |
| hosts built with a tag, beside the others in `bin/` | simplest | two more programs that look deployable and are not |
| `afloat-lab` compiles tagged hosts when it starts | nothing to ship | needs Go and the source wherever it runs |
| tagged hosts embedded in `afloat-lab` | the real old release, and one file to copy | `afloat-lab` is 60 MB, and `make build` links five programs |

**The choice** is the last, with the third as what happens under `go run`, in `e2e` and in `mutants`, where the source is at hand. The options were
weighed on paper, since none changes speed. Embedding depends on the build tag, so that a plain build never tortures hosts left over from older source.

The simulated disk shares package `disk` with the real one, so no rule on imports keeps it out of the shipped programs. The linker does, and
`TestTheShippedProgramsContainNoSimulatedDisk` looks for its functions in them.

**Its relatives.** We read every flag of `afloat host`, and every environment variable that the programs read. Two more gave safety away in silence.
`--trust-disk` now logs a warning and shows in `afloat status`. `--insecure`, which the cluster file can also set, now logs a warning.

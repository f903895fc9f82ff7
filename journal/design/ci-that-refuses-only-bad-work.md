# CI that refuses only bad work

**Decision.** Remove the causes of failures by chance, and never run a test again. No limit, load, seed or assertion changed.
**The code** is in the Makefile, `.ci/lanes`, `internal/testenv` and `backend/pebble/lag_on.go`. [The changed checks](../testing/changed-checks-grow-ci.md) are listed apart.

## The problem

Four of eight submissions were refused, each for one test that had passed before. With about 1,100 timed tests, that is one failure in 1,900 runs of a test, and one refusal in twenty needs one in 22,000. Repeats cannot show such a rate.
The notes in `journal/bugs/flakes` name the causes: a test that raced the system, starvation, Pebble's background work and shared ports.

## What changed

| cause | before | now |
|---|---|---|
| Starvation | Up to 32 tests ran on a lane of eight cores, under the race detector, while it compiled. The store's timed tests ran beside the simulator. | A first stage compiles, lints, sweeps and runs the known failures. In the second, a lane runs four tests at a time. The store has parts of its own. |
| Pebble's background work | Tests polled for it, or assumed it done. | The tag `afloat_lag` delays it, and `testenv.Settle` waits for it. |
| The order of goroutines | One test had a seeded sleep. | It is `testenv.Sleeper`. |
| Tests near their limits | Nobody saw them until they failed. | `testenv.WithLimit` notes those that use over half, and the run's summary lists them. |
| Fixed ports | The tests of stored fixtures took turns on ports 3370 to 3575, and waited within their limits. | Each has a network namespace. |
| One failure hid the others | `make test` and several parts stopped at their first failing command. | Every command is a target, and all run. |

## What failed

- **Free ports for the fixtures.** All twenty cases passed alone. Beside a second run they failed with wrong values: a host sends clients to the addresses in its directory until the new ones are announced, and those led into the other run's fleet.
- **A delay by `time.Sleep`.** On the fake clock it hung a test, probably because time stands still while a goroutine waits for one of Pebble's mutexes. The delay is now a system call.
- **The fake clock for a running store.** `TestAQuotaThatIsUsedUpCostsTheMirrorAndNotTheWrites` hung on it, so it waits in real time for its disk to stand still.
- **One part for the store under the race detector.** It took 15 minutes on busy cores, of the 20 that a package may take. Two sweeps of damage were two thirds of that, and are now a part of their own.

## What is left

Six tests of `fleet` use over half of their minute because they wait out a constant of the system, or sleep. They take that long on the fake clock too, so they cannot be made cheaper without changing what they test. The closest has 13 s to spare, and needs about one.
`TestMessagesSurviveMovesAndARollout` took 81 s of its 120 under the race detector, on cores that were shared.

The short tests of `backend/pebble` and `internal/store` were run once with `afloat_lag`. In both cases of `TestNoOrderOfCommandsLosesAWriteOrRaisesAFalseAlarm`, a switch to Pebble under unpaced load did not finish in its minute. Without the delay the whole test takes 14 to 19 s. That was not traced.

# Checks that changed with the three tiers

No test was removed. `make test-ci` runs every test below whole, and on the real clock. [The design](../design/test-tiers.md) has the reasons.

| test | change | why it is as strict |
|---|---|---|
| Nearly all in `test/scenario` and `fleet` | The body is wrapped in `testenv.Run`. Its `sync.RWMutex`, `sync.Once`, listeners and dials are those of `testenv`. | `git show -w` shows no changed assertion. With `AFLOAT_REAL_CLOCK=1` the wrapper only calls the body, and the sockets are real. |
| `TestASecondHistoryIsReportedAndDeletesNothing` | It waits until hosts 2 and 3 have elected a leader before it heals the cut. | It assumed that 200 writes outlast an election. When they did not, it took the second history's host for the leader, and waited for that host to report itself. The assertions are the same. |
| `TestNoOrderOfCommandsLosesAWriteOrRaisesAFalseAlarm` | Each life has 200 random commands under writes, and then two switches under writes that must end within a minute. Before, commands went on until two switches had got past them. | The checks during and after a life are the same. It now also demands that a switch completes from whatever state the commands left. **Weaker in one way:** no switch need complete while commands are still being given. |
| `TestAStaleTakeUpDoesNotDestroyEntriesThatOnlyTheMirrorCanStillRead` | It flips two bits of Pebble's manifest in place of one, and fails if the start does not then advise an offline rollback. | It had skipped in every run, since the store opens despite one flipped bit. It now reaches its assertion. |
| `TestAGroupDoesNotNeedItsNewHostThoughTheOldOneDiedDuringTheMove` | `sync.OnceValue` became `testenv.Once`. | It does the same. |
| `TestListeningBeyondLoopbackNeedsCertsOrInsecure` | Its listener on 0.0.0.0 is in memory. | The guard looks only at the listener's address. The e2e test below covers `Options.Listen`. |
| `TestAHostListensBeyondLoopbackOnlyIfGuardedOrToldTo` | Its programs run in a network namespace that has only loopback. **It skips** where none can be made. | The commands and assertions are the same. Before, it opened an unguarded client port on every interface of the machine. |
| The tests of stock clients in `test/e2e` | CI installs the clients first, and sets `AFLOAT_LONG` for these tests. | Before, most skipped in CI. The heaviest is still left out on fewer than eight cores. |
| `make known-failures` | All tests together end after eight minutes, and twice as many run at once. | Only a compile error ever failed it, and that comes before the limit. `LIMIT=1h` runs them all. |

## Only with `-short`, which `make test` passes

- Sweeps in `internal/lab/sim`, `internal/replica` and `internal/store` take a fixed tenth of their seeds or cases. `TestEverySeedKeepsThePromises` then does not demand that every situation is reached.
- Six tests that need the real clock skip: see the callers of `testenv.NeedsRealClock`.
- `test/e2e` runs three tests.

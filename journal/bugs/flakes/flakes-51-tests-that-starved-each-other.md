# flakes-51: tests that starved each other

**How it showed.** `e2e` ran with six tests at a time on five cores, as 32 do on 32, beside the root package's tests, on a virtual machine that lost a third of its time to its neighbours. The limit is 180 s.

| test | took |
|---|---|
| the demo, "to the end" | **ran out**, with no request failed, in its second rollout. Writes then took 0.2 s, and a wave 40 s or more, which looks like [driver-6](../driver/driver-6-a-copy-without-a-processor.md) |
| `TestTheBaselineReleaseRollsToTodays`, which also compiles the baseline | 184 s, with its cleaning up |
| `TestGoRedisSeesNoErrorAndNoDuplicateInTransfersAndARollout` | 123 s |
| `TestEveryMixOfReleasesServesUnderEitherLeaderWithAReplicaDown` | 117 s |
| any other that is parallel | 62 s at most |

In the root package, 32 tests at a time on what `e2e` left of those cores missed many limits, most often the tests of overload and `TestASessionRidesOutElectionsAndCountsEachWriteOnce`.

**The cause.** `go test` runs a test for each core, and a test here is three to ten hosts. One process also has one collector, and all tests share one disk.
The session's test had a fault of its own: two calls that it does not mean to test had only 200 ms.

**The fix.** `make test` runs eight at a time at most. The demo has the cores to itself, the baseline is compiled before its test's time begins, and the session's test repeats those two calls. [No limit has changed](../../testing/changed-checks.md#tests-that-starved-each-other).

**What is left.** Alone on five cores the demo took 140 s beside two runs of the root package, and 181 s, which is over its limit, while the machine's neighbours took 57% of their time. When they took 34%, it was into its third rollout after 48 s.

**The test.** None. **The cost.** `make test` takes longer on a machine with many cores.

# Checks that changed with the fixes to rollouts

| test | old check | new check | why |
|---|---|---|---|
| `TestARolloutIsPausedAndWatchedFromAnotherShell` | `rollout forward --dry-run` beside a drained host names it, and exits with 0. | It names it, and fails. | A dry run fails when its run would be refused ([driver-37](../bugs/driver/driver-37-a-dry-run-that-passes-a-blocked-plan.md)). |
| `TestACrashOnANewBackendBlocksTheRolloutAlsoAfterAReboot` | An orderly stop stood for the reboot. | The note of the crash is left as a kill leaves it. The assertions are the same. | An orderly stop now clears that note ([driver-55](../bugs/driver/driver-55-four-breaks-of-new-checks.md)). |
| The tests of `fleet/crashes_test.go` that stop a host on an event | They stopped it at once. On busy cores the test's supervisor had sometimes not yet listed the new agent, so none was stopped: 3 runs of 20. | They wait for that first. The assertions are the same. | The fault was sometimes absent. |

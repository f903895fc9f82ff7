# Checks that changed when doors took the client ports

| check | change | why, and what holds the rule now |
|---|---|---|
| `TestAPortIsClosedIfNoHostTakesItButNotIfARunningHostLeftIt`, `TestADiscardedPortIsFree` | Removed. | The supervisor keeps no port for its host any more. `TestMarkedConnectionsGoPastTheDoorAndAreClosedWhileTheHostIsDown` holds that nobody waits for a host that is down. |
| `TestAHostIsWarnedOfAPipelineThatHasTimedOutAtAnother` | Now `TestADoorDoesNotRunAgainAPipelineWhoseRepliesCameTooLate`. **It is weaker:** the pipeline comes again to the same door. | No door redirects. A pipeline that is sent again to another door can count twice. |
| `TestEmptyHostsWaitForInitAndHostsWithoutVolumesForThose` | It expects `ERR not run` with the reason, where it expected `TRYAGAIN`. | A door never says `TRYAGAIN`. Both mean that the write was not applied. |
| `readOn`, `askCount`, the readers in `peers_test.go` and `pressure_test.go`; the clients of the torture and of `internal/lab/witness`; `stalls.py` | They mark their connections. | They ask one particular replica, and a door would ask the leader. The torture also gains a client at each door. |
| The stock clients' callers | Stricter. | go-redis's `EOF` over TLS, node-redis's closed socket and redis-py's split pipelines are no longer excused. Plain clients were added. |
| `TestStockClientsSeeNoErrorAndNoDuplicate` | Ten clients of 64 callers, where it had four of 128. | It now covers both modes, and redis-py 8's timeout. |
| `TestIoredisKeepsAKeysOrderThoughItStallsWhileAHostRestarts`, `TestNodeRedisRunsNothingBehindCommandsThatMetAClosingConnection` | They were expected to fail, and are ordinary tests, unchanged. | The connection no longer closes. |
| `TestGoRedisSeesNoErrorInAQuickRolloutOverTLS` | It no longer needs `AFLOAT_LONG`. | No restart waits for go-redis. |

Two script tests failed once with doors, unchanged, while the machine's load was over 300 on 32 cores. In `TestAFleetOfCellsIsOperatedUnderLoad` three requests timed out, with the generator itself 6 s late, and no answer was wrong.
In `TestGoingBackGetsPastAHostThatIsCutOffFromItsPeers` a status did not show two hosts on v1, though the rollout had said that they were. Neither sends a command through a door. Each was run once more at half that load, and passed. The cause was not traced further.

# Checks that changed for release 0.1.0

| check | change | why, and how it is as strict |
|---|---|---|
| `TestApplicationsNeedOnlyThePublicAPI` | `kv` and `fleet` may import `internal/lobby` and `internal/jsonfile`, as they could `internal/rawtcp`. | Both packages were public only to satisfy this test, so no import is allowed that was refused before. The test now also demands that all three import nothing of ours, and that the examples import none of them. |
| `TestEveryPortOfAHostIsPaced` | Its three relative paths. | The package moved. It reads the same three folders. |

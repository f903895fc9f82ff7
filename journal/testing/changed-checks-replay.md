# Checks that changed when a replay came to need 100 commands

`afloat replay` now fails on a backup with fewer than `--min-commands` ([why](../design/rehearsal.md#something-to-replay)). Two tests replay a sound build on less, and now say how much. Their assertions are the same.

| test | passes |
|---|---|
| "before any rollout", in `test/e2e/wrong_build_test.go` | `--min-commands 4`, which is all that it writes |
| `TestABuildThatKeepsWrongBooksIsCaughtAndTheBooksAreRefilled` | `--min-commands 0`, since it compares snapshots |

`TestAReplayOfTheFleetsBackupCatchesAWrongBuildOrSaysThatItHadTooLittle` holds the default.

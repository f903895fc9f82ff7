# storage-55: three flaws in commands that delete the mirror

**Who found them.** An independent test of the check that precedes a deletion.

| how it showed | cause | fix | test |
|---|---|---|---|
| A migration to a third backend was forgotten after a kill and a start that failed. | `ORDERED` named one boot. A stop during the resumed check also withdrew it. | A start adds its boot before `STORE` names that. A stop leaves the file. | `TestAnOrderedMigrationOutlastsStartsThatFail` |
| A command that came as the check ended was undone. | Commands were counted after they had changed `STORE`, and compared outside its lock. | Both happen under that lock. | `TestACheckThatEndsAmidALaterCommandDoesNotUndoThat` |
| `storage migrate` to a third backend deleted the way back without asking. | Only `drop` asked. | It asks, or takes `--yes`. | the test of the storage commands in `test/e2e/operator_test.go` |

**The cost.** A script that migrates to a third backend needs `--yes`.

**What is left.** `Storage().Migrate` does not ask, as `DropMirror` does not.

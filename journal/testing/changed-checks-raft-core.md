# Checks that changed with the Raft core's structure

No test was removed, and no assertion, limit or seed changed.

| check | change |
|---|---|
| Tests in `internal/raft`, `internal/replica/founding_test.go` and `progress_test.go`, and `test/interop`; one line of the simulator's observer | They use the new names of private fields, message bodies and `Host.Init`. |
| `TestVotersThatHaveMetARecoveryElectNoSuccessor` | It begins its transfer by a verdict without terms, where it called `startHandover`. Its planted bug, `history-recovery-ignored-in-a-handover`, is caught. |
| 36 planted bugs | They are rewritten for the new files and names, with the same fault and the same checks. |

# Checks that changed when probation lost its exception

A leader on probation no longer serves for want of a successor ([why](../limits/impossible-to-serve-without-a-trusted-state.md)). Three checks asserted that exception.

| test | was | is |
|---|---|---|
| `TestAGroupThatHasOnlyReplicasOnProbationServes` | demanded the faulty build's count of 4 after two writes | deleted. The expected failure on the same setup, `TestNoAnswerLeavesALeaderOnProbationThoughItHasNoSuccessor`, is an ordinary test, unchanged |
| `TestOnlyALeaderWhoseStateIsTrustedIsToldThatItLeads` | a write succeeds while all are on probation | that write fails. The check of `Events.Leads` is the same |
| `TestABackupHasAReplicaOnProbationOnlyIfThatMayBeTheLastCopy` | without a quorum, the backup has the replica | it is `TestABackupLeavesOutAReplicaOnProbation`: the backup has the replica once the probation is ended |

Three tests that set `StrictProbation` no longer do, and have lost that word from their names.

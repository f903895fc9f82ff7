# flakes-4: a test of recovery raced an election

**How it showed.** `TestARecoveryDoesNotPassOverAStoppedReplicaWithANewerLog` failed in 36 of 60 runs on busy cores. With a sleep of 1.5 s before its `PlanRecovery` it fails each time: "group 1 has a leader, host 1, so it needs no recovery".

**Cause.** The test. It mended the state machine and started host 3, so two of three voters were up, and the refusal was right.

**Fix.** The test waits until no leader is believed in, starts host 3 without its mark, and lets the state machine fail until the plan has been refused. The group then does lack a quorum. Both assertions are the same. **Cost.** None.

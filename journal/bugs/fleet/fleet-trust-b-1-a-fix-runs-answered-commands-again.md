# The fix for a panic ran answered payments again, and made money

**Found by** a tester who built a card service on the kit, on real processes.

**How it showed.** 200 payments were acknowledged, and then one command panicked on every replica. The fixed build refused that input, and some that used to pass. After `rollout forward`, 59 acknowledged payments had become refusals, and the trial balance was 940. Every command exited with 0.

**The cause.** A new build runs the log after the stored state again. Elsewhere it is then compared with a replica that serves, but a stopped group has none. This held for every kind of state machine, not only the kit.

**The fix.** The failing build stores the state just before the failing entry (`internal/replica/reopen.go`). Where it has not, the controller refuses without `--no-compare` (`fleet/stopped_groups.go`). [The design](../../design/stopped-groups.md) has the reasons.

**The tests.** `TestTheFixForAStoppedGroupRunsNoAnsweredCommandAgain`, `TestAStoppedGroupWhoseStateIsNotStoredGetsANewBuildOnlyByAFlag`, and the finder's script.

**The cost.** Nothing while no state machine fails. One that fails twice at the same entry takes a snapshot, or waits five election timeouts for one, before its third try. A group that has stopped on 0.1.0 needs the flag.

**What is left.** A host that is restarted on the fix by hand evades the refusal.

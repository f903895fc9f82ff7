# Checks that changed with the rosters and the relays

No limit, load or assertion of a test was eased, unless it says so here.

| check | change | why |
|---|---|---|
| The simulator's operator | It vouches for a sole voter whose keepers are dead for good in a fleet of any size. It did so only from 15 hosts. | Such a replica [now waits](../design/rosters.md#sole-voters-and-trusted-disks-in-small-fleets) in small fleets too, and its status asks for that. |
| `internal/runs/keepers_test.go`, `internal/transport/keepers_test.go` | They follow new signatures, and give each inquiry a roster equal to its known hosts. | No expected value changed. |
| The planted bugs `runs-told-before-the-sync` and `runs-fences-assumed-below-their-level` | They follow the lines that moved. | |
| The simulator's seeds that end in 24 | They have ten hosts at the highest level, where they had a drawn number. | No seed had a fleet of 10 to 14, whose fences are new. |
| The new stage `blackouts` | After its first whole run, it waits for a status that every running host has answered. Its limit of 10 s is unchanged. | It had judged the advice of a status that took 21 slow hosts for dead. |
| The rig's `found`, and that of the scripts on storage and links | They pass `--no-commit` to `init`, but in the new stages. | `init` now commits, and they were written for a fleet that it has not. The end-to-end tests that found a fleet on v2 now run committed. |
| `TestLearnersThatAreUpDoNotKeepAGroupFromDoingWithoutTwoHosts` | It demanded that a group waits for any silent learner. It now demands that the group serves without one on standby, and waits, as before, once that learner's promotion has begun. | [That is the new rule](../design/blackouts.md#learners). |
| `TestAmongTenHostsAGroupDoesWithoutTwoWhileHalfOfThemHaveGoneOnRunning` | It looked for the silent hosts in host 1's reason to wait. It now demands that the host waits with all seven answers, and that the group answers no read. | In one run of three on the real clock the group did wait, but host 1 named another true reason first: it had heard of a commit that it lacked. |
| `TestJointConsensusAndCompressionBeginWithTheCommit` | It demands one more step at level 3: the new host is on standby before it is a plain learner. | That is the new rule. The test still demands the exact sequence. |
| the tests of firsthand answers, and the simulator's seeds that end in 24 | The former are gone, and the seeds are as before. The test on ten hosts is `TestAmongTenHostsARebootedGroupWaitsForAllButOne`. | [Their rule was removed](../design/blackouts.md#small-fleets). |
| `TestARecoveryKeepsFilesThatAreAheadOfEveryLog` | Its operator calls `AcceptOld` for the old copy, where it called `Accept`. The assertions are the same. | A keeper now hears a run as soon as a peer does. So on the real clock host 3 knew the copy to be old in most runs, and `Accept` was rightly refused. |

# What leaves a replica on probation

**The problem.** A canary that won an election held all requests for some 130 ms, as it should. But its courier followed `Events.Leader`, read the outbox that the faulty build had computed, and committed that to other groups.

| route | was | is |
|---|---|---|
| the courier, and the movers of the kit and of kv | open on any leader, also one that had diverged | follows `Events.Leads` |
| answers, feeds and snapshots | open on a leader that has found no successor | closed for a kind with `StrictProbation` |
| a host's backup without a quorum | included, and called partial | left out for such a kind |
| an export | called whole | partial |
| all of them, once the group has two members | open | closed for such a kind |
| a fleet's backup | closed | closed, and it prefers the old build to one that has passed |

**Options for the leader without a successor.**

1. Start the courier once the replica may answer, which includes that exception. A lone canary would then deliver wrong messages after half a second.
2. Delete the exception for every kind. With three replicas, one down and one that needs a snapshot, a majority would not serve under a sound build. That breaks a promise of the library, for a fault that a rollout may not have.
3. **Delete it for a kind that asks.** In the kit a wrong state spreads to other groups, and going back cannot undo that. Chosen. For other kinds the exception stays, as a known failure.

**A wrong guess.** I took `rollout forward --no-compare` for the way out of such a wait. A test showed that it waits for the host that is down. Hence `afloat host end-probation`.

**Later, option 2 was taken for every kind,** and `StrictProbation` was deleted. A fault may cost time, but never a right answer, and [no rule can give both](../limits/impossible-to-serve-without-a-trusted-state.md).
The promise that the exception kept is for one replica that is down *or* upgrading. The wait needs one of each, and a third that is behind the log. The two periods of grace went with it.

## A leader that could neither commit nor hand over

Once a leader on probation gave out no snapshot at all, the torture's first seed stopped four groups for good, in two runs of two. The canary had been elected by two laggards that needed a snapshot, while a fourth voter was empty.
So it could commit nothing, and a transfer waits for a commit of the leader's own term. A trusted voter with the whole log stood by.
Such a leader now resigns for that voter after one election timeout without a commit. To let a transfer begin without a commit would have changed the rule for every leader.
`TestALeaderOnProbationThatCannotCommitResignsForATrustedVoter` waits for ever without it.

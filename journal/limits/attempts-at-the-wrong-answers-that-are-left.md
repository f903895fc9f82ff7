# Attempts at the wrong answers that are left

Each case has a test that is expected to fail, in `fleet/wrong_answers_known_test.go`, `move/recovery_known_test.go` or `kit/known_test.go`.

## A build whose queries are wrong

**Built,** on the branch `answers-queries` (d6942568). A leader keeps its last 16 queries, and writes them into the log before each checksum. Every replica runs them there, and adds the answers to its sum of results.

It caught the faulty build of `TestABuildWhoseQueriesAreWrongAnswersNobody` at the canary. It was not kept, for two reasons:

- It also halted a sound build that adds a field to an answer, and quarantined its replica. Nothing in the manual ties answers to levels, and a fix for a wrong query differs in just the same way. The only way past is `--no-compare`, which would turn the comparison of states off for such common releases.
- Hosts of 0.1.0 do not run those entries, so their sums differ. In one run with real hosts, the rollback to 0.1.0 did not end within two minutes. It needs a protocol level.

To tell a changed answer from a wrong one, an application would have to declare which answers must stay the same. That is a new feature.

## A command that first runs after the canary has passed

[No fix is possible](impossible-a-command-that-has-not-run.md), and that page also judges the proposal that only old replicas lead. The proposal to halt until each of the kit's commands has been compared has the same flaw: a command that has run once can still be wrong on other arguments. It would also halt every rollout of a service with a yearly command.

## A rollback after the last old replica has gone

The proposal was to keep the old build's last snapshot, and all the log after it, until the commit. A rollback already does that with the log after the last snapshot, and so its effect is known.
The old build computes other results for commands that have been answered, and the later commands were chosen by clients who had seen those answers. In `user/1`, running answered payments again turned 59 of 200 into refusals.

Once only the new build has answered, there are two candidates: the state that the clients were told of, and the one that the old build would have had. Each contradicts a promise, and no replica knows which build is right. So no fix is possible, and Afloat keeps what was confirmed.

One part was fixed. Status forgot at a restart that an old replica had taken a state of the new build. Its host now notes that (`TestStatusKnowsAfterARestartThatAnOldReplicaHasTheNewBuildsState`).

## A group's only voter

A rollout already refuses a group of the directory with fewer than three voters. What remains is a build that comes by hand, and the application's own groups.
Once the only voter runs the new build, no process runs the old one, so nothing can compute a second answer. To withhold the replica stops the group for ever. A fork of the old program could be the reference, but a host is not told where that program is, and a replaced file is gone. No fix is possible within the host.
Nor is one for a host of 0.0.6 in a dispute, which has no order that stops its answers.

## Forced recoveries amid moves of slots

**Built,** on the branch `answers-search` (8132542a): a search that runs the real movers of three groups on one goroutine, so that a seed repeats. It adds what the kit's random test lacks: clocks that lag, and a second recovery from a replica of a history that the first has replaced. Each run has up to eight recoveries, movers that die, and late entries.

| survivors | clocks | runs | two groups | no group |
|---|---|---|---|---|
| of the present history | right | 12,000 | 0 | 0 |
| of the present history | lagging | 12,000 | 0 | 0 |
| of any history | right | 12,000 | 1 | 2 |
| of any history | lagging | 12,000 | 2 | 1 |

So every failure needed a return to a replaced history, and clocks made no difference. The search is weak, though: without the adoption of orphans it failed only 2 runs of 4,000.

Both runs with two groups that were read had one cause, which `TestALateReclaimGivesNoSlotToTwoGroups` scripts. A giver's `reclaim` is held up, while the taker is recovered again with its copy, and settles. The one run with no group that was read had a giver come back as committed, after its taker had dropped the copy.

**The fix that was tried.** A `reclaim` names its giver's floor, which every settling raises first. That passed the scripted test, and left one run with two groups and the three with none. It was not kept: a replica of 0.1.0 ignores the field, and would take a step that the others refuse, so it needs a level.

## Old disks from before a move of slots

**Built,** on the branch `answers-audit` (03c00d89). A mover reads the other groups, and if they know a move that its own group lacks, a new step puts that group in doubt. It then settles as after a forced recovery.

That left the slot with one group. But a new client had written to the stale giver before the audit, and settling deleted that confirmed write. Without the audit both copies stay, and status names them.
To close that gap, the first entry of a leader that was elected by a vouching would have to carry the doubt, which needs a protocol level. And no host knows whether a vouching was true, so each would stop its groups until every other group answers, just after a blackout.

## A feed's numbers after a restore

A group numbers its events from 1 without gaps, and consumers rely on that to notice a loss. A restored group cannot know how many events were lost with the old disks.
So its next number is either one that may have been used, or leaves a gap. No fix keeps both. `Event.Name` is unique, and is what the manual tells consumers to use.

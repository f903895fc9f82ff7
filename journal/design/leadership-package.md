# Who should lead is a package of its own

**Decision:** one `leadership.Policy` for each shard reads a plain `View` of a group and returns one `Verdict`; `raft.Node` keeps the mechanisms.
**Holds:** yes. No rule was changed or deleted by the move.
**Code:** `internal/leadership`, joined to the core by `internal/raft/policy.go`.

## The problem
605 lines of policy, a bandwidth probe among them, shared `raft.Node` with the rules of safety. A transfer was begun from eight places, and three rules set the time of a follower's distrust.
A reader of the safety rules could not tell what to skip, and no test could reach a rule of policy without a whole group and its network.

## The seam
| the policy has | the node has |
|---|---|
| `Policy`, for the shard: paths, timings, traffic, blame, and whether the host is leaving | the transfer itself: preparation, rehearsal, holding writes, `MsgTakeOver` |
| `Group`, inside each node: distrust, strain, a leader's pace, back-off | who answers, is in step and may succeed, since reads, membership and admission use those too |
| `Record`, inside each peer: failed transfers, and who reaches a partially partitioned member | the rule for quorums, which the policy asks through `Voters` |

`Group` and `Record` have only private fields, so the node stores them and cannot read them. They die with the term or the boot, as before, and the policy needs no map of groups.
A group that is not ticked costs the policy nothing; `Policy.Beat` costs one step for each peer host.

**To change a rule,** edit its file and its rows in `TestVerdictsOnALeader`. A new input is a field of `View`, set in `Node.view`. A new reason is one constant and one sentence in `verdict.go`.
Followers talk to their leader's policy through `Report`, and successors through `Survey`. Both are on the wire, in fields of dialect v1.

## Options
| | verdict |
|---|---|
| `leadership` imports `raft`, and the shard drives both. | Not built. A node consults the policy as it answers a pre-vote and a heartbeat, so it would need an interface back, on the hot path. The core's own tests would have had to run without the policy. |
| The view is an interface that `Node` implements. | Not built. Nothing is copied, but each question is an indirect call, and a table test needs a fake of twenty methods. |
| The view is a struct, built with composite literals. | 135.1 M instructions for an idle second of 1,000 groups on three hosts, against 128.1 M before the move. |
| **The same struct, one for each shard, filled in place.** | Chosen: 132.3 M. Rank became a starting position, and a member's `Record` a pointer. |

## One verdict needed one change of order
A leader used to consider a transfer, then commit and check its quorum, and then judge its links, so the rules saw two different states in one beat.
A commit of its own moved the first step after the second. 33 of 2,000 seeds became other runs, the 13 seeds that tests name did not, and 10,000 seeds passed. The move itself then kept all 2,000 hashes.

To keep the bytes, two oddities stay. A probe that only tries a path carries its replica's term and boot, and a timed probe does not; nobody reads either.
And a transfer that becomes urgent drops its rule on contacts, but still has the successor time its paths.

## Wrong guesses
- We expected the change of order to alter most seeds, and nearly kept two entry points for that. It altered one in sixty.
- CPU seconds on the shared machine could not show a difference of 5%: five runs of one binary spread from 19 to 30 s. We counted instructions with cachegrind instead.
- We took `tooSlowToLead` to spare a leader whose own disk is the delay. It does so only if the quorum needs that leader: two quick followers that have acknowledged nothing for two timeouts are enough to make it resign. The rule was left as it is.

## What is still outside
`replica/fitness.go` computes the host's fitness from the store and the scheduler, and the delay by rank before a campaign is in `raft/election.go`.

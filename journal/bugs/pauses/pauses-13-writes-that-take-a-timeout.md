# pauses-13: overload where one write takes about a timeout (open)

**How it showed.** Six of the 32 cases of `TestOverloadOfFiveHostsCausesNoElectionAndFinishesWhatItAdmits` have elections or unknown outcomes. One case each of `TestOverloadOfSeveralShardsFinishesWhatItAdmits` and `TestAnImpairedLeaderIsReplacedUnderOverloadToo` fails.

**Cause.** Each leader and each shard may always send one write, and they cannot see each other's. A host that sends a large write to four followers is also silent for longer than a timeout, if the processor is the limit.

| tried, and undone | what happened |
|---|---|
| A round sends one large append, and the rest wait for the next, so heartbeats get between them. | No overloaded processor caused an election any more. But two of the three cases still had 5 and 11 unknown outcomes, and two cases of other tests broke: a follower fell behind and refused reads, and spread leaders had unknown outcomes. |
| With that, no large write is sent while the host's own disk has over 512 KiB waiting, which shows the writes of other leaders too. | One of the three cases of disks passed, and so did the impaired leader's. Another case of that test broke, and five replicas had 35 unknown outcomes in place of 29. |

Neither was run against the case of several shards, for which nothing was written.

**Since [one round sends a beat's worth on all routes together](../../design/distance-and-deadlines.md),** and with the later leadership policy, three of the 32 cases fail. All have writes of 900 KiB: disks with three and five replicas, and processors with five.
The case of several shards fails as before. A token for the whole host would mend only its steady state, and was not built.
**Later.** With [flows](../../design/flows.md), three of the eight cases still fail, by a few unknown outcomes and with no election.

**Later still.** Two cases fail, both with five replicas and writes of 900 KiB: disks with 5 unknown outcomes, and processors with 4 and two elections.

| tried, and undone | what happened |
|---|---|
| A large write is refused at once if the host's own disk, at its last rate, would not work off its backlog in two thirds of the request timeout. | The case of disks passed. That with three replicas broke, with one unknown outcome and two handovers. |
| A forwarded oversize write counts as its round's one send. | The case of processors had the same figures. |

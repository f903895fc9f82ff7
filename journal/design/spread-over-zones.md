# How well groups are spread over zones

## The problem

Five hosts in the zones a, b, c, a, b held twelve groups of three. After the host of zone c had been away for longer than `--repair-after`, and had returned, seven groups and the directory had their majority in one zone.
Status said that all was well. A capital letter in one host's zone did the same from the first day, and no command could correct it.

## Judging

A group is *exposed* if one zone's loss leaves it no majority, and *narrow* if its voters are spread worse than the same number could be over the fleet's hosts. Both go by the leader's voters.

- Hosts that are down count towards what "could be". A host's metric cannot know who is up, and an operator should hear that a zone has been gone for half an hour. The notice says when that is the cause.
- Narrow groups are a notice, and leave the fleet healthy. Health gates soaks and scripts, and a placement from the cluster file may be narrow on purpose.

## Widening

The directory has no record of what a repair has narrowed, and replicas of 4e5f285d would drop one. So the healer widens any narrow group. The danger is one host that joins under a new name: every group
of five replicas in three zones is then narrow, and that host would be given them all.

| bound | outcome |
|---|---|
| The taker may hold no more than the giver. | Worked through by hand, it stalls at two thirds where one host had a replica of every group before its absence. |
| None for exposed groups. | A third zone of one host, beside two of 300, is filled until its disk is. |
| A cap for each host. | The lone host still gets the cap's worth, from many cells. |
| All or nothing, within three times the busiest host's load. | Chosen. A zone that returns whole fits, unless it was over about three times as small as the others. Status then names `rebalance`. |

The group's leader is never the one to leave. A healer that had moved itself out of the directory would lose the right to give orders halfway.

## Names

Names that are equal but for case, spaces and punctuation are refused. An edit distance was rejected, since `us-east-1a` and `us-east-1b` are real zones. To treat such names as one was rejected too, since hosts of 4e5f285d would place by the bytes.

## Changing a zone

It travels in the host's announcement, like an address, since the directory's log can take no new command in a mixed fleet. A host of 4e5f285d passes the announcement on without the zone, under the same stamp.
So of two copies with one stamp, the one that has a zone wins.

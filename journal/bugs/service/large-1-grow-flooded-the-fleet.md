# `grow` flooded the fleet with gossip, and slowed with every move

**Found by** the tester of limits (`limits/1`).

**How it showed.** Forty hosts made 1,140 of 4,000 moves in 150 s, falling from 15 a second to 4. They sent twelve times as much at rest afterwards.

**Cause.** Each host sent its whole list of moves to four random hosts at every move, and sorted both lists at each answer. The kit's scout, and the layout of a recovery, also merged the whole list once for each group.

**Fix.** [Each host calls four fixed peers with what they have not had](../../design/gossip-of-moves.md), and backs off from one that is down. `Moves.Update` merges in time that follows the news. `Moves.Merge`, which replicas run, is unchanged.

**Cost.** While moves keep coming, news takes up to a second for each hop, so more clients pay a redirection. A fleet gossips once a group has been added, and no longer only once a slot has moved. The endpoint has an optional query.

**Tests.** `TestAMoveCostsEachHostAFewBytesHoweverManyHostsAndMovesThereAre`, the others in `kv/gossip_test.go`, and `TestAnUpdateIsAMergeOfEachMoveInTurn`.

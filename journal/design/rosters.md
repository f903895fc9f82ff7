# Rosters, and a level that is known to be committed

Three ways were known in which an old disk escaped [the fences and the keepers](keepers.md).

## Hosts that come and go unseen

**The problem.** A fence counted the hosts that its leader knew, and a start those that it knew. Each handshake said how many hosts its sender knew, and the excess counted as silent.
That misses newcomers that have left `Config.Peers` again with no ban. Writing the fix showed two more cases, by reasoning:
the hosts that answer may have been cut off while the newcomers joined, and an old disk may be started with today's longer list of peers, and then do without 17 hosts where the fence had reached nine.

| option | result |
|---|---|
| Keep the highest count on disk | Misses five that leave before the copy and five that join after it. A fleet that has shrunk would wait for all but one for good. |
| Let a fence miss only as many hosts as the smallest fleet allowed | A fleet that grew from 15 to 600 could not promote with six dead. |
| Fence whenever the known hosts change, as in a joint change | Every join would cost each host a handshake with half of the fleet. |
| **Keep each list of known hosts. A start counts by the last on its disk, and a fence reaches enough of each** | One small write for each join or retirement, and no message. A fence that has passed lets the earlier lists go. |

A start that still lacks answers does not replace its roster, or an old copy could restart its way to a newer one.
A host that has left with no ban counts as missed by a fence, until the operator bans it or names it dead.
The count in the handshake stays, since a newcomer may have displaced a keeper.

## An activation that is lost

**The problem.** A replica did without two hosts once its log had the activation of level 3, committed or not. Leaders fenced while the level was pending, but it could be withdrawn.

| option | result |
|---|---|
| Fence whenever the store's floor is level 3 | Leaves a voter that is emptied, refilled on 4e5f285d, and promotes as leader. |
| Forbid the withdrawal | Leaves the same, and takes a feature away. |
| **Rest on fences only if the log shows that the activation was committed** | A start knows of no commit, but changes go one at a time. So the leader appends one more entry, which changes nothing. |

## Sole voters and trusted disks in small fleets

They served after two timeouts, whoever was silent. They now wait for five keepers, half of the hosts, or all but one, whichever comes first.
To wait for all but one alone would stop three trusted disks of five, which is what `TrustDisk` is for.
The price is that a sole voter whose process restarts while most of its fleet is down waits for a vouching.
Three tests then failed: the survivor of a forced recovery restarted, and waited for the very hosts that the operator had given up. A recovery promises that it serves without them.
So under 15 hosts a recovered group that still has one voter asks for two timeouts, as before. To exempt only a recovery that was not yet on record mended one test of the three.

What is left is the third row of the fault model: that many hosts answer, and none has heard the newer disk.

# The directory, and how 600 hosts follow it

**Problem.** Every host needs addresses and placement, also while the directory's group is down, and no host may talk to all
others. For 600 hosts and 4,000 groups the directory is 207 kB of JSON (231 kB for 1,000).

**Options**, weighed by arithmetic. Only the last was built.

- Make every host a learner of the directory's group. Its leader would have 599 peers, and every wave of a rollout would be in it.
- Poll on a timer. Once a second is 600 requests a second for ever, and a new placement is still a second late.
- Hold one request open to one of its replicas, which answers when it has a newer version. At rest that is 60 requests a second
  over five hosts. After an answer a host pauses for 2 ms a host in the fleet, so a burst of changes is fetched once.

The rollout's claim changes several times a second. It is kept beside the directory and not in it, or each beat would send
600 x 207 kB. Each host writes its copy to disk, outside the store, and restarts from that alone.

**Founding.** Founding the groups straight from the cluster file would be one step shorter. But a file gets edited, and five
wiped hosts with any file would found a group that had existed, empty. So the file only founds the directory, a host without a
copy asks the others before it believes its file, and a group that has had a leader is marked so that nobody creates it again.
What is left: hosts that have lost their copies too, and can reach no other host, believe the file.

**Placement** is now [in cells](cells.md). At first it was scattered, as it still can be: it takes the emptiest host of the emptiest zone, and breaks ties by a hash, so that a host's groups have different peers.

| hosts, zones | replicas a host | leaders a host | peers a host |
|---|---|---|---|
| 600, 5 | 33 to 34 | 6 to 7 | 116 |
| 600, none | 33 to 34 | 6 to 7 | 119 |
| 1,000, 5 | 20 | 3 to 5 | 76 |

**Status** asks every host, 256 at a time, and each group is described by its leader only. With 600 stand-in servers on loopback
it takes 70 ms. With 120 of them accepting and never answering it takes 1.05 s, which is one timeout.

Measured on a shared 32-core Xeon VM: `go test ./fleet -v -run WideScatteredFleets -bench 'Status|Planning' -benchtime 5x`. Placing 4,000
groups on 1,000 hosts takes 83 ms.

**Not measured:** any of this across real machines, or under TLS at that size. Every change sends the whole directory; deltas
would be the next step if moving replicas in a large fleet proves costly.

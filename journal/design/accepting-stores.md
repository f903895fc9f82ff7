# Accepting stores

**Problem.** A mount breaks, and five machines reboot one at a time. Each was refilled on the disk beneath its volume, and status said healthy. With the mount mended, a balance
of 150 read 100. No host can tell that folder from a new disk, so a person has to. The groups now keep a majority of their voters on stores that an operator has
accepted. This file has the decisions on what that operator sees and does.

**One command accepts.** `afloat host accept --host 1,2` does, and so does `init` for hosts that it finds empty. We weighed letting `host add`, `host replace` and `repair`
accept the hosts that they fill, which saves a step. But `repair --watch` runs unattended, and any of them can be pointed at a host that has just rebooted without its volume.
A rule without exceptions is also the only one that an operator can rely on.

**It shows what is vouched for:** each folder, and the device and mount point that hold it. The device is there because a systemd unit's sandbox makes a mount point of
the store's folder either way. It asks only on a terminal, so that the command which status prints also works in a script. The order names the start of the host whose
folder was shown, and a host that has restarted since refuses it.

**It waits for the seats,** and not only for the store's flag, since an operator's next step may be to reboot another host. It passes over groups without a leader, after
time for an election, because stores that were imported from backups have to be accepted before their groups can be recovered.

**`init` accepts only before there is a directory.** Each host takes the new cluster's id and then accepts its store, before anything is founded. In the other order, a folder
beneath a missing volume could be accepted, and then learn the old cluster's id from a peer. A host that loses its disk after the directory is written is a replaced disk
like any other. An accepted store under that id now also shows that an `init` was cut off; before, only memory did, or a replica.

**Commands foresee the refusal.** The groups enforce the rule, but a rebalance that learns of it at its 33rd group has left learners behind. So each move is checked
twice beforehand: with the old and new voters together, and with the new alone. That is enough because accepted hosts are added first and removed last. Under joint
consensus the first check is stricter than the group's own, which costs at most an acceptance that was due anyway. A repair does the groups that it can, since time matters there.
Every other command changes nothing.

**What makes the fleet unhealthy.**

| | exit status | why |
|---|---|---|
| a store that is not accepted | 0, with a notice | Every group has all its voters. A rollout should not halt for it. |
| a replica that waits | 1 | A group lacks a voter until somebody acts. |
| a stranger, or another history | 0, with a notice | They harm no group. One that holds a voter's place shows as a missing voter. To call them unhealthy would take a timer that decides when they have gone. |

**A wrong guess.** We expected status to need nothing new for a blackout. But a volume that has lost its seat cannot know that, and calls itself unproven. Status then saw five
sound voters, advised checking the network, and `group recover` refused where it was the only way out. Both now judge each replica by the seats in the latest log.

**What was given up.** `init` used to refuse hosts whose volumes had gone missing without a reboot. It can no longer tell, and founds a second cluster with another id.
The first is unharmed, and the two refuse each other (`TestAStrangerClusterIsRefusedAndReportedAndStopsNothing`).

**Advice can do harm.** Status used to say only that the real volume should be mounted. With one host refilled beneath its volume and another waiting on a new disk, that mount took
the second of three votes, and every group stopped. There were three ways to mend it:

| | cost |
|---|---|
| seat a waiting replica whose own store is accepted | It changes a rule that the model has checked. |
| accept the folder beneath, let the other host be seated, then mount | No pause, but writes can meanwhile rest only on folders that a mount will hide. |
| **move the store onto the volume** | Groups pause while the host is stopped, and nothing is accepted that is not true. |

We guessed that a mount which came too soon could be undone by unmounting. That holds only for some groups: a leader may already have appended a new seat for the volume's old store, which it cannot
commit, and it then counts the folder beneath as stale. Those groups need a recovery (`TestMountingTheVolumeThatStatusAsksForStopsNoGroup`).

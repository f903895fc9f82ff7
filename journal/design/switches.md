# Switches: a rule for some slots

**The problem.** A rehearsal shows only what its few seconds of traffic do. After the commit a new rule was on for every key, with no way to take it back but another rollout.

**Decision.** Each group keeps a versioned setting as a row. The operator's tool has any one host write it to all groups at once, and a move carries it.

## Where the setting lives

| option | why not |
|---|---|
| In the directory, with each leader copying it into its groups | A group that was down would catch up by itself. But off would need the directory, and a restore has the directory from another moment than the groups. |
| In each command, set by the client | Timers and messages have no client, and a retry could differ from its first attempt. |
| Numbered by group 1, as cuts are | The first slots are in group 1, so it is the very group that a faulty rule would stop. |
| **In each group, with a version that the tool chooses** | Chosen. A group that was down needs the command again, which says so. |

The version begins as the tool's clock, which spares a round of reads. If the first answer shows a higher one, the tool outbids it, so no clock need be right.
Only the tool outbids, and never a host: a frozen host that thaws with an old "on" would otherwise undo an "off". For the same reason a tool that is still retrying an "on" gives way to a setting that it sees only later.

## Which slots

A permutation of the slots would spread a share over all groups. The first slots lie in one group, so a rule that panics at 1% stops a hundredth of the keys and not all of them.

## Moves

A host's list of groups may lack one that a split has just added. Each answer therefore has the group's part in moves, and the host goes on to every taker that it names. A move that begins later packs the new setting.

## How long off takes

On five processes with eight groups under load, the whole command took 0.05 s. With one host frozen it took 0.28 to 0.31 s in three runs, most of which is its wait for the directory's list of hosts. Thousands of groups were not tried.

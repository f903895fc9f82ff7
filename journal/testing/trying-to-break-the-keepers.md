# Trying to break the keepers

A model that wrote none of the code ran these on real processes, built from e3eaf03d, in about fifteen minutes on three busy cores.
Settings were the defaults. A reboot is `kill -9` and the loss of the runtime folder, so it drops no unsynced page.
Only the two runs of stress 1a had load. The others wrote 100, copied disks, wrote 150, and looked for 100.

## Found

### The founders of a fleet that has grown

**A wrong read, a lost write, and a status that says healthy.**

1. Found 5 hosts with one group, run `rollout commit`, write 100, and copy the five disks.
2. Join and accept hosts 6 to 15. Move the group to 11 to 15, with `group add-replica` and `group remove-replica`. Write 150, and wait 8 s.
3. Kill hosts 1 to 5, put their copies back, wait 9 s, and start them as after a reboot.

About 3 s later they read 100 and acknowledge a new write, and `afloat status` says "Healthy yes: all 5 hosts are up".
Then a keeper reaches them, they are found old, and that write is gone. Hosts 11 to 15 keep the 150.

| hosts 6 to 15 | restores that read 100 |
|---|---|
| run throughout; the founders were down for 9 s | 2 of 2 |
| run throughout; the founders were down for 16 s or 20 s | 0 of 2 |
| lose power too, and start later | 2 of 2 |
| the same, on 4e5f285d | 1 of 1 |

So it is no regression. But the fault model promised it, since the fleet has 15 hosts, every promotion was at level 3, and only a third was restored.
A fence helps only if the old disk asks a host that noted it, and these disks know only each other. The promise needs the fleet to have been large when the disks were copied.

While the newer hosts run, it is a race. By the code, a keeper that was down is dialled again after up to 8 s (`longestTellPause`), and the founders elect in 3 s.
A pause shorter than the 1.5 election timeouts for which an unproven replica waits should close that case. This was not tried. With the newer hosts down, no host can tell.

### `repair --dead` repeats a fence's old failure

No write is lost.

1. Found 15 hosts in five zones with 30 groups of five, and run `rollout commit`. Kill hosts 4, 5, 9, 10, 14 and 15.
2. `afloat repair` is refused, as documented, and advises `--dead`. On 4e5f285d it succeeds.
3. Ten seconds later, `afloat repair --dead 4,5,9,10,14,15` fails at once with the same advice, for one group after another.

It succeeded at the 14th try in one run, and at the 10th in another. With 3 groups the first try failed too. Without step 2 it succeeds at once (1 run).
The cause is from reading: `awaitFence` forgets a failed fence only when a change reads its error. The first repair halts at one group's error, so other leaders keep theirs, and each later repair halts at the first of those.
The test of this has one group besides the directory.

### Status blames the route for groups without a leader

Fifteen groups of one replica were grown to five. Then seven of the 15 hosts were restored, and all rebooted. Status said that the leader of every group "does not answer here, though its followers hear it; mend the route to its admin port".
Every host was up, and no group served (2 of 2 runs). It did not say so of groups that had begun with three replicas. This was not traced, or tried on 4e5f285d.

## The scripts that came with the issue

| script | result |
|---|---|
| `lost-removal.sh` | Passed twice: the group waits. Two earlier runs failed in their set-up, one on a port in use, and one since host 6 had not appended the removal within the script's 0.5 s. |
| `cell-restored.sh` | Passed once: the group waits, and status names the five old copies. |
| `bad-file-and-the-way-back.sh` | Passed once: no host was stopped. |
| stress 1a, as it is | **Fails**, as documented below level 3: 33 of 100 groups were down after 30 s. None of 6,786 answers was wrong. |
| stress 1a, after `rollout commit` | Passed: all 100 groups served within 5.5 s. None of 3,163 answers was wrong. |

## What held

Each ran once, at protocol level 3, unless it says otherwise. Three earlier runs of the rows with 15 groups are not counted, since their reader could not tell an error from its own timeout.

| tried | result |
|---|---|
| 15 hosts. A group moves from 11-15 to 1-5 while 6-10 are down. Blackout at once. Hosts 1, 2 and 11-15 are restored, and 3 and 4 stay silent. Only host 5 knows better, and it starts last. | No old value in 35 reads. All seven were named as old. The group still waited for those stores to be accepted when the run ended. |
| 15 hosts grow to 20, and a group moves to the new five. Blackout. Ten hosts are restored and start first, then three sound ones, then the rest. | No old value in 20 reads. After `host accept --old` it read 150. Status still named replicas left on four hosts 3 s later. |
| 15 groups of one replica, and of three, are scattered and grown to five. Blackout. Seven hosts are restored and start alone, then with all but two, then with all. | No old value in 1,500 reads of each. After the vouching that status advised, 285 and 255 of 450 reads gave 150, and the rest an error. |
| 15 groups of one replica. Blackout. Five hosts are restored and start first, then nine sound ones. | No old value in 570 reads. The sound groups waited too, for the old stores to be accepted. |
| 17 hosts, two dead: `group add`, `repair`, a blackout, an emptied and accepted disk, a blackout, `repair --dead`, two more dead, a blackout. | Every command succeeded, and the key was read within about 8 s of each blackout. After the last, the groups with a dead voter waited for a vouching, as documented. |
| `safe-to-stop` beside a dead voter, a frozen one, and two that had just rebooted. | Refused 3 of 3. |
| A cell is emptied and accepted, then `group add`, `init` and `repair`. The directory's hosts are emptied, then `init`. | Nothing was founded again. |
| 15 supervised hosts of 4e5f285d, committed there, roll to this build, back, forward again, and commit. Then a blackout. | All four commands succeeded in each of two runs. With every host back, all 24 keys were right. In the first run two voters stayed down, and their groups waited for a vouching, as documented. |
| 15 hosts lose two zones, `repair --dead` at once, then a blackout. | Healthy, and the key was right. |

## Not tried

Read-only replicas, erased learners, `TrustDisk`, anchors, the application's own groups, a second `Create` through the library, Pebble, and fleets above 20 hosts.

## What was mended afterwards

- The pause between dials of a keeper that is down no longer grows: it is one second. With the newer hosts down, the founders still cannot tell.
- A leader begins a new fence if no change has waited for the failed one for a timeout, and a running fence reads the dead hosts at each attempt. `repair --dead` then passed at its first run, in one try.
- The check of promises had found that a fleet's first founder, restarted just after its announcement, got `ErrExists` for good. It now saves a note first.

These three were written by the engineer who read the other changes, and nobody else has attacked them.

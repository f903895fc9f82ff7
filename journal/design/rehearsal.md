# Rehearsal: running the next level before the commit

**The problem.** New rules stand behind a level, so the canary, the soak and the comparison ran only the old ones. In a card service on the kit, a fee that was credited to nobody passed a soaked rollout and lost 1,800 cents in 10 s.
A division by zero stopped all eight groups, with the way back closed.

**Decision.** Followers fork busy groups into two child processes, one at the live level and one at the next, and feed both the live log.
**Code.** `rehearsal/`, `internal/fork/`, `fleet/rehearse.go`, `tail.go`, `kit/{explain,invariant}.go`.

## Where a fork runs

| option | why not |
|---|---|
| A second state machine in the host's process | A panic can be caught, but a loop takes a core until the host restarts, and an endless recursion or allocation ends the host. An application's `New` may also register its machine somewhere, so a second call is not safe. |
| In the operator's tool | The tool lacks the application's code, and the state would cross the network. |
| Start the host's command line again, and take over in `kit.Start` | It needs no line from the user, but all that `main` does before that call would happen twice. |
| **The host's program, started with `serve-replay`** | Chosen. Programs already answer to that for `afloat replay`, so the card service was caught without a change. |

A program that does not know the argument might do anything with it, and a test's binary would run its tests again. So a host starts only a program that links package `replay`.

## What a fork is compared with

The first idea was to tap the replica's own results. That shows nothing of the leak: no command of the card service answers with a merchant's balance. What changes is a message.
To record effects on a serving replica would cost the main job, so a control fork makes them instead. It doubles the forks' work, and takes all of the comparing out of the host's process.
The control's steps at first also named the command in which a trial had panicked. That became a guess once the kit packed many commands into one entry, so a kind now tells of each step before it runs.

## Forks on two hosts

Two replicas never capture their states at the same entry. So both run at the live level up to the later capture, and the driver names the end of every round. They can then be compared after each round by one hash for each rule.
A difference counts only if their controls agree, so a kind whose results vary anyway fails nothing.

## The log

Reading the log back from the store needs no hook, but a kind on disk cuts its log every 8 MiB, which a slow restore would not outlast. A tail copies the applied entries of the forked groups alone, and ends when it is full. Other groups pay one test of a length for each batch.

## Starvation

At the lowest priority a process gets about a seventieth of a busy core. So the priority drops only after the program has started, and a round leaves its remaining groups for the next after 10 s.
A hang was at first 250 looks of the process's own guard, which starve with it. On busy cores a loop then outlasted the round's 90 s in every run, and was reported without its command. It is now 5 s and ten looks.

## A fleet that is lost looks idle

A second reader found that a commit could go on with no rehearsal, if the hosts were lost at the wrong moment. The driver took no answer at all for hosts of version 0.0.6, no applied entry for an idle fleet, and rounds that all failed for idle groups.
Only a failure to make the first forks was an error. Now a rehearsal that has lost any host or fork passes only if it has seen steps and has run its time. A host that lacks the endpoint is not lost.
`TestARehearsalDoesNotPassIfItLosesItsHosts` has the three cases, which all passed a level that panics.

## What it costs the writes

Five hosts and the load shared four cores of a machine that was busy with other work, and had their stores in memory. So these runs show no more than the size of the effect. Each pair is `afloat bench` for 6 or 8 s at rest, and then beside a rehearsal.

| | p99 at rest, ms | beside a rehearsal, ms |
|---|---|---|
| 32 small groups of kv, 3,000 requests a second, 8 forked throughout | 6.4, 8.5, 6.3, 6.1 | 6.3, 6.9, 8.3, 7.7 |
| the card service on the kit, 570 requests a second, all 8 groups forked | 22, 4, 7 | 12, 4, 13 |
| 3 groups of about 80 MB, with the state written out at the store's budget | 13, 28, 37 | 35, 50, 45 |
| the same at 32 MiB a second, on a busier machine | 49, 49, 66, 45 | 60, 49, 48, 43 |

The budget did not hold the copy back, since a store in memory always has room in it. The copy is the only work at the host's own priority, so it now has a rate of its own.

These runs are on quiet machines of 32 cores, with five hosts on one disk and real syncs. Each pair is 5 s at rest, and 5 s beside a commit's rehearsals, one after another. The aim is 1.25.
kv has 5,000 requests a second, and eight forked groups of 12 MB (`bench/rehearsal.sh`). The card service has 1,900 commands a second and next to no state, and its client rounds to milliseconds.

| | p99 at rest, ms | beside a rehearsal, over that at rest | median |
|---|---|---|---|
| kv, copied at 32 MiB a second | 3.9 to 5.0 | 1.26, 1.12, 1.26, 1.45, 1.13, 1.27, 1.26, 1.18, 1.30 | 1.26 |
| **kv, at 16** | 4.2 to 5.6 | 1.14, 1.26, 1.34, 1.04, 1.03, 1.04, 1.18, 1.15, 1.12 | 1.14 |
| kv, at 8 | 4.2 to 5.3 | 0.94, 1.05, 0.99, 1.07, 1.12, 1.14, 1.12, 1.06, 1.09 | 1.07 |
| the card service on the kit, at 32 | 4 to 6 | 1.2, 1.2, 0.8, 1.25, 1.2, 1.8, 1.0, 1.0, 1.2 | 1.2 |

The rows for 16 and 8 alternated on one machine, and the other two on another. At 8 the copy takes about all of the 5 s, so that row says little of the forks' own work, and a commit waits twice as long for its forks. So the rate is 16.
Which part of the copy delays the writes was not traced.

## What a new user saw

Someone who wrote none of it ran the card service through all of it.

- The division by zero was stopped before the commit, and so was the lost fee once an invariant was declared. Without one, the commit went through, as designed, and 1,808 cents were lost.
- `afloat replay` passed a sound build on `afloat backup --traffic 3s`, failed a faulty one, and refused three backups that had no commands.
- The stage `rehearsed-payments` tries to make a fork leak. Its forks change rows, results, messages, the feed and timers while hosts are killed, emptied and restored. None of 140,000 answers, 101,000 events or the final checksums showed any of it.
  A fork's process holds no descriptor of its host's store or sockets. No leak was planted in the product to see the stage fail; its auditors are those that `control-no-compare` shows to work.
- `afloat demo`, with its two faulty builds, took 102, 99 and 99 s. That of 4e5f285d, which has neither, took 109, 115 and 131 s. They ran by turns on four cores of a busy machine. `make demo` also links one more program.

## Something to replay

`afloat replay` passed a faulty build of a kit service "with 1 entries", since a backup of state on disk begins with a fresh snapshot. It now counts the handlers that have run, and fails below 100.

| where the commands come from | why not |
|---|---|
| The log before the snapshot | The state has their idempotency keys, so no handler would run. |
| A tail from each group's capture on | A kit group's state is that of the cut, which is earlier than the capture, so there is a gap anyway. Each host would hold tails for the whole backup. |
| **A sample after the backup** | Chosen. The gap does no harm to a comparison, since both builds get the same state and the same commands. |

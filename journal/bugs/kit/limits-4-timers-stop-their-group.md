# Timers that fall due together hold up their group (mended in part)

**Found by** the tester of stress (`stress/2`).

**How it showed.** When 800,000 holds lapsed at once in four groups, the slowest other transfer took 15 s. With 2,000,000 it took 66 s.

**Causes.** There are two. Every command first fires 256 timers, so a pack of commands runs the whole backlog. And each 256 sorted all of the group's changes in memory, which took half of the time.

**Fix, of the second cause.** The keys that are added to the index of timers are sorted apart from other changes, and a scan goes on where the last one ended. The same timers fire at each command as before, so no level changes.

| with 800,000 holds; three hosts on four cores of a busy machine, one run each | slowest transfer | largest host |
|---|---|---|
| 0.1.0, as the tester measured it on five cores | 15 s | 1,173 MiB |
| the index read ahead in windows of up to 1 MiB (removed) | 14 s | 1,279 MiB |
| the index's changes sorted apart | 7 s | 907 MiB |

Windows gained nothing, because no write-back happens within a pack, so the few scans still sorted everything.

**What is left.** The pause still grows with the backlog. Which timers fire before a command is part of what a replica computes, and no proposer can get around it: a backlog of N timers has been run by the time that N/256 commands are answered. Smaller packs or refusals would only move the wait to the clients.
A second attempt looked for a way without a new protocol level, by packs, pacing or time stamps, and found that there is none. [Its entry](../../design/timers-that-are-due-together.md) has the argument, a profile, and the design for that level.

**Cost.** The keys of new timers are held twice until they are written back.

**Tests.** `TestABacklogOfTimersSortsNoOtherChanges`. `TestEachCommandFiresTheEarliestTimersThatAreDue` checks the order against a model, and passes on 0.1.0 too. So does `TestNeitherPacksNorTimeStampsChangeWhichTimersPrecedeACommand`, which holds packs to the frozen rule. `stress/2` still fails, and `TestTheTimersThatAPackWaitsForDoNotGrowWithTheirBacklog` is expected to.

# A quicker way back

**Decision.** A switch back still reads the whole log again, but in stretches, four groups at a time, and unpaced while nothing writes. It takes no snapshot to shorten that log.
**Holds:** yes.
**Code:** `internal/store/read_ahead.go` and `abreast.go`, `backend/flat/reread.go`, and `Budget.idle` in `disk/budget.go`.

## The problem
Five hosts went back in 10 s, and forward in 3.7. Even with next to no log, a host's switch back took 1.5 s.

## What was found
The figures are single runs on a machine that seven others were loading, so only large differences count.

| cause | change | gain |
|---|---|---|
| Flat read its log from the last checkpoint, up to 32 MiB of mostly dead entries, from the budget's floor. | It saves a checkpoint first. | With all below, on a quiet machine: 1.5 s to 0.3 for a host with little log |
| The budget paced an idle disk. | No pacing after 100 ms without a sync. | With the next: five hosts with 170 MB, 20.3 s to 14.8 |
| One goroutine read. | Four do. | |
| One group's entries lie far apart, so a quarter of all pages were fetched one by one before any read-ahead. Four readers used one core. | The first read of a stretch fetches it. | One store of 170 MB, 2.8 s to 0.75; once verified, 1.05 to 0.43 |

I first fetched a stretch by reading it into a buffer. `TestGoingBackAfterARestartReadsEverythingOnce` counts bytes read, and failed. The fetch now only advises the kernel. That took 1.2 and 0.63 s, on a far busier machine.

## Snapshots first: built, and removed
With a long log, a host still spends 1.1 s on reading it, and 0.9 s on replaying it. Going forward avoids both, since the old release takes snapshots first. Commit 5e8c4883 does the same going back, for logs that outweigh their snapshots.

| five hosts, 170 MB of log each | forward, s | back, s |
|---|---|---|
| kept | 3.4 | 10.6 |
| 5e8c4883 | 3.3 | 3.3 |

That meets the aim, and was reverted. The release that the operator is fleeing would write those snapshots, and the log would be gone. If its snapshots are what is wrong, going back would destroy the way back, on every host in turn.

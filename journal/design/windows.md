# Windows sized by rate

This replaces [the first admission](admission.md). The figures are from the rig in `internal/replica`, in simulated time, with limits of 1 MB a second.

## The problem
Each group had its own window, so the first windows of 300 groups were more than a link carried in a request's time. The window followed the leader's own state machine, so a slow one was never overtaken, and did 85 to 2,000 of 10,000 writes.
Large writes starved small ones in other groups: 9 of 150 were done. A failover's backlog was refused, and so was a lone writer, behind its own resend.

## What was tried
| a window's size | what happened |
|---|---|
| What has finished lately, decaying on each beat. | It needs no timing of writes. But a disk or a state machine finishes in lumps, and each lump was credited on top of the last, so the window grew without bound. 4,301 outcomes were unknown. |
| What was in flight with a write, over the time since it was sent. | A write that is sent just before a lump ends shows thirteen times the true rate. 25 were unknown. |
| **The same, over the time since the last write finished,** as BBR measures. | Chosen. None was unknown, at any of four bottlenecks. |

| which windows | what happened |
|---|---|
| Shared and own, both until a write is applied. | A small group's own window collapsed behind other groups' large writes: 40 of 150 were done. |
| Shared until applied, and own for the state machine's time. | A group with a slow state machine held the shared window, and its neighbours' lone writers were refused. |
| **Shared until committed; own bytes at twice the time; entries for the state machine.** | Chosen. A group with nothing in flight may overtake by 64 KiB. |

The least shared window was first 256 KiB, which a link of 50 KB a second takes five seconds for: 3,990 outcomes were unknown. It is now 16 KiB. The price is a slower start at long round trips.

## Wrong guesses
- **That a write should wholly fit.** A very large write then never fitted among large ones, and a window of one write could not grow. The last write now passes the size.
- **That a stuck window should let one write through in each timeout.** On a link that takes just over a timeout for each, the queue grew for ever.
- **That writes should be refused only at a window that has stopped growing.** We tried that twice. The first form left thousands of outcomes unknown, since a window that only gets refusals never shows a rate. The second gained next to nothing.
- **That time in the queue could start afresh with each leader.** A backlog of three timeouts at nine tenths of the capacity was refused. The oldest write's age at that moment is now allowed on top, since none gets older while a group keeps up.

## Result
At three times the capacity, nine tenths of it is done and reads are served, with no election and no unknown outcome, whether the disks, the links, the processor or the state machines are the limit.
That holds for three hosts and one shard, on links that [lose nothing](judging-the-path.md#real-links-drop-packets), with 1 to 100 groups and writes of 4 to 256 KiB. An attack found 18 faults beyond that. [The known failures](../../docs/reference/known-issues.md) have those that are left.
Most have one cause: each leader and each shard may always send one write, and they cannot see each other's. Receivers would have to grant credit for that.

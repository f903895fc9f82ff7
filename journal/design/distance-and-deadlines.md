# Admission allows for distance, and gives each write one deadline

This changes [the windows](windows.md). Figures are single runs. "Simulated" is the rig in `internal/replica`; "real" is five hosts, their doors and the load on four cores.

## Distance
A window is a rate times an aim, and took all of a write's time for work. At a round trip of 400 ms a forwarded write travels for 0.8 s of its aim of 1 s, so its window hardly grew.

| option | verdict |
|---|---|
| Time a question for a read index when a window is full. | Built earlier, and [undone](../bugs/check/check-8-latency-is-not-overload.md). A full window means a queue, so it measured that. It needed a rule for each kind of delay. |
| Ask the kernel for TCP's round trip. | Not built. It is wrong behind a proxy, and absent from simulated networks. |
| The least echo of the last few seconds. | Not built. A short memory takes a router's queue for distance, and a long one misses a rise. |
| A larger least window. | Not built. [That was tried](windows.md), and floods narrow links. |
| **An echo gives two bounds, and the estimate moves only as far as they make it.** | Chosen. The trip is at most the echo's time, and at least that less the time to work off what was in flight when it left. There is no memory to tune. A queue cannot raise it, and a stall's last echo takes back its first. |

With the distance known, a run of writes that returns as close together as it left shows its true rate. So one round trip opens a window, as on a short link.

| at 400 ms | before | after |
|---|---|---|
| simulated, a jump to 1,000 writes a second through a follower: refused, of 10,000 | 9,530 | 0 |
| the stage `long-trips`: refused, of 5,000 | 2,914 (an earlier run) | 0 |
| real, 5,000 writers who wait, after 12 s at that distance: refused | 3,730 | 1,657; 81 once a light load's samples were kept through jitter |
| the same: not answered in 4 s | 19 | 506; 283 |

In the last two rows the writers alone fill the four cores. The longer queue that distance is allowed costs timeouts there, since a stock client has 4 s and the library aims at 5.

**Wrong guesses.**
- That the wider window could also bound one round's sending. A stall of 650 ms then caused 10 elections. That bound keeps to the plain rate.
- That every byte in flight may have delayed an echo. A steady light load shows only its own low rate, so it seemed to queue for a whole trip, and a slow rise was never learned. The least window is left out.
- That a margin of a whole timeout before the deadline would spare those 4 s. It refused a failover's backlog in two cases.

**Left.** A starved processor passes for distance, up to the bound of half a timeout for each trip. It is latency that the host's own writes do not cause.

## Overload
Each row is one change, with what it mended when it was added.

| change | it replaces | effect |
|---|---|---|
| A write that could no longer end in time is refused, and a forward says how long is left. | "A lone writer may queue twice as long", which could come to 6.5 s of a request's 5. | Unknown outcomes at 400 ms under triple load: from 4 to 0. |
| A write that was sent before passes the shared window, and an overloaded leader that is handing over refuses what it has not logged. | Such writes went first in line. | Drains with unknown outcomes: 5 of 28 before, 4 with the refusal alone, 0 with both. |
| Groups stand in line by when they last sent. | First come. | The two next-weakest groups of the starving test went from 4 and 4 writes to 7 and 7, and to 3 and 7 with the later changes. |
| Windows and queues go by the owner's clock. | The shard's clock, which moves by a fifth of a timeout at most in a round. It lost 2.5 s in 8 on real hosts. | Not measured alone. |
| One round sends a beat's worth on all routes together. | A beat's worth on each. | Of the 8 cases of five hosts with slow processors, 3 failed before and 1 after. |
| A beat that comes late sends every heartbeat. | Every third beat, however long beats take. | Another case, which had come to fail, passed. |
| A door refuses what an overload has kept back for half its time, and retries back off to 600 ms. | Holding to the deadline, and retries every 50 ms. | [known-45](../bugs/pauses/pauses-20-a-door-fed-the-overload.md): from 1,545,338 unknown outcomes to 62. All the rows above had changed nothing there. |

**Tried, and dropped.**
- A group's first write keeps its turn until its deadline, and a window rests after a write that took longer than its aim. The starving test went from two starved groups to one, but 14 of the 32 cases of five hosts failed in place of 6. It is in commit 6aec5380.
- One count for a round's small and large writes. Large ones then used up every round, and 38 of 150 small writes were done.

## Cost, and mixed fleets
The peak of small writes through doors, in alternating runs of 6 s on a busy machine, was 64,544 and 64,090 a second before, and 66,086 and 64,993 after. The later build has other changes too, and no change was timed alone.

With hosts of 93481c62 among them, fleets went through narrow links, a round trip of 400 ms with 400 pipelining clients, and a rollout and its way back, with no broken promise.
An earlier run of the second had pauses of 7 and 8 s, while the machine's load average was over 500.

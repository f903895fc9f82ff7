# Fewer hand-offs

**Decision:** a goroutine that brings input to an idle shard runs the round itself. The loop's alarm stays one of Go's timers.
**Holds:** yes.
**Code:** `unlockAndRun` in `loop.go`.

Figures are from `bench -for 1500ms -burst-gb 0` on an otherwise idle 32-core AMD EPYC virtual machine: five processes of six threads, flat, 256 bytes. Variants took turns, three times.

[A later study](one-reader.md) has the counts, and what limits each aim now.

## The problem
At 1,250 writes a second one write took 129 system calls, of which 4.4 were syncs. Whenever a goroutine is made ready while a processor is idle, Go wakes a thread, and in a virtual machine that costs tens of microseconds.
A follower passed an entry from its reader to the loop, to the store's writer, and to the loop again.

## Options
| µs | CPU a write at 1,250/s | one read, p50 |
|---|---|---|
| f88932a2 | 1,926, 1,920, 1,978 | 207, 233, 214 |
| **short rounds on the caller's goroutine** | 1,860, 1,740, 1,727 | 183, 189, 172 |
| in another series, with late followers: Go's timer | 1,372, 1,477, 1,428 | 180, 182, 175 |
| the same with a timerfd (476ab6d6) | 1,441, 1,410, 1,424 | 202, 195, 193 |

**Short rounds.** A connection's reader, the store's writer with nothing else queued, a worker at the end of its queue, the alarm, and a caller of `Do` or `Read` each run at most one round.
Unlike the review's sketch, they run no state machine and no sync, so nothing that can block holds up a connection or a heartbeat.
`Submit` and `SubmitRead` run none: their caller may hold a lock that an event takes, and a caller that submits many would pay a round for each.

**A timerfd** was meant to spare the threads that Go wakes to set and to ring a timer, since a leader with late followers has a deadline for every write. It saved nothing, and added 15 µs to a read.
The likely cause, not proven, is that programming the machine's timer leaves the virtual machine. It was removed.

With late followers, short rounds took a write from 1,563, 1,655 and 1,579 µs to 1,441, 1,410 and 1,424.

**The benchmark's generator** slept in `nanosleep`, which holds a processor. It now sleeps on a timerfd in Go's poller, as a client's connection would. For f88932a2 on one core that took p50 from about 1,020 µs to 810,
and on six threads it raised the CPU from about 1,930 to 2,220. The table's first two rows have the old generator, and all else here the new.

## Where the aims stand
| µs, three runs | floor | f88932a2 | now | aim |
|---|---|---|---|---|
| CPU a write at 1,250/s, one core a host | 451, 452, 456 | 1,289, 1,165, 1,315 | 995, 946, 965 | twice the floor: **missed**, at 2.1 |
| the same, six threads | the same | 2,099, 2,063, 2,238 | 1,429, 1,487, 1,451 | **missed**, at 3.2 |
| the same with TLS, in another series | | 2,452, 2,297, 2,436 | 1,614, 1,627, 1,632 | |
| p99 at 20,000/s | 1,239, 1,303, 1,311 | 2,351, 2,111, 2,415 | 2,399, 2,335, 2,511 | 1.4 times the floor: **missed**, at 1.8 |
| one read, p50 | 71, 62, 66 | 222, 207, 239 | 174, 170, 171 | 100: **missed** |
| the same with TLS, in another series | | 259, 252, 249 | 208, 208, 206 | |

**What limits a write.** These shares are from `perf record`, once, on a busy machine.

| | one thread | six |
|---|---|---|
| the store, nearly all in `fdatasync` and `pwrite` | 34% | 25% |
| Go's monitor thread | 18% | 13% |
| Go's scheduler | 14% | 23% |
| reading and writing sockets | 13% | 13% |
| the rounds, without their sends | 9% | 11% |

Every blocking system call wakes the monitor. AIO and raw writes would avoid that, but AIO keeps a killed host's sockets open for some 60 ms, and a raw write that blocks stops the collector, and so every heartbeat.

**What limits p99** was not found. It did not move while the CPU at that rate fell by a fifth, so it is not the hand-offs. One writer takes 570 µs where the floor takes 390, and under load a write waits for about two syncs.
The floor overwrites a file with `O_DIRECT`, and flat appends through the cache, so that is the next thing to try.

**Two thirds of a read** are what Go costs on this machine. The rest was not traced. A program that does nothing but send 13 bytes to two processes through `rawtcp`, and wait for both echoes, took 111, 106 and 105 µs on one thread, and 128, 118 and 136 on six.
In the same runs f88932a2 took 246, 234 and 253, and this build 190, 193 and 179. On one core a read took about 140. Putting off the deadline for late followers to 5 ms gained nothing. To go below 100 would take spinning, or a lease.

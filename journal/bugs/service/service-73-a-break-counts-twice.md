# service-73: a write whose connection broke counted twice

**Found by** the runs that checked service-45, and an independent test of doors.

**How it showed.** A proxy sent connections to two doors in turn, and broke one at every twelfth packet: by a reset, by a close, or by a reset in place of the reply. Each call had a key of its own. Real processes, on four crowded cores:

| client | breaks | calls that counted twice |
|---|---|---|
| go-redis 9.24, plain and cluster | 189 | 31 |
| go-redis 8.11 | 81 | 3 |
| ioredis 6.2, plain and cluster | 222 | 289 |

With the fix none did, in some 1,300 breaks of those clients: at level 4 without TLS, and at level 1 with it.
**After the later mends two did,** in some 950 breaks on an overloaded machine: go-redis in cluster mode under TLS, at a close. They were not traced, and the last 537 of those breaks repeated that case in vain.
The proxy was seen to close up to 14 ms late, so it may have swallowed the reply first, which no door can see. But a reply that the writer has taken and not yet written also counts as delivered.

**The causes.**

1. go-redis is back within 10 ms, on a pooled connection. The notice raced with it, and a door trusted what it had heard for 100 ms.
2. A reply counted as delivered once a proxy had acknowledged it, even if a reset followed.
3. ioredis had no guard, since it resends from the middle of its stream.
4. The head of a pipeline ran while the rest was on its way.

**The fix.**

1. A door claims a pipeline's head at the hosts before it runs a write of it, in the same exchange in which it hears the others' claims (`kv/internal/resend/claim.go`). Of two doors, one at least sees the other.
   It then waits until the other has begun a new round, and each round first asks the kernel about the claimed sockets. So a break that has reached the first door's machine is known before the resend runs, however slow that door is. If it stays silent, only a connection's first write is refused.
2. For go-redis and ioredis, a reset puts recent replies in doubt.
3. The notice of ioredis names each recent write (`kv/internal/front/recent.go`).
4. Writes wait for the end of their pipeline again, as at f88932a2 (`kv/internal/front/whole.go`). Such a resend needs no refusal.

| other options, none built | verdict |
|---|---|
| Trust the board for 4 ms. | It is still a race, which a busy door loses. |
| Wait until the equal pipeline has been answered. | A hot counter would make one write for each commit. |
| Claim only for machines that are known at two doors. | A resend is often its machine's first command at the second door. |
| Send claims as notices. | Every door would hear every write. A host answers only with the claims that meet the asker's. |

An independent attack on the first version found these.

| find | mend |
|---|---|
| With more writes than a notice names, another ioredis used up the one refusal, and the resend counted twice. | That refusal is not used up. Equal writes count once, and a notice names more. |
| redis-py counted twice after a reset that lost its reply. | A reset counts for it too. |
| A door that froze for a second had other doors' clients refused. | Connections that have written are not. |
| Of two slow uploads that began alike, the second was refused. | Only one that has stalled counts. |
| redis-py's pipeline was held for as long as it took to arrive, so the client timed out. | Nobody is held for over 0.5 s. |
| An ioredis that was handed over passed for a new connection, and its writes were forgotten. | Its state has them. |
| A host that thawed told of a claim that had long ended, or made all doors seem silent. | A silent door's claim counts only if two hosts have it. |
| An ioredis that said `QUIT` could leave a notice. | It leaves none. |
| A worker that crashed at its refusal had its successor refused, without end. | Refused writes are not named. Such a worker still crashes for 20 s. |

**The tests.** `kv/break_test.go`, `kv/break_linux_test.go`, `TestAPipelineThatOutlastsAStopIsNotRunAgain`.

**The cost.** Each writing pipeline of go-redis, or of a named redis-py, waits for a round trip to two of the three lowest hosts, which a door's connections share.
With three hosts, two doors and the client on four cores, in two runs each:

| `INCR`s of go-redis, calls a second | before | after |
|---|---|---|
| one caller | 928, 843 | 681, 830 |
| 32 callers, a key each | 11,961, 11,740 | 7,473, 8,113 |
| 32 callers, one key, through two doors | 13,510, 10,258 | 4,805, 5,557 |
| 32 callers, pipelines of 1,000 | 667, 547 | 645, 653 |

After a break, all callers of an ioredis connection get `UNKNOWN` for about a second. A job that ends with writes unanswered, or with a reset, looks like a break, so its next run may be refused.

**What is left.** [A break that the door does not see](../../limits/impossible-for-stock-clients.md). A dead door's claim refuses one of several equal short pipelines, and none of ioredis.
Over 2,048 different pipelines at one door are not all claimed. Outside Linux the kernel is not asked. redis-py 8 could not be installed, so only its name was tested.

**The cost, looked at again.** No timer lies on the path of a small write that has no rival. It waits for the round under way and then for its own, one and a half round trips on average, which on loopback is about as long as its commit.
With 32 callers on one key and a crowded machine, the median was 2.3 ms at a door of 93481c62 and 4.4 ms at this one. Overlapping rounds would save a third of that wait, and are not built.

# service-150: a resend of ioredis counted twice if it was long and stalled, trickled in, or came late

**Found by** independent attacks on [service-113](service-113-successors-of-ioredis.md), whose fix caused the first case, and by an independent test of stock clients.

**The causes.** A notice names only the last 1,024 writes, and half a second of calm stood in for the others. A connection dropped all names at its first refusal. And a notice lives for 20 s, where ioredis 6 tries for 73 s at least.

**The weighing.** To undo service-113 mends the first case at every door. But then each stop of a busy worker, as in any deployment, has every new connection of its machine refused for 20 s: 20 jobs of 20 were. That takes no fault. So the guess was not undone, but replaced by knowledge where a door can have that.

**The fix** (`kv/internal/front/lost.go`).
- The door that loses a connection keeps all its writes of the last 15 s, at 8 bytes each. ioredis returns to the same address, so that is mostly the door that gets the resend.
- Each known write is refused once, until a write has run on the new connection.
- If replies were missing at the break, the record lasts for as long as ioredis can try, or until 20 s after it has first been met.

**The tests.** `TestNothingRunsOfALongResendOfIORedisThatStallsAheadOfItsNamedWrites`, `TestNothingRunsOfAResendOfIORedisThatTricklesIn` and `TestAWriteOfIORedisRunsOnceThoughItComesAgainAfterHalfAMinute` were expected failures, and are unchanged.
`TestAResendThatHasPassedForANewClientIsStoppedSoonAfterItsFirstNamedWrite` needs a resend that passes, and so now goes to another door.

**The cost.** Up to 32 MiB of a door for lost connections. A successor that begins with one of its predecessor's writes is refused for a second in more cases: for any write of those 15 s, and up to five minutes later. It stays refused for as long as it repeats different ones of them, up to 20 s.
An independent attack killed a job of 3,000 `SET`s near its end, and ran it again 30 s later. All 3,000 got `UNKNOWN`, where none did before. That was kept, since a late resend has the same bytes.

| other options | verdict |
|---|---|
| Go on refusing each named write once on a machine with cluster clients, since those send again only after they have learnt the slots. | Built and taken out. With ioredis 5.11 and 6.2, a reset beside a frozen door counted nothing twice in ten runs without it: the resend opens a new connection. It would have cost up to 2,048 errors a reset. |
| Keep every record for five minutes. | Built and narrowed. Behind a proxy that ends each connection with a reset, a job that runs every minute would lose every second run. |
| Let the notices live as long. | Not built. All new connections of the machine would wait 0.5 s for five minutes, and the boards would stay crowded. |
| Refuse an equal write as often as it had come. | Not built. A lone counter would be refused for 15 s after each reset or deployment. |

**What is left,** each with an expected failure. Another door knows only the notice. A resend that pauses for a second and then repeats a write has the bytes of a counter that goes on.

Three other costs of the earlier fixes stay, since to undo each would bring back a wrong answer.

| cost | what its undoing brings back |
|---|---|
| A restarted ioredis that often sends large values waits 4 s and is refused. | A resend that is led by old writes, or goes to another door, counts twice if its large values come in bursts. |
| A reset costs a busy ioredis up to 3.8 s, and not 1.2 s. | [40,000 writes of a long resend](service-118-a-long-stream-of-node.md) count twice if they are equal. |
| ioredis 5 is told of two doors. | It [loses its order for good](service-121-ioredis-picks-among-replicas.md) after a door's restart. To show the second door as a master without slots would spread each resend over two doors, as `getSampleInstance` reads. |

A door that took over a connection forgot that it was of ioredis 6, and named two doors to it. That now passes on (`TestIORedis6IsToldOfThreeDoorsAfterAHandover`).

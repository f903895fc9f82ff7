# What no door can do for stock clients

Each case has two runs that a door cannot tell apart, and that need different answers. These are arguments by a model. Another has tried to refute them, and found that the first and the third claimed too much; both are narrowed here.

**A break that the door does not see.** In one run a client loses a reply, and sends `INCR a` again on another connection. In the other, a second caller sends `INCR a`.
If a proxy keeps the first connection open, or closes it in good order with the reply acknowledged, the door gets the same packets in both. To refuse the second write would refuse every counter.
Without a proxy that is not so: a keep-alive probe of the first connection draws a reset if the client has dropped it. That is not built. Each write would wait for a probe of every connection that had lately sent the same, at any door, and one that went unanswered would decide nothing.

**A stall behind a failure.** In one run a pipeline stalls between two commands. In the other its caller has read the error, and gone on. Keeping the reply back tells them apart only while the client waits, and a waiting client must be answered at some time.
A stall can be longer than that, as often as the door tries. Only a slot that never opens is always right, and pools keep their connections for good. A door tries once behind a short packet, and twice behind a full one.

**A lone error.** In one run redis-py with hiredis has sent a small command, and is held up before the large one behind it. In the other the small one is all, and the large one is sent when its error has been read. An error that is sent at once leaves the two alike.

**One caller's mistake on a shared connection.** ioredis writes `EXPIRE b 5` and then `GET b`. They may be one caller's, who has not awaited the first, or two callers'.
That the error was sent in between shows nothing, since Node may not have read it. So both runs are refused, or neither.
That is a choice of promise, and no law: it follows only from promising that nothing runs behind any error, a mistake included. It is kept because `SETEX a ...; INCR a` or `FLUSHDB; INCRBY a 100` would otherwise count on from the old value.

**A pipeline that needs longer than its client waits.** go-redis sends all again if its replies take 5 s, and a pipeline can have any length. So at every level some must get errors.
Below level 3 that length is small. An entry holds one command, and the next may not be proposed before the last has succeeded, since no entry of those levels can depend on another's result.
A door could let the client time out, and go on with the resend where it had stopped. But it would then answer another caller's equal pipeline without running it, which loses writes.

**The end of a pipeline.** One that ends with a packet looks like one whose next packet is late, for as long as the door waits. f88932a2 waited half a second behind each large pipeline of redis-py, and a longer stall beat that too.
And time spent waiting for a slow pipeline is taken from its client's 5 s: held to its end, redis-py's 2 MB at 2 Mbit/s timed out. So a door waits briefly, and refuses the resend if it was wrong.

# What no door can do for stock clients

Each case has two runs that a door cannot tell apart, and that need different answers. These are arguments by their author, a model; no second reader has tried to refute them.

**A break that the door does not see.** In one run a client loses a reply, and sends `INCR a` again on another connection. In the other, a second caller sends `INCR a`.
If the first connection stays open, or is closed in good order with the reply acknowledged, the door gets the same packets in both. To refuse the second write would refuse every counter.

**A stall behind a failure.** In one run a pipeline stalls between two commands. In the other its caller has read the error, and gone on. Keeping the reply back tells them apart only while the client waits, and a waiting client must be answered at some time.
A stall can be longer than that, as often as the door tries. Only a slot that never opens is always right, and pools keep their connections for good. A door tries once behind a short packet, and twice behind a full one.

**One caller's mistake on a shared connection.** ioredis writes `EXPIRE b 5` and then `GET b`. They may be one caller's, who has not awaited the first, or two callers'.
That the error was sent in between shows nothing, since Node may not have read it. The first run must be refused, and so the second is.

**A pipeline that needs longer than its client waits.** go-redis sends all again if its replies take 5 s, and a pipeline can have any length. So at every level some must get errors.
Below level 3 that length is small. An entry holds one command, and the next may not be proposed before the last has succeeded, since no entry of those levels can depend on another's result.
A door could let the client time out, and go on with the resend where it had stopped. But it would then answer another caller's equal pipeline without running it, which loses writes.

**The end of a pipeline.** One that ends with a packet looks like one whose next packet is late, for as long as the door waits. f88932a2 waited half a second behind each large pipeline of redis-py, and a longer stall beat that too.
And time spent waiting for a slow pipeline is taken from its client's 5 s: held to its end, redis-py's 2 MB at 2 Mbit/s timed out. So a door waits briefly, and refuses the resend if it was wrong.

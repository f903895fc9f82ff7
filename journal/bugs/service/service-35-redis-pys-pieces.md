# service-35: redis-py's pipeline ran out of order if it had a command of about 6,000 bytes

**Found by** an independent tester of the clients, on real processes.

**How it showed.** After a transfer, `SET a` and `SET b` of 6,000 bytes each, then `SET a last`, all succeeded, and `a` held the first value. That happened to 10 pipelines of 20, if another thread of the client was busy.

**The cause.** redis-py writes such a command by itself, and the other thread put 5 ms between its writes. So each looked like the command of a client that waits for its reply, and opened the slot that the first redirect had closed.

**The fix.** Wherever redis-py divides a pipeline between two commands, more than 6,000 bytes lie on one side. So beside so large a command, a slot stays closed if its client will send the refused command again (`mayBePiece` in `kv/whole.go`). That also holds after `TRYAGAIN`, and if this host has become the leader.

**The test.** `TestACommandDoesNotOvertakeItsRetryThoughRedisPyWritesItsPipelineInPieces` failed in all eight cases without the fix.

**The cost.** A client without a name that waits for each reply, and sends large values, can wait a second for a redirect after a `TRYAGAIN`. Not measured otherwise.

**What is left.** Behind a failure that redis-py does not retry, such as `DISKFULL`, the next piece still runs, as it does behind any mistake that comes alone. Otherwise a waiting client could not delete at once.

**Attack.** Another tester sent some 3,270 random sequences of real redis-py with such values through transfers and restarts, with and without TLS. None was wrong, and the longest took 1.2 s. Overload was not tried.

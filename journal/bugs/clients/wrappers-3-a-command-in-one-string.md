# The Python wrapper changed keys and values, and resent a write

**Found by** the testers of the clients and of the contracts with other programs, on real processes.

**How it showed.** `execute_command("SET name alice")` stored `NAME=ALICE`, and `"INCRBY 4711 5"` added 10 when its connection broke.

**The cause.** redis-py splits its first argument at spaces, and the wrapper took all of it for the name. It then missed the name in its list of writes, and whatever was not listed could be resent. The wrappers for Go and Node had such lists too.

**The fix.** Only the first word is marked, and only its ASCII letters. The three lists of writes are gone: a wrapper lets only known reads and a lone `ONCE` be resent.

**The cost.** On a real Redis, a read that Afloat lacks, such as `MGET`, is no longer retried.

**The test.** `TestAWrappedStockClientSendsWhatTheBareOneDoesAndNoWriteTwice` runs each library, bare and wrapped, in its oldest and newest version on a real Redis. It compares the commands that arrive and the replies, over generated commands and options, and then loses replies.

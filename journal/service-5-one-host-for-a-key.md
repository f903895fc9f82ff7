# One key's commands were redirected to two hosts

**How it showed.** Through a restarting host, go-redis sent `SET k first; SET k second` among over 1,024 slots. Both were acknowledged, and `k` held `first`.

**The cause.** Each refusal chose its host when it was made. Beyond the table of closed slots it chose again for each command, and a command that was not read was redirected as slot 0.

**The fix.** The reply is chosen when it is reported, in the order of the commands, and a closure remembers its host: one for a slot, or one for each group. A command that was not read has the slot of its key,
or gets `ERR` if that was not read either. A leader no longer redirects node-redis, which comes straight back, nor ioredis for overload, which a follower sends back: their commands went round, and could start anywhere.

One case is open, and was found by the test on real processes. ioredis neither connects again nor reads the slots when an idle connection closes, as in a restart. It then sends each command for that host to
another at random, so one key's commands go out on two connections at once. A server cannot know their order. If followers redirected them all, they would come back in the order in which two sockets are read;
if followers refused them, those that happened to reach the leader would run. Nor can a server make an idle ioredis read the slots. `TestIoredisKeepsAKeysOrderAfterAHostRestartedWhileItWasIdle` is expected to fail.

**The test.** `kv/split_redirect_test.go` and `TestAClientThatWouldComeStraightBackIsNotRedirectedByALeader` fail without the fix, and pass with it.

**The cost.** node-redis, and ioredis under overload, get `ERR` where they got `MOVED`. Speed: not measured.

**Attack.** Random pipelines with random failures never had one slot sent to two hosts. Someone else read ioredis for a way out of the open case: by default it reads the slots only after a `MOVED`, or when all of its
connections have ended, and no push message does it. Only handing the open sockets to the next process would help, and not under TLS or after a real stop.

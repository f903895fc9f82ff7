# service-33: one write that was under way at the end of a stop cost a pipeline all its replies

**How it showed.** By reading, and then in a test. A stop starts commands for 10 s, and cuts its connections after 13.5 s, but a group may take 5 s to answer. Replies go out in order, so one that was missing kept back all behind it.
go-redis and redis-py then send the whole pipeline again, with the writes that other groups have applied. It takes a group that stalls just then, or a stop whose time is cut short.

**The cause.** `hurry` dealt with the replies that wait for the link, and not with those that wait for a group.

**The fix** (`giveUp` in `kv/shutdown.go`). When the time has run out, such a command gets `UNKNOWN`, which no stock client sends again, and the rest of its slot gets `ERR`. A connection that has only read is cut, as before.

**The test.** `TestAStopThatRunsOutOfTimeAnswersAWriteThatIsStillUnderWay` read no reply at all without the fix.

**The cost.** A command that would have been answered in the stop's last half second gets `UNKNOWN`.

**Attack.** Someone else ran 150 stops of under 20 ms under the race detector, with pipelines of three kinds of client, and groups that answered late or were busy. Each of the 18,000 commands got one reply, and 362 of those were `UNKNOWN`.
No write ran twice, against its reply, or behind a failure in its slot, and all memory was given back. It held.

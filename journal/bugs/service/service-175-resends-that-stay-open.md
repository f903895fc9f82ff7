# service-175: more resends that no door expects

**Found by** an independent check of clients' records, on real processes. All are open. A write with `ONCE` is safe from each.

## The tail of a pipeline

The asyncio cluster client of redis-py 5.3 and 7.4 sends again only the commands whose replies it has not read. One reset in 20,000 adds had some 2,000 count twice. The tail has no head that a notice names.

We built a rule: on a machine with cluster clients, a new connection's first pipeline is refused once if its first write is any of a lost pipeline's. The finder's first round then had no write count twice, but the client's next pipeline, of fresh keys, did not run, so the script could not finish.
Under 73 random resets a tail of one write still counted twice. Such a write comes alone, and to refuse those would take the places that the other cluster client's resend needs. The rule was dropped, since each earlier one of its kind has broken another case.

`TestTheTailOfAPipelineOfRedisPyIsNotRunAgain` is expected to fail.

## A door that is cut off from the hosts

The other doors name a new master, so ioredis 4 closes its connection and sends its writes there. The first door can post no notice, and finishes its attempt once the cut ends.

Nothing was built. To withdraw that attempt would not be enough, since it may have been committed just before the cut. To the second door this is [a door that has died](service-73-a-break-counts-twice.md).

`TestAWriteOfIORedisRunsOnceThoughItsDoorIsCutOffFromTheHosts` is expected to fail.

## Another caller's equal write

A short pipeline is refused once. If another caller on that machine sends the same bytes first, it gets that `UNKNOWN`, and the resend runs. Two callers have had two runs, but the first is given the second's reply, such as 0 for a `SETNX` that it has won.

Nothing was built. The two are the same bytes, so the only cure is to refuse every equal write for 20 s, which would stop a shared counter at each reset.

`TestAResendIsRefusedThoughAnotherCallerHasSentTheSameWriteMeanwhile` is expected to fail.

## A cut in front of a proxy

The wait of [service-156](service-156-a-first-attempt-behind-its-resend.md) is two of the door's round trips, and those end at a proxy. At 80 ms from the client to the proxy, an old `SET` undid a later one in each of four runs; at 40 ms in two of five; at 16 ms in none.

Nothing was built. A least wait of 250 ms would cover those links, and delay every write of a connection that was idle for 3 s by as much. No wait covers every link.

`TestAFirstAttemptThatArrivesAfterItsResendDoesNotRunThoughItsCloseIsLate` is expected to fail.

# service-152: pipelines of redis-py counted twice after one reset

**Found by** an independent check of clients' records, on real processes, with redis-py 4.3.4 and 7.4.0. The door saw each reset.

| how it showed | the cause | the fix |
|---|---|---|
| Over 300 kbit/s, 1,680 of 2,400 writes of the cluster client counted twice. | Whenever all that had come was answered, the door forgot the earlier writes. | The door keeps the writes of all that may be one pipeline, with each place at which it may have begun. A lone write is refused if it is the next from one of those places. |
| Of 24 pipelines of 1,000, 7,190 writes did. So did all but 8,192 of one pipeline. | Notices have no room for more. | The same record, which holds a million writes of a connection, and lasts while the resend goes on. |
| A plain pipeline had been arriving for 15 s, and 10,223 did. | Its head was dropped after 10 s, by which only go-redis has given up. | Other clients' heads stay while full packets keep coming. |
| On a fast link, 3 resets of 60 had a whole pipeline count twice. | Without a name the connection was not looked at in a round, so its resend overtook its reader. | It is looked at, though it still claims nothing. |
| A proxy closed in good order ahead of the replies, and 50 adds gave 53. | Without a name that passed for a script which still reads, and the guard ended before the replies drew a reset. | The guard lasts until they are acknowledged or reset. The machine's new connections wait for that, 250 ms at most (`closing.go`). |

The five scripts now show no write that counts twice.

**The tests.** `TestAPipelineThatArrivedInPiecesAndComesAgainCommandByCommandIsNotRun`, `TestVeryLongPipelinesThatComeAgainToTheirDoorCommandByCommandAreNotRun`, `TestAPipelineOfRedisPyThatHadBeenArrivingForLongIsNotRunAgain`, `TestAResendWithoutANameIsRefusedThoughItComesBeforeTheReaderHasSeenTheBreak`, `TestAClientWithoutANameThatClosesAheadOfItsRepliesIsExpectedBackOnlyIfTheyDrawAReset`, and for the bound on memory `TestStreamsWithoutAnEndShareOneBoundOnTheWritesThatAreKept`.

**The cost.** After a job is killed, a neighbour that sends the very same writes alone and in the same order is refused for all of its last pipelines, and not only for one. A door whose clients give no name has a round every 10 ms while they write.
`redis-benchmark -t incr`, beside three hosts on four shared cores, lost 20% with 50 connections, 9% with 1,000, and 6% with pipelines of 32 (medians of three noisy runs).

**What is left.** The record stays in its door's process. The cluster client keeps its door unless that stops, and another door knows only the notices (`TestAVeryLongPipelineThatComesAgainCommandByCommandIsNotRun`).
Beyond the last 8,192 writes, the record lacks the parts of a pipeline that ended over 20 s before the break.
After a proxy's close, the resend still runs if the first reply takes over 250 ms. To refuse it then would refuse equal scripts that run side by side.
And the rest of a pipeline that comes again one by one runs behind its `UNKNOWN`s, since each command looks like that of a caller who has seen the error (`TestNothingRunsBehindARefusalThoughItsPipelineComesAgainCommandByCommand`).

An independent attack on these fixes found more.

| find | mend |
|---|---|
| Each refusal prolonged the record, so a killed job's counter was refused to its neighbour for hours. | Only a write that the record has not had yet prolongs it (`TestACounterDoesNotProlongItsRefusalAfterAJobWasKilled`). |
| Scripts that send a write and read nothing lost 19 of 20, and those that close their side slowed each other ninefold. | The rule is only for a connection that has had a reply before (`TestAScriptThatSendsAWriteAndReadsNothingMayRunAgain`). |
| With replies on their way, one reset in three had a pipeline of redis-py 4 count twice. | Its writes are recorded then too (`TestAPipelineWithoutANameIsExpectedOneByOneIfItIsResetWithRepliesOnTheirWay`). A lone write is not: a library that ends each connection with a reset looks the same, and would lose each next write. |
| A reset within a reload had pipelines count twice. | The next door is told the library, and the last pipeline's first 256 writes (`TestTheWritesOfAPipelineOfRedisPyAreHandedOverWithItsConnection`). A resend can still reach it ahead of the old door's notice: the script's rerun had one pipeline of 4.3.4 count twice, and none of 7.4. |

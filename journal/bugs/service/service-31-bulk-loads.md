# service-31: bulk loads and streams were held as if redis-py had sent them

**How it showed.** Since [service-21](service-21-a-pipeline-that-outlasts-a-stop.md), `redis-cli --pipe` with a text file of 300,000 `SET`s, or 5 MB, had every one refused, and then waited 30 s for its last reply. f331ca7 loads them in 2.3 s.
And a producer that wrote 4,096 bytes every 25 ms had nothing applied until its stream ended, 7 s later. One that never ends would be refused at 64 MiB.

**The cause.** A client without a name may be redis-py 4, so its writes wait for their pipeline's end. A wait in the middle of a command counts as the link's, and a buffered producer nearly always stops there.

**The fix.** redis-py sends only arrays. A connection that has sent an inline command, and has given no name, is served as it comes.

**The test.** `TestInlineCommandsRunAsTheyComeThoughThereAreMoreThanAConnectionCanHold` got `ERR not run` without the fix. The file above loads again.

**The cost.** None.

**Open.** A load or a stream of arrays is still held (`TestAStreamOfArraysIsAnsweredThoughItPausesOnlyWithinCommands`). It sends the same bytes at the same times as redis-py does behind a proxy with a slow link,
so any limit on the holding lets that count twice again, which is worse. Such a client can begin with the line `CLIENT SETINFO LIB-NAME loader`.

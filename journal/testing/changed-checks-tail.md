# Checks that changed with rival recoveries and with batching

| test | what changed | why |
|---|---|---|
| `TestAHistoryThatARestoredDirectoryHasForgottenStopsAfterALaterRecovery` | When the first recovery's hosts return, the second now stops too. The test has the operator recover from it, and then makes its former assertions. | It asserted that the clock chooses, which is [the bug](../design/rival-recoveries.md). |
| the planted bug `history-set-aside-on-any-news` | Its line of context. | That line has a further condition. |
| `TestBatchingEndsSoonAfterABriefScarcityAndLastsThroughALongOne` | It is replaced by `TestBatchingEndsSoonAfterStallsThatDoNotReturn` (2.5 s, where it allowed 10) and `TestBatchingLastsThroughALongScarcityAndEndsAfterIt` (under 1% of five minutes stalled on a quota; 18 s, where it allowed 160). | It required batching a whole minute after five seconds of stalls, which is [the fault](../design/ending-a-spell.md). |

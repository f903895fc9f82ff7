# service-171: a small write ahead of a large one let a pipeline of redis-py count twice

**Found by** an independent check of clients' records, on real processes, with redis-py 7.4 and one reset.

| how it showed | the cause | the fix |
|---|---|---|
| The cluster client sent `INCR`, a `SET` of 600 bytes and ten `INCRBY`s again one by one. All ten counted twice. | The `INCR` was both a head of its own and the first of the writes that are followed in order. It used up only the head, so the others were never expected. | If that head is posted, the order begins behind it. |
| The same, behind a `GET` of 512 bytes or more. | The first write was refused for the read's head, and was taken to have used that up. | Only a short head is used up, so such a write is counted as the first in order. |
| The plain client's large value stalled for 1 s. The write ahead of it counted twice. | The door gave up waiting, and took a digest that included the large command's header. The resend's had none. | A head that is still incomplete ends with its last whole command. |

The finder's scripts now pass.

**The tests.** `TestAPipelineThatComesAgainCommandByCommandIsNotRun` has a new case. `TestAPipelineThatBeginsWithALargeReadAndComesAgainCommandByCommandIsNotRun` and `TestAWriteAheadOfALargeOneThatStallsIsNotRunAgain` are new. Each failed without its fix.

# pauses-20 (known-45): at three times the peak, a door left most writes in doubt

**Found by** an independent stress test.

**How it showed.** Twenty connections sent tagged `INCR`s to five doors at three times the peak. On four cores, 1,568,935 of 4 million ended `UNKNOWN` and 724,412 `CLUSTERDOWN`, and replies took up to 30 s.

**Cause.** A door has at most 8,192 writes under way to a group, and held the rest in order until their deadlines. So under lasting overload every write began just before its deadline, and ran out of time on its way.
And each write that a host refused was sent again within 50 ms, for up to 15 s.

**Fix.** A command that an overload keeps back is refused after half of its time, or after a second if it is tagged. It must not have an attempt that may take effect, and a held one is refused only while its group serves others.
After a refusal as overload the backoff doubles from 16 to 600 ms, in the Go client too. For a few small writes it stays at 50 ms, or they would find no gap in a flood.

**Tests.** `kv/busy_host_test.go`. `TestALargeWriteIsSeldomSentToAHostThatStaysBusy` was an expected failure, and is unchanged.

| 15 s at three times the peak; one run each | unknown before | after | done a second, before | after |
|---|---|---|---|---|
| small writes | 1,568,935 | 62 | 49,174 | 54,319 |
| small writes to one key | 579,370 | 0 | 105,498 | 110,760 |
| 1 MiB | 103 | 6 | 105 | 90 |

**Cost.** A command that would have begun in the second half of its time, and might have been done, is refused. A write can wait 600 ms after an overload has ended.

**Attack.** An independent test found that the backlog of one election was refused at the new leader's first answer: 12,696 of 1.1 million commands. A pause now does not count against the writes that it held up
(`TestADoorDoesNotTakeTheBacklogOfAnElectionForOverload`). That case then had no error, and the first two loads of the table had no unknown outcome, on a machine that was half as fast.

**Left.** The slowest replies still took 9 to 21 s, with the sender on the same four cores. A write whose attempt has moved to another host cannot be refused, and is tried until its deadline.

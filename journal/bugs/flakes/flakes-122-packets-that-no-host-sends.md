# flakes-122: the tests' hosts used larger packets than real hosts do

**Who found it.** A run of CI. `TestOverloadOfSeveralShardsFinishesWhatItAdmitsUnlessEachWriteTakesATimeout` had one write of 900 KiB that was neither done nor refused. That had been [seen once before](../../design/test-tiers.md), and put down to a busy machine.

**Two wrong guesses.**
- A stall. Stopping the process for up to 2 s failed none of 32 runs. Freezing the disk for 2.3 s failed one of 24, with other counts. On simulated disks, 26 of 800 runs on busy cores failed, nearly all just as in CI.
- A low estimate of a large write's time. A better one moved the slowest other writes from 4.4 s to 3.9, and 29 of 900 runs still failed. It was undone.

**The cause.** A follower wrote the forward, and the kernel sent none of it for 2 s, until the leader closed the connection as silent. The write was sent again, too late.
`ss` showed a window of 53,248 bytes, a segment size of 64,512, and the timer `persist`. Linux waits for a window of a whole segment, and the timer that would end that wait had not fired, probably because the leader's stream kept resetting it.
A host on Linux holds its connections to segments of 8,960 bytes, so it does not meet this unless `Config.Dial` is set. But `afloattest` replaced its dialler with a plain one, which on loopback has segments of 64 KB.

**The fix.** `afloattest` uses the host's dialler, and so its segments. The test is unchanged. With simulated disks, so that 300 copies fit, it then passed 600 runs of 600.

**The second reading** found no test weaker for it. The lab's `--faults` and the harness of `fleet` still use plain diallers, and have not been seen to fail by it.

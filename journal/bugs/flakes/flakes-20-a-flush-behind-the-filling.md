# flakes-20: a test filled the disk while Pebble still flushed

**How it showed.** `TestAStoreStartsAgainAndAgainOnADiskThatIsKeptFull/pebble` failed once on busy cores: "pebble has stopped after a failed write". With twelve copies on three cores for 80 s, it failed 18 times, and 8 times at f331ca7.

**The cause.** The test. Its first write is half of Pebble's memory, and is flushed in the background. If that came after the disk was filled, it needed more of the reserve than the log may use.
A running store then waits for room. This one is driven step by step, where nobody could free any, so the write fails.

**The fix.** The test restarts the store before it first fills the disk, which ends that flush. The same copies then ran for 120 s without a failure. **The cost.** None.

# A log kept the entries that it had evicted in memory (core-31)

**How it showed.** Four clients wrote 256 KiB at a time to a group of three, with a heap of 20 MiB for all hosts. After one burst of 10,000 small writes the heap grew by every large write, to 771 MiB. There was no fault.

**The cause.** The tail slides along an array, whose elements are never overwritten, since writes and messages share them. The array was left behind only when it was full or the tail was empty.
A burst made it long, and under a steady load the tail is seldom empty.

**The fix.** It is also left behind once it holds more evicted bytes than live ones, and one append's worth besides.

**The test.** `TestALogLetsGoOfTheEntriesThatItHasEvictedThoughItsTailIsNeverEmpty` found all 100 large entries in memory without the fix. With it, the heap in the case above stayed under 28 MiB.

**The cost.** The heads of the live entries are copied somewhat more often; not measured.

**Attack** (by reading). It held: no element is overwritten, and a clipped tail only moves at the next append.

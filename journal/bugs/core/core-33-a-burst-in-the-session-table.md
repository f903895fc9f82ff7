# A client's burst stayed in the memory of every replica (core-33)

**How it showed.** 200 clients each sent 4,000 writes at once, and then one more. The session table had 200 records left, and took 40 MiB on each host. A group remembers 4,096 clients, so that could have grown to 800 MiB, and more with longer bursts.

**The cause.** Records were dropped from the front of a slice, whose array stayed. The table's bounds count only the records that are left.

**The fix.** A session's records move to a new array once they take less than a quarter of theirs.

**The test.** `TestAClientsBurstTakesNoMemoryOnceItIsDone` failed in both of its cases without the fix.

**The cost.** A copy of the records that are left; not measured. What the table decides, and its bytes, are the same.

**Attack** (by reading). It held: nothing keeps a pointer into the records across a move.

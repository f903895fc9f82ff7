# driver-30: a host could not start if its pidfile's disk was full

**Found by** the independent tester who checked every promise, on real processes.

**How it showed.** Under `afloat supervise --pidfile`, as in every `afloat local`, a host that was killed on a full disk did not come back.

**The cause.** The supervisor killed the host that it had just started, if it could not write a new pidfile.

**The fix.** It writes over the old file, which takes no room. If that fails too it deletes the file, logs the error, and tries again each second.

**The test.** `TestAHostStartsThoughItsPidfileCannotBeWritten` and `TestAPidfileThatCannotBeReplacedDoesNotNameTheLastProcess` failed without the fix.

**The cost.** None.

**Attack.** Another tester started real hosts with a full disk, with no free inode, and with a read-only folder. It held.

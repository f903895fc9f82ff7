# service-111: a write counted twice if its connection closed while its reply was being written

**Found by** the runs of [service-73](service-73-a-break-counts-twice.md): go-redis in cluster mode under TLS counted twice at 2 of some 950 breaks, on an overloaded machine.

**The cause,** as far as a reading shows. A reply counted as delivered from when the writer took it, until the kernel had it and could say otherwise. A close in between left no notice. Encryption and a lack of processors both lengthen that moment.
The two cases themselves were not traced. More likely their proxy had swallowed the reply, which no door can see.
The case was run again on real processes, through a proxy that counts the replies which it has read just before it closes. Before the fix, 5,043 breaks had 2 such replies and 2 double counts. After it, 4,849 breaks had 4 and 4. So this race has shown only in its test.

**The fix** (`risk` and `endGuard` in `kv/internal/front/guard.go`). The last notice waits for the end of that write. Meanwhile the pipeline is overdue, so a resend waits too. To call it lost at once would refuse a job that has read its reply and closed before the writer runs again.

**The test.** `TestAWriteWhoseConnectionClosesWhileItsReplyIsBeingWrittenIsNotRunAgain`.

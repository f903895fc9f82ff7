# storage-97: a file that could not be read counted as absent

**Who found it.** A tester of storage, with one injected EIO at a start, and a reader of the design, who counted 18 such reads.

**How it showed.** With the log's last write zeroed and the first read of each `COPY` file failing, a host formed a quorum without an acknowledged write, and status was healthy. With one failed read of `SERVED`, a newer backend was taken for a mirror and overwritten.

**The cause.** `b, _ := ReadFile(...)`. `RUNS`, `PEERS`, `ROSTERS` and `EPOCHS` did look at the error, but took any error, even EACCES, for damage, and the start then replaced the file.

**The fix.** One reader, `folder.ReadEvidence`, gives the content, nil for "no such file", or one of two errors.

- *Could not be read* fails the step. An EIO is first retried for a second.
- *A bad sector* is an EIO at every try. The proposal was to fail on that too. But then one bad sector in a file that is rewritten at each start would keep a host out for good. So it counts as damage, with the safe side taken: after a lost copy `TrustDisk` does not apply, and a mirror is not complete. `SERVED`, `REACHED` and `UNSEEN` have no safe side that costs less than the error, which names the file and the remedy.

Files that only allow something (`WITNESS`, `VERIFIED`, `RUNTIME`) go through the same reader, and allow nothing after an error. A failed write of `IN-MEMORY` is now repeated.

One of the reader's leads was wrong: if the newer of an anchor's two files rots, `freshness.Choose` already lets the other show only that a disk is old.

**What is left.** If `REACHED` lies on another volume and cannot be read, the start goes on as it does while that volume is away, and compares later. A dead second disk must not stop the host.

**The cost.** A start with a bad sector in such a file takes a second longer for each read of it.

**The tests.** `TestAStartInWhichAnyReadFailsIsRefusedOrRight` fails each open, read and listing of a start in turn, on five stores; all five fail on 0.1.0. `TestNoFailureIsPassedOver`, in `internal/tools`, keeps the idiom out.

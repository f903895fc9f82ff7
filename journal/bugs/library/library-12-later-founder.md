# `CreateGroup` on a later founder succeeded wrongly (library-12)

**How it showed.** On a founder other than the first it returned nil for any group that had a leader, whatever its kind, and even after `Close`.

**The cause.** It looked only at `Group.Leader`, which is a hint that outlives the host.

**The fix.** It asks the replica, so a host that has stopped gives `ErrStopped`, and a group of another kind `ErrExists`. It does not compare the founders or the level, which may have changed since.

**The test.** `TestALaterFounderReportsNoGroupOfAnotherKindAndNoneOnceItIsClosed`: without the fix both calls return nil, and with it each gives its error.

**The cost.** One round of the shard's loop; not measured.

**Attack.** Someone else read it, and found nothing.
